# A damaged segment header was not counted

**Found by:** a model that had not written the code, testing a deployment with Prometheus.

**Symptom:** The replica was repaired, but `PacelogSegmentDamaged` did not fire.

**Cause:** A file that the manifest did not list yet was taken for the remains of a power loss.

**Fix:** It counts as damage if both header slots hold something. A power loss before the first sync leaves one blank.

**Cost and limits:** A header of such a file that is overwritten with zeros is repaired, but still not counted.

**Test:** `TestDamagedHeaderCountsOutsideTheManifest`.
