# Scrubbing

The position was only in memory, so 30 boots of 4 s missed a flipped bit that one of 14 s found. A fixed 1 MiB/s needed 11 days per terabyte.
Reading the code showed three more ways never to finish: stores took turns, so small ones that were due each minute took the rate of a large
one; a pass ended only at the newest block, which a busy store outruns; and any backfill paused it, also one without a source.

| Option | Verdict |
|---|---|
| Start at a random offset | No state, but no bound on the time to cover everything |
| A cursor in each manifest | Changes a format, and rewrites a file that grows with the store |
| One sweep in the order of the groups, with one small file per node | Chosen |

The rate covers the stored bytes in 6 days, and backfill may pause it for 2 hours a day: 6.5 days, by calculation, if the I/O scheduler grants that rate.
It guarantees only 256 KiB/s on a saturated disk. A save costs two syncs. A fixed interval is either too long for a crash loop or wasteful, so
it grows with the bytes read since the start, from 1 MiB to 128 MiB. After 32 I/O errors in a row the rest of a store is skipped until the next sweep.

## A resumed pass

The end of a pass that an earlier process began counted as a whole pass, so the store then waited a minute. A node that
restarted more often repeated that end and read nothing else. A new pass now follows at once
(`TestNewScrubPassFollowsAResumedOneAtOnce`).
