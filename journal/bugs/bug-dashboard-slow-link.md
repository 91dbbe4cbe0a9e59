# The tables stopped updating on a slow link

**Found by:** a model that had not written the code, using the dashboard in a browser.

**Symptom:** It took 2,000 groups at 500 kbit/s.

**Cause:** The timeout of 10 s covered the whole response.

**Fix:** It restarts with each chunk.

**Test:** `TestDashboardLoadsASlowListAndSumsNoUnreportedSize`.
