# Slow reads changed leaders many times a minute

**Found by** a model that had not written the code, testing the fixes for compaction. 0.4.0 has the bug, 0.3.0 does not.

**Symptom.** All disks read 500 kB/s, and a topic with batches of 3.8 MB was compacted. Another topic's group had up to 25 terms in a minute.

**Cause.** A job that runs for 15 s counts as a [hung read](bug-hung-read.md), whatever its size. The nodes reported that in turn, and a handover
for a disk failure was exempt from the one-minute rule.

**Fix.** If that is the disk's only problem and the group still commits, the leader stays until its previous change is a minute old.

**Rejected.** A timeout that grows with the size of a job only moves the rate at which leaders flap.

**Cost.** A new leader whose read does hang stays for up to a minute. A slow job is still reported as a disk problem.

**Test.** `TestHungReadMovesALeaderOnlyAMinuteAfterThePreviousChange`.
