# A catch-up of large batches from slow disks stalled for minutes

**Found by** a model that had not written the code, testing the latest fixes. Release 0.3.0 has it too.

**Symptom.** Two of five replicas missed 40 MB in batches of up to 4 MiB, and returned while each source read 300 kB/s. Their segments
stopped growing for 60 to 120 s in 4 of 4 runs. There was no stall with batches of 64 KiB, or at 1.5 MB/s.

**Cause.** Reads of large blocks took longer than the stream timeout. The source discarded the blocks of a closed stream, so the next stream
read them again, and often timed out too. The timed-out requests also [filled the receiver's cap](bug-abandoned-requests-fill-the-cap.md).

**Fix.** A source retains the unsent blocks of a closed stream for two minutes, and gives them to the next stream at their offset. It reads
again if the store was replaced or compacted meanwhile, or no longer holds them. On real processes the catch-up took 152 s, of which one read
of the log takes 130 s; before, the replicas were not in step after 334 s. In virtual time, with reads of 14 s, the longest wait for a block fell from
264 s to 28 s.

**Cost.** After timeouts, a source holds further memory: up to the cap on catch-up bytes in flight, or one stream's blocks if those are larger.
Receivers still alternate between equally slow sources, so several of them may read the same block.

**Tests.** `TestBackfillOfLargeBatchesFromASlowDiskDoesNotStall` and `TestReadOfATimedOutStreamServesALaterStream` fail without the fix.
`TestOutdatedUnsentBlocksAreNotSent` and `TestUnsentBlocksStayWithinTheCapAndExpire` check its limits.
