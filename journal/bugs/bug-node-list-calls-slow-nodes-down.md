# `node list` called every node down, and the failed test reported a data race

**Found by** CI. `TestDataDirectoryIsAddedLostAndReplacedUnderLoad` saw all three nodes as `down`, and a race report failed the 12 tests that ran beside it.

**Cause.** The list shared the status's timeout of 800 ms, and a node without a report by then was `down`, the answering one included. A report takes at least four
turns of the answering node's loop. Under the race detector, while 24 MiB were written, the slowest list of each of five runs took 0.38 to 0.80 s.
`produce`, `consume`, `backup` and `rolling-restart` choose or check nodes by the same list.

The race followed from that failure. The test's cleanup closed the load generator's driver while the generator still sent. A planted failure under load reproduced it in 1 of 4 runs.

**Fix.** The list waits 5 s, as the descriptions of groups and topics do. `Runner.Close` stops a load, and the tests call it before they close the driver.
`.ci/run` ends with the first race report and the first failure messages of each failed step.

**Wrong guess.** That the race was the first failure, in one of the new tests' goroutines.

**Rejected.** Taking `is_alive` from the heartbeats. Its users expect the report's fields with it. The status keeps its 800 ms, because it names a missing report as such.

**Cost.** A node that answers heartbeats but no call delays the list by 5 s instead of 0.8 s. A paused or dead node does not: its call ends with its heartbeats.

**Tests.** `TestNodeListWaitsForASlowReport` and `TestCloseEndsTheUseOfTheDriver`.
