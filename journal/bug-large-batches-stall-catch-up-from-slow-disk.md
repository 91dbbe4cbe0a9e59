# A catch-up of large batches from slow disks stalls for minutes (open)

**Found by** a model that had not written the code, testing the latest fixes. Release 0.3.0 has it too.

**Symptom.** Two of five replicas missed 40 MB in batches of up to 4 MiB, and returned while each source read 300 kB/s. Their segments
stopped growing for 60 to 120 s in 4 of 4 runs. There was no stall with batches of 64 KiB, or at 1.5 MB/s.

**Likely cause.** Reads of large blocks queue for longer than the stream timeout, which grows to 16 s plus an allowance for a known
block size. A stream that times out discards its source's read (`checkTimeout` in `catchup/stream.go`), so the next one repeats it.

**Attempts.** No fix was tried, for lack of time.

**Test.** Expected failure `TestBackfillOfLargeBatchesFromASlowDiskDoesNotStall`: with one source, two receivers and no pacing, the
backfill takes over twice the time of its reads.
