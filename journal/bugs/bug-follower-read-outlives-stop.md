# A stop left a follower read unanswered

**Found by** the simulator. No release had the bug: it came with the round trip that a follower makes before it serves a read.

**Symptom.** A node finished stopping without answering a read.

**Cause.** That round trip is polled by a timer, and the stop could end before the next poll.

**Fix.** The stop fails the reads that wait for one. That costs a map entry per waiting read.

**Test.** `TestStopAnswersAFollowerReadThatProbesItsLeader`.
