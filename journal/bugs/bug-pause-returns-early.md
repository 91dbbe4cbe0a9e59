# A paused node still answered a test's request

**Found by** CI with the race detector: the expected failure of `TestProducerLeavesASilentLeaderWithoutTheProxy` did not occur.

**Probable cause.** `Pause` returned once SIGSTOP was sent. The kernel stops a process only when the thread that got the signal is
scheduled, so on a busy host the other threads could still commit an append. The failure was not reproduced.

**Fix.** `testcluster.Pause` waits until `/proc` shows a stopped thread. Only tests change, and they lose about a millisecond.
