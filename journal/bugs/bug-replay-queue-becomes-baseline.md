# A replay's responses grew until they filled the link

**Found by** the model that worked on catch-up latency, in a trace of generated scenario 5028.

**How it showed.** Two replays on a link of 9 MiB/s gave appends a p99 of 125 ms when they started, and 65 to 80 ms later on. The disks were idle.

**Cause.** There were three.

- A peer's base round trip may rise while no backfill runs. That ignored replays, so their queue became part of the base, and the responses grew again.
- The first responses had 512 KiB, or 55 ms of that link, before any feedback.
- A past peak of the node's traffic raised that size, and it stayed.

**Fix.** The base rises only while the responses are at their minimum. They start at 32 KiB and grow by 15% per tick until they queue, and past traffic raises them only during a replay.
The tolerated queue fell from 2 to 1.5 times the link's budget.

**Cost.** A node's first replay needs about 20 responses to reach 512 KiB. In the model, seed 5036 had a p99 of 43 instead of 55 ms, and its replays got 14 instead of 19 MB/s.

**Tests.** In `internal/catchup/replay_limit_test.go`. Without the fix, the queue there starts at 52 ms and ends at 84.
