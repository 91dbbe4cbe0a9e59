# A damaged segment header was not counted

**Found by:** a model that had not written the code, testing a deployment with Prometheus.

**Symptom:** The replica was repaired, but `PacelogSegmentDamaged` did not fire.

**Cause:** A file that the manifest did not list yet was taken for the remains of a power loss.

**Fix:** It counts as damage if both header slots hold something. A power loss before the first sync leaves one blank.

**Cost and limits:** A header of such a file that is overwritten with zeros is repaired, but still not counted. A power loss before the
first sync can leave the same bytes in the store, and the WAL does not record whether a range was synced or was a gap. Counting it would need a
further durable write after each file's first sync, such as the manifest's. Cluster version 5 counts it with a [marker file](../store-marker.md).

**Failed attempt:** The store synced a new file's header before its first block, and counted blank slots in front of a block. That counted the
damage, and none of 300 power losses before the first sync. But the sync is on the path of every flush that starts a file:
`TestRetainedFilesMeetTheErasureDeadlineDuringOverload` and `TestSlowDisksElectALeaderInOneTerm` failed. Two ways need no further sync, but
change the stored format and were not tried: renaming a file after its first sync, or a marker file with the highest synced ID.

**Test:** `TestDamagedHeaderCountsOutsideTheManifest`.
