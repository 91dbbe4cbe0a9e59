# Small entries kept whole network frames in memory

**Found by.** A model that had not written the code, reviewing the catch-up.

**How it showed.** A returning node reached 2.5 to 3 times its `memory-limit`, when large batches for busy partitions arrived together with small ones for quiet partitions.

**Cause.** An uncompressed entry was a slice of its frame, and budgets counted only its length. A quiet replica keeps its batches for up to 30 s. They were copied out only when the replica wrote a base, which the WAL bypass postpones.

**Fix.** A follower copies each uncompressed entry below 256 KiB when it receives it. A larger one makes up at least half of its frame, apart from entries of its own group.

| Rejected | Why |
|---|---|
| Copy out during the bypass too, on a timer | The retained bytes would still be uncounted, and grow with the rate |
| Count the frames by reference | Every holder of a batch, up to the responses, would have to release it |

**Cost.** One more copy of each incompressible batch on each follower. Compressed entries were already decoded into their own memory. The copy has not been timed by itself.

**Test.** `TestReceivedEntryDoesNotRetainItsFrame`.
