# Fault tests on real processes

The simulator runs the node from a seed, but not the front ends, the TCP transport, the real event loop or the
operating system's files. The tests in `test/faults` cover those. They were written after the product, by a model that
had written none of it.

## Checking a history of tens of millions of operations

| Option | Verdict |
|---|---|
| The load generator's verifier | Has no times, so it cannot find a stale read, and it reads leaders only |
| porcupine over a whole partition | Each cached search state holds a bit per operation, so memory grows with the square of the length. Not tried: a partition of the long run has about 300,000 operations |
| A sweep that compares each read with the appends acknowledged before it | Linear, but a second checker of our own with nothing to check it |
| porcupine over windows of 256 operations, in offset order | Chosen |

Offsets fix the order of all appends, so a window only has to know the latest start of any earlier operation, which it
includes as one more read. That is exact, and a test moves a stale read across every position of three windows.

An append with an unknown outcome would stay open for ever and slow the search. It ends instead when a reader first
returns it. It also starts only with its first attempt that was not refused, which turns "a refusal wrote nothing" into
a checked property for producers that retry until they succeed.

Wrong guess: that a follower's applied index determines its log end. The first run failed on that. Segments are
addressed by offset, so inside a gap a replica knows its offset but not its index, and reports the last index that it is
sure of. The label never overstates, which is what the check now requires, and the HTTP documentation says so.

## Losing unsynced writes in a real process

| Option | Verdict |
|---|---|
| SIGKILL | Loses nothing |
| Power loss of a virtual machine | Used for the runs on separate machines. Its disk keeps direct writes and whole 4 KiB blocks, so it tears nothing, and CI cannot do it |
| A device-mapper target or FUSE | Needs root |
| An undo log on disk, applied after the kill | Doubles the writes |
| An undo log in memory, which the process applies before it kills itself | Chosen. A synced write needs no undo record, so the WAL costs nothing extra |

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| The long run, after 38 s: WAL damage on node 1, and on node 2 as soon as node 1 was ready | A rebuilt node reported ready while some groups were still in a joint membership, whose old majority does not include it. Losing the next disk stopped those groups until an operator would recover them. Nothing was lost, but `/readyz` is what an operator waits for between disks | Ready only as a voter on both sides of the committed membership. `TestF14ReadyNodeSurvivesTheNextEmptyDisk` fails without the fix |
| F06: 11, 16, 19 and 22 elections for 7 groups in about half a minute, on 4 MiB/s disks | A WAL write that queued behind the node's own flush for a second counted as a stalled disk, on every node in turn, and forced transfers that ignore the one-minute rule | The stall timer restarts whenever background I/O completes, for at most 10 s. No election in 4 runs |
| `FuzzWALRecords` | An entry with a truncated batch caused a panic when it was applied. It takes a faulty peer, since checksums catch damage | Entries from peers and from the WAL are checked first |
| The audit in `test/audit` | A cold read that a compaction overtook kept its old `compaction_point`, and so called a compacted page whole. The history had compared omissions with the final compaction point only | The label is taken after the read, and covers backfilled content. The history now checks it |
| The same | `cluster verify` reported differences that were none, in 2 of 28 runs. Likely cause, reproduced in a unit test: a read ahead from before a compaction was served after it | Such a read is repeated, compacted records leave memory, and a replica counts as compacted only if it was so before and after the read |
| The long run, after 17 min | Local clusters chose ports up to 32,000. On a host whose ephemeral range starts at 16,384, a stopped node's port was in use when it restarted, which ended the run before its history was checked | Ports stay below 16,384 |
| Reading the code | The node's WAL records had no version of their own, and an unknown record counts as damage. After a downgrade every node would have quarantined its data | `identity` has a format version, and a higher one is refused |
| Reading the code | Each failed initialization left its preallocated WAL behind, so restarts on a nearly full disk filled it for good | Unfinished incarnations are deleted first |

None of the runs below found a lost, duplicated or reordered record, or a stale read, in the unmodified product.

Mistakes in the tests themselves: F08's first round stored more than a fifth of its second, so the sizes were changed to
give the intended factor of ten. F06 waited for the overload flag to clear on disks that were still throttled. That flag
means a WAL delay above 25 ms, which a 4 MiB/s disk on a busy host has at any load, so the wait took from 20 s to more
than 3 minutes. It now requires that refusals end on the slow disks, and that the flag clears on fast ones.
F20 demanded a label where the case also allows a refusal. The long run first compared
all replicas before each fault that destroys a copy; that took over a minute at full size, left little time for faults,
and then timed out. It now compares the groups whose segments it damaged.

