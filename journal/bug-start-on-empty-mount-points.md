# Intact volumes need a recovery after one start without them

**Found by.** A model that read the code of recovery.

**How it showed.** In a test, two of three nodes started on empty directories, then got their volumes back. No group elected a leader.

**Cause.** The third node retires an incarnation when it meets the next, so both volumes are quarantined.

**Open.** No fix was tried. A witness would have to store the WAL position of each retired incarnation, to tell an intact volume from a
rolled-back one, and to tell its return from a delayed handshake. `group recover` returns every record.

**Test.** `TestMajorityResumesAfterAStartOnEmptyMountPoints`, an expected failure.
