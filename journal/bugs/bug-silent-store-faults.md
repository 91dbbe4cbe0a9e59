# The status hid two faults of a store

**Found by** a model that had not written the code, testing damaged disks. Both were leads, reproduced in virtual time.

**Symptom.** A store whose new files were unreadable too fetched its ranges again and again, 200 MB in two minutes, while the cluster was `HEALTHY`.
A store whose open hung was reported only as not in step.

**Cause.** Each repair succeeded within seconds, so no condition lasted. An open that does not return has no error.

**Fix.** A node reports a problem once a store has not opened for 30 s, and while 8 of its checks of the last 2 minutes, which are 5 s apart, have found new damage.

**Limit.** The fetching is not throttled further. It is a paced backfill that follows failed reads, and it repairs the replica as soon as the fault ends.

**Tests.** `TestHungOpenOfAStoreIsAProblem`, `TestStoreWhoseNewFilesAreUnreadableIsAProblem`.
