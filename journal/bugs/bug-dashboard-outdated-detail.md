# An outdated consumer group looked current

**Found by:** a model that had not written the code, using the dashboard in a browser.

**Symptom:** Its badge and lag stayed in colour while its requests failed.

**Cause:** Only tables were dimmed.

**Fix:** The summary is dimmed too.

**Test:** `TestDashboardDimsAConsumerGroupThatItCannotRefresh`.