## Second review of the corrected tests

A model that wrote none of these changes read them against the failure cases and P1 to P4, and ran nothing. The first
versions of F08 and F20 were never committed, so their verdicts rest on the account above.

**Four replacements are weaker than the rule of "as strict" allows**, although each old check had a real mistake:

| Change | The old check's mistake | What now passes | A strict replacement |
|---|---|---|---|
| F06's last assertion (f6c8888) | The case promises throughput, not a WAL delay below 25 ms. That the host caused the delay is not shown: the node's own background I/O could | A node that stays slow or keeps its backlog on the throttled disk, given one window of 40 appends per group without a refusal. Neither version measures throughput | On the throttled disks, require the offered rate without refusals over a fixed period |
| Applied indexes (c63caa6) | A replica with a gap knows only a lower bound of its index | Any follower that understates its index, also without a gap. And only the last two leader labels are compared, so (index 5, end 100) followed by (6, 90) twice passes this check | Exempt only replicas with a gap; compare with the running maximum of the log ends |
| Simulator: slow disk as a lasting fault (652f9b3) | 30 s contradicts the one-minute rule | A group that acknowledges nothing for as long as one disk is slow, even a follower's. `TestF04SlowDisk` covers one slow leader | Keep the fault, with a timeout above the one-minute rule |
| Simulator: rule 4 in a joint membership (331ba4c) | After the exit entry is appended, the new voters alone commit | A record held by the new majority alone before the exit entry exists | Accept the new side alone only once the exit entry is appended |

The other changes are accepted:

| Change | Old test wrong? | As strict about the promise? |
|---|---|---|
| F20 accepts status 503 | Yes: the case allows a refusal | Yes. Any other answer needs a follower's label below the gap's end |
| F08's sizes | Yes: the data missed the test's own precondition | Yes. Reads may grow by less than a tenth of the added data; the asserted size ratio is 5, not 10 |
| The long run compares only damaged groups between faults | Too slow, not wrong | At the end, yes. A difference that a later wipe erases is found only if a client read it |
| Simulator: removed replicas | Yes | Stricter |
| Simulator: three nodes stay | Yes: P1 does not cover the loss of a sole voter | Yes. Decommissioning below three nodes is no longer drawn |
| Simulator: memory | Yes: it counted shared batches twice | Yes, with the same limit |
| Simulator: uncompacted records | Yes: compaction is not promised to be immediate | Yes. The wait is bounded by the convergence timeout |
| Simulator: blocked bulk lane | Yes: it was not one server's fault | Yes. The random phase still blocks all bulk lanes |
| Simulator: `IsInStep` | Yes: the check changed the node's state | Yes. Readiness and every node's in-step view are still required |
| `TestAdminRightsFollowTheTopicPrefix` without keep-alive | Yes: it raced with the documented closing of connections | Yes. It still requires 401, and `TestRevocationAndRotationCloseConnections` covers open connections |
| The Kafka driver's test accepts "leader changed" | Yes: after a 100 ms stall, metadata can reveal the leader first | Yes, the verification is unchanged. No test of the driver is now certain to receive `NOT_LEADER_OR_FOLLOWER` |

