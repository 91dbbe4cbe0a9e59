# Flaky tests

CI failed twice on rare failures that repetition had not found; [fault-tests.md](fault-tests.md#flaky-tests) has the first search.
This one read the tests for assumptions about the schedule, and then forced the schedules.

## The second failure

F13 flipped a bit at 30% of a segment, and required that the node fetched something afterwards. Every segment write is padded to a page,
which was 2.5% of those files, and a bit there damages nothing. In 64 instrumented runs the bit fell into padding four times: three failed
as in CI, and one passed because the restart had caused an ordinary catch-up. The other 60 all repaired a span. The case now flips a bit
inside a block, and also requires that the damage was counted.

## Methods

| Method | Found |
|---|---|
| Reading, then a delay at the suspected line | Three races with windows of microseconds, and a fourth that the next method confirmed |
| A build overlay with a random sleep before every statement of the concurrent packages; about 12,000 runs | That fourth race, once. It missed two known ones: a wrong guess was that it would replace reading |
| SIGSTOP for up to 1.5 s, of the test or one of its children | Timeouts of 1 s in the transport and the load generator, the lab's missing backlog, unbounded log lines |
| An overlay that stalls all nodes' writes and syncs together, for 0.4 to 2.2 s of every 5.3 s | The most: six causes in the external tests. A WAL stall above 1 s moves every leader, and quarantines the node |
| Two runs of each simulated package, comparing the execution count of every statement | Nothing. Counts differ only where a `sync.Pool` allocates, and in one early exit from a loop over a map |
| The placement property with 200,000 random cases instead of 100 | Nothing. Its seed was fixed for a time, which only reduced coverage; it is random again, and 30,000 more cases pass |
| Logging both sides of every ordering assertion over repeated runs, and ranking the margins by their spread | Nothing. The close ones are structural bounds, such as a cap or a sleep |

The host's load average was 100 to 550 on 32 cores throughout.

## Defects in the product and its tools

| Symptom | Cause | Fix |
|---|---|---|
| The dashboard test counted 21 log lines in a second | Every change of a backfill's source was logged, on the guess that changes are rare. One slow source moves hundreds of groups | They share the limit of one line per second, with a burst of five |
| Lab tests reported `missed 0 B`, in 2 of 33 runs of the long absence under SIGSTOP | A group without a leader at the restart had no log end | Taken from its most advanced replica. The tests pass with every leader's figures withheld |
| The load generator held 101 appends under a limit of 100 | Two generators checked the limit before either added to the count | Compare and swap |
| By reading: a node cannot bind its reserved port | A child forked by another goroutine holds the probing listener until its exec. Beside four forking goroutines, 76 of 1,822 ports still accepted connections, one after 10 ms | `shutdown` before `close` |

## Wrong tests

| Test | Wrong assumption | Failed in | Now |
|---|---|---|---|
| `TestProducersContinueAfterAbandoningABatch` | librdkafka stores nothing twice. After any message timeout it raises its epoch and renumbers its other unacknowledged messages, [as its maintainer states](https://github.com/confluentinc/librdkafka/issues/4953) | 1 of 44 runs with no injected delay, 2 of 37 with disk stalls. The copies had different epochs in all three | For that client in that test, once per epoch. First copies must still be in order |
| Every test with the Python producer | A signal handler may set a `threading.Event`. It deadlocks if it interrupts that event's `wait` | One run; then 2 of 600 terminations of the script alone | A flag without a lock: 0 of 600 |
| `TestClientsLoseAndDuplicateNothingAcrossFailover` | sarama's close flushes. It fails a batch that is being retried | One run with disk stalls | Waits for every outcome first |
| The same | The coordinator has not moved since sarama's last request. Its close sends LeaveGroup once | One run with disk stalls | Looks up the coordinator first |
| `TestDashboardFollowsARackRestartOf2000Groups` | Node 3 leads 200 to 1,999 groups. After a disk stall it may lead none | The one run with disk stalls | Kills the node that leads the most |
| `TestMalformedRequestClosesItsConnectionAndWritesNothing` | With no connection listed, none holds memory. One was still in the listener's backlog | 54 of 500 runs with a 30 µs sleep | Waits until a later connection is closed: 0 of 500 |
| `TestStalledUploadsHoldOnlyWhatTheySent` | Probing a semaphore has no effect. The probe's own hold made the server refuse an upload | 17 of 60 runs with a hold of 5 ms | Waits for each upload's `100 Continue` |
| `TestRefusedAppendsAreAbandonedAndLaterOnesSucceed` | The driver abandons a batch within the first second | 1 of 3 runs under SIGSTOP | The overload lasts until it has |
| `TestSimultaneousDialsDeliverAllFramesInOrder`, `TestSecondProcessWithSameIDWaitsForTheFirstToEnd` | Handshakes end within the transport's windows of 1 s | 4 of 20 runs under SIGSTOP | The tests extend the windows, and another the flush timeout of 250 ms |
| `TestStalledHTTPReadersDoNotStopAppends` | One more reader per attempt outpaces their 30 s timeout | One run at a load average of 570 | Their number doubles |
| The sarama tests | They use the documented settings. `Metadata.Retry.Max` was missing, so 0.75 s without a leader would fail records | Never; found by reading | They set it |

`mypy` and `ruff` were unpinned, so a new release could have failed the install step. Test binaries now build `pacelog` one at a time, because
a cached program cannot be executed while another build writes it; that was never seen.

## Left as they are

- A node that is stopped for longer than the 0.7 s election timeout fails the lab's replica comparison or compaction request with
  "did not answer". That took SIGSTOP; neither load nor disk stalls caused it.
- `TestBenchProcessesMergeAgainstAnotherServer` fails if its setup is stalled for 4 s.
- A librdkafka consumer [stops for good](https://github.com/confluentinc/librdkafka/issues/5586) if its coordinator moves between
  SyncGroup and OffsetFetch. Seen once, with disk stalls.
- With disk stalls and a load average of 500, the dashboard test's node backfilled 561 of 2,001 small gaps in 3 minutes, and the test timed out.
- 28 cluster tests at once, at a load average of 550 to 630, had 13 failures. Eleven waited in vain for a healthy cluster, a successor with
  headroom, a catch-up or their own end; one `group recover` lost its peer connection; one is in the table above. After such a failure the cleanup closes the load's
  driver while it still sends, which the race detector reports too.

## Release 0.3.0

A third search ran on successive commits from cacaa47 to 1a560b3, at a load average of 40 to 120. It found no rare failure. These counts
can miss one that occurs in 1 of 20 runs of a cluster test, and no run had an idle host.

| Tests | Runs without a failure |
|---|---|
| Short cluster tests, with the race detector | 7, and 20 more of the new ones in `test/` |
| Packages with sockets or real time, with the race detector | 21, and 80 more of most fast tests |
| `kafka`, `httpapi`, `transport` and `loop`, with random sleeps before every statement | 15, 20, 14 and 67 |
| The new tests of external clients and the dashboard | 14 |
| Client memory, the rolling upgrade, and backups during compaction | 6. The highest resident memory was 470 of 512 MiB |
| Each of the 31 fuzzers; each of the three random properties | 40,000 inputs; 10,000 cases |

`TestF03SnapshotSpansSeveralCompactions`, which `-short` skips, failed in 11 of 11 runs: no compaction finished during its transfer.
Since f14f736, compaction without a debt gets 256 KiB/s for as long as a backfill of a local group lasts, even if a slow link leaves the disk idle.

| Option | Result |
|---|---|
| Yield during a backfill's pauses only on a slow device | Taken. The unchanged test passed 28 of 28 runs. It needs a host whose fastest WAL write is under 2 ms |
| Give the test's topic an erasure deadline, which makes its compaction urgent | 16 of 16 runs passed (91f0ab7). Reverted: it changed the workload, and left `topic compact` slow during a backfill |
