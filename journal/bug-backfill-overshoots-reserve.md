# A backfill of many groups overshoots a small disk's reserve

**Found by** a model that had not written the code, testing full disks.

**Symptom.** On a disk of 800 MB and a fast link, the snapshot backfill of 12 groups left no free space, and compaction then failed for good. A disk of 2.4 GB kept 5 MiB.

**Likely cause.** Backfill may use half of the reserve, by a measurement that is up to 250 ms old.

**Open.** No fix was tried, and there is no test.