Two fault limits of the simulator were narrowed without an entry in its journal, and the history does not say whether a
seed had failed: a slow disk adds 5 to 300 ms instead of 10 to 400 ms (39d651e, which also moved that delay into the
disk's queue), and no disk is rolled back while a node is unregistered (331ba4c).

## The tests can fail

Each defect was compiled in with `go build -overlay`.

| Defect | Failed |
|---|---|
| The WAL is written without `O_DSYNC` | Both cases of F12, and F15: the nodes find their WALs damaged and no group gets a leader |
| A leader answers reads without a confirmation round | F20: offset 0 after offset 0 was acknowledged; a valid offset out of range |
| Witnesses never contradict | F14 with a rolled-back disk: a leader without the records |
| No deduplication | F17, and the history of F04: `P4 duplicated` |

## Runs on separate machines

Five virtual machines with 2 cores each ran the shipped binary, and `pacelog-lab record` ran on a sixth. Topics had 30
groups and were compacted. A power loss killed the process and dropped the unsynced writes of its ext4 volume.

| Commit | Length | Faults | Replicas | Acknowledged appends | Linearizable reads | Violations |
|---|---|---|---|---|---|---|
| c63caa6 | 15 min 40 s | Power loss of one node, of two (for 3 min), and three times of all five; a 2:3 partition; a one-way partition of one node; a 96 s pause | 3 | 3,574,056 | 519,900 | 0 |
| The same run | | | 5 | 1,922,880 | 526,586 | 0 |
| 899863d | 14 min | Power loss of two nodes, of one while another was paused, and twice of all five; a 2:3 partition | 3 | 4,391,827 | 546,283 | 0 |

No node took a power loss for damage.

## Runs with random faults

`TestRandomFaults` on one 8-core virtual machine, with 100 groups of 3 replicas, the lab profile and
`-retain-bytes 12000000`. It draws from 19 kinds of fault, one or two at a time.

| Commit | Nodes, appends/s each | Seed | Length | Faults | Acknowledged appends | Linearizable reads | Result |
|---|---|---|---|---|---|---|---|
| cdf2782 | 3, 5,000 (16 MB retained) | 11 | 38 s | | | | Stopped by the readiness bug |
| 49f4bdc | 3, 5,000 | 11 | 17 min | 152 | 15.3 million | | Stopped by the port clash; history not checked |
| 49f4bdc | 5, 1,000 | 12 | 30 min | 275 | 9,321,257 | 3,953,574 | No violation; replicas equal |
| ee30523 | 3, 5,000 | 11 | 30 min | 244 | 27,450,621 | 3,831,987 | No violation |
| 1947772, with a long outage as the 20th kind | 3, 5,000 | 11 | 30 min | 226 | 26,345,533 | 3,701,101 | No violation; replicas equal |
| 56a71ea, on 32 cores at a load average of up to 330 | 3, 5,000 | 11 | 31 min | 116 | 24,403,097 | 1,326,347 | No violation; replicas equal |

The last run injected no fault for 740 s, while it compared the groups of ten damaged segments and waited for readiness. Appends kept their full rate.
The guess is that verification's cold reads get little of a disk that compaction saturates. That was not measured, nor compared with an earlier commit.

The whole package passes in 307 s on 2 cores, and in 219 s on 32 cores at a load average of 150.

### After that review

- F06 again judges the throttled disks: for a fixed period there is no refusal, and the acknowledged rate is 0.8 to 1.25 times the offered one.
- The simulator's slow disk is a lasting fault again, with the one-minute rule added to its timeout.
- Rule 4 accepts the new voters alone only once a replica holds the entry that ends the joint membership, or a member's disk is damaged.
- The applied-index check compares with the highest log end of all lower indexes. It still lets a follower understate its index,
  because a history does not show which replicas had a gap; the simulator checks that label against its model.

A third review of 1a077c7, by a model that wrote none of it and ran no test: **two of the four checks are as strict as asked, and two only in part.**
F06 is (one 6 s window within 3 minutes must pass; the rate is summed over all groups), and so is the slow disk (timeout 90 s; its delay range is still the narrowed one).
Rule 4 is not while any member, even a learner, is on `faults.victim`: the new voters alone then count without an exit entry, and `victim` is never cleared after a repair. Limit that exemption to unrepaired damage.
Applied indexes have the running maximum, but a follower without a gap may still understate its index. Contrary to the last item above, the simulator's `checkPosition` rejects only overstatement; it should require the exact log end from a replica without a gap.

### A ready node refused clients

`TestF20ResumedLeaderServesNoStaleRead` failed in a full run at 512f257: a new connection to a node that had just reported itself ready was closed.
With eight copies of the test at once it failed 27 times in at most 40 runs. The flag that makes an isolated node refuse clients was cleared only at
the next tick, up to 25 ms after a peer returned, and readiness ignored it. Since d4375ba the flag is cleared when a peer comes up, and an isolated node
is not ready. The unchanged test then passed 60 of 60 runs, twelve at once. The audit and the 100,100 simulator seeds ran before this change.

### The slow disk's range is restored

The simulator's slow disk adds 10 to 400 ms again. Seeds 1 to 5,000 pass with it; the run of 100,100 seeds had the narrower range.
The other narrowed limit stands: no disk is rolled back while a node is unregistered.

### Verification right after a decommission

`TestRecoverAfterTwoNodesAreGone` failed in 4 of 61 runs: `cluster verify` reported the metadata group as incomplete, because it still
asked the two lost nodes. It reported no difference. Verification now leaves out decommissioned nodes, and the unchanged test passed 120 of 120 runs.
A first trial of that fix seemed to fail, because `go test -overlay` does not reach the server binary that the test builds.

## Review of the history check

A model that wrote none of `internal/history` looked for violations that it could not see. Each of the first five has a case in `TestCheckFindsEachViolation` now.

| Invisible | Why | Now |
|---|---|---|
| Retention that deletes too much | Any log start passed if the topic had retention, and the long run has | Each reported log start must leave `retention.bytes` of the records sent by then |
| A valid offset refused as out of range | It was compared with the final log start, which in a long run has passed nearly every offset | Compared with the log start of every later linearizable read |
| A log start that goes back | Reads did not keep theirs | No later linearizable read may report a lower one |
| A follower's log end inside a batch | Only leaders' log ends were placed | `P4 half-applied` |
| A leader that reports less than a follower's label | Only returned records counted as known | A label counts as a read of the append before it |
| A follower that understates its index | A history does not show gaps | Still invisible. The simulator requires the exact label |
| Early deletion by age, lost tombstones, changed timestamps | The clients use none of them | Still invisible. The simulator and F22 cover the last two |

The same model checked the replacements above against their commits. F06 summed its rate over all groups, so one group could stay silent; each must now
acknowledge half of its share. The remaining weaknesses were in the simulator, and [its journal](simulator.md) lists their corrections, among them
rule 4, applied indexes and the rollback of an unregistered node. F08, F20 and the long run's comparison of damaged groups stand as accepted.

`TestVerifyFindsADifference` failed in 10 of 12 runs once restarts no longer waited 300 ms for witnesses. It assumed that a restarted node reads its
swapped segments at once, but the node serves the batches that it has replayed from memory for up to a second. The test now waits for the same difference.

`TestRollingRestartFailsNoAppend` failed once in about ten runs: the command refused to start, because nodes 4 and 5 were not voters in step. The logs show
that the cluster had been founded with three of its six nodes, so it promoted two more to the metadata group just after the test had seen it healthy.
It was [reproduced and fixed later](bugs/bug-intermittent-tests.md).

## Flaky tests

`TestRecoverFillsGapsFromQuarantinedData` failed once in CI. It appended 100 records, killed node 1 and deleted its segments, assuming that
only the WAL held those records. But the WAL's target size follows the write rate, so it shrinks after a burst and triggers a flush some seconds
later. The race detector widens the window, because it delays the exit of `pacelog produce` by a second. An instrumented copy read the segments
before deleting them, with 0, 1 or 3 s of added delay: they held the last records in 3 of 18 runs, and exactly those 3 reported them as lost.
So the report was right. The test now deletes the segments of both running nodes first, and appends afterwards.

The search for more ran each test as its own process, plain and with `-race -short`, at load averages of 30 to 120 on 32 cores. Some rounds also
suspended the test or one of its child processes with SIGSTOP at random times.

| Test | Failed under | Cause | Now |
|---|---|---|---|
| `TestCloseFlushesAndPeerReportsRefusal` | Load alone, and stalls of up to 0.4 s | It expected Control's connect event before Live's. Each connection's reader posts its own, and the node needs no order | Either order |
| The same | 3 of 2,677 runs, after that fix | Both nodes dialed at the start. The duplicate finished its handshake after one had closed, which added a harmless connect event | Only one dials |
| The same | 6 of 5,956 runs after both fixes, with seven copies of the test binary at once | Another copy took the closed node's port, and answered the redial (traced in two of them) | Ports are reserved. No failure in 7,206 runs |
| `TestRetriesWriteOnceAcrossLostResponsesAndLeaderChanges` | Stalls of up to 0.4 s | Faults came every so many requests, but the run ended after one second | It runs until they have occurred |
| F17 | Stalls of up to 1 s | Its batches were sent once, to a node that had just lost its leadership | They are sent until acknowledged |
| The Kafka Connect test | Never; found by reading | The worker's port was ephemeral, and free until the JVM bound it | Reserved like a node's |
| F07, `TestAdminCommands` | Stalls of up to 1 s | A stall above the election timeout causes an election, and they assert a stable leader and a safe stop | Unchanged |
| `TestLongAbsenceSendsOnlyWhatIsMissing` | Stalls of up to 1 s | The lab takes a group's backlog from its leader, and reports 0 if there is none at the restart | Unchanged |

F09 failed once with a node that it had paused still running, most likely resumed by the SIGCONT that ends an injected stall.
