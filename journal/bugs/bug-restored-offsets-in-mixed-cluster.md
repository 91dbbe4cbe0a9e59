# Restored offsets were refused while release 0.3.0 led a group

**Found by.** A model that had not written the code, testing the fixes of recovery and backup.

**How it showed.** OffsetFetch kept returning COORDINATOR_LOAD_IN_PROGRESS in a healthy, mixed cluster.

**Cause.** The coordinator asked the leader for its log start with a call that the release lacks.

**Fix.** It asks a voter that has the call. Without one, it serves the stored offset, as that release does.

**Cost.** In that last case, an offset below the log start is not raised.

**Test.** `TestLogStartIsKnownWhileAnOldReleaseLeads`.
