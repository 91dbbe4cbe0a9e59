# Black-box audit

## Problem

The implementation, its tests and its simulator share their authors' reading of the promises. The audit is a second
reading: a model that had seen only the requirements, the README, docs/ and the served OpenAPI files, and none of the code
or its tests, listed the promises and wrote `test/audit`. [Its README](../test/audit/README.md) says how to run it.
A second model repeated it for 0.2.0 under the same rule, and added kcat and 15 scenarios. A third added TLS, the Java client,
sarama, its own Produce requests and 15 more scenarios. A fourth corrected two scenarios, and repeated the audit after the last fixes.

## Release 0.5.0

A further model, which wrote none of the code, listed [the promises](promises.md), read the code of transactions, lookups, undeletion and the consumer protocol,
and every change after 68409b15. **It found no loss and no wrong answer.** The audit had no client for most of this release's features, so it added these:

| Addition | What it checks |
|---|---|
| `-transactions` | Atomicity, isolation, fencing and an exactly-once copy, in both protocol versions, while compaction drops the index of aborted transactions |
| `-idle-groups`, `stale-leader`, `aged-syncs` | Reads and fetch sessions at a former leader of quiescent groups; power loss during the spread syncs |
| `-replicas 1` | With three replicas, a repair would hide what one node's crash loses |
| `-disks`, `directories` | Power loss of several disks; one that is empty, older or another node's |
| `undelete`, `slow-follower`, `full-snapshot`, `busy` | See the [README](../test/audit/README.md). The shipped binary runs its shards on threads only under a load like that of `busy` |
| Every run | Key lookups, and a consumer group with members of both protocols |

| Code | Runs | Failed | Faults | Acknowledgements | Committed transactions | Violations |
|---|---|---|---|---|---|---|
| 68409b15 to 7a1c8c25, before the freeze | 48 | 9 | 511 | 11,912,053 | 65,459 | 10 |
| 1f44cc3f | 43 | 9 | 418 | 8,798,802 | 9,255 | 47 |
| 3e71c97a | 16 | 6 | 72 | 3,400,837 | 2,892 | 15 |
| 17ad7829 | 6 | 0 | 58 | 817,969 | 3,917 | 0 |

Each of the last two commits adds one small fix. The runs had 10 to 18 cores, shared with other work, at load averages of 30 to 230; five had 8 cores to themselves.
The failures before the freeze were nine waits for health on overloaded nodes, and one deferral that did not start. The later 62 violations:

| Violations | Cause |
|---|---|
| 15 waits for health | The status reported overloaded nodes for 90 s, at load averages above 120 |
| 36 incomplete scans, and 4 of P1 that follow from them | A replica on such a node was not read to its end within 45 s. For the four, it was still answering, with the right log end and 60 records per page, and the other two replicas had every record. The other 32 were idle groups on one node, and `cluster verify` then found all replicas equal |
| 1 backup during a congestion | It failed with `the replica cannot answer yet`. The later backups of that run restored whole |
| 6 of the one-minute rule, in `moving-slow-disk` | A WAL write stalled for over 1 s, so groups changed their leader again after 51 to 56 s. The manual exempts that, and the scenario does not |

Each of those 12 scenarios was repeated on less busy cores, mostly for a shorter time, and passed. That shows the dependence on the load; it does not cancel the failures.
The repeated `power` had neither idle groups nor several disks.

- **Not run after the freeze:** `eviction`, `expiry`, `forgotten`, `clocks` and `moves`, which ran before it; and `deferred-full`, `deferred-recover`, `deferred-salvage`, `recover-gaps`, `retention`,
  `delete-records`, `drain`, `racks`, `add-server`, `dead-node`, `load-moves`, `decommission`, `metadata-outage`, `producer-limit`, `slow-sources` and `long-outage`.
- **Not counted:** four runs that mistakes in the audit ended, two that were cancelled, and one with the race detector, which reported no race but reached the timeout before the check.
- **The audit missed the crash that 17ad7829 fixes,** which the 12 servers found. Its catch-ups have a few dozen groups.
- **The check of fetch sessions compared nothing before the freeze,** because it sent a version for which nodes decline sessions. It now requires one. It also passes on the parent of 66984cc1, which lacked a confirmation, so it has not been seen to fail.
  The checks of transactions and lookups have failed only on altered histories.
- The three new entries of [changed-tests.md](changed-tests.md), for the slow planned leader, `hot-groups.yaml` and the simulator's WAL references, are as strict as what they replace.

Leads that were not followed:

- Replay responses now shrink to 32 KiB. On starved processors, that made an HTTP reader of old records as slow as 80 records/s. No earlier build ran beside it.
- A restored copy's inherited end is lowered only in the catalog. A recovery of the metadata group that forgets the lowering could let a first batch's retry be written twice. This comes from reading.
- `cluster verify` and the history cannot show that two members of the consumer protocol own one partition at once, unless the copy repeats a record.

## Release 0.3.0, old retries on slow machines

These five runs failed on 1a560b3, two at a time on 8 cores:

| Runs | Cause | Change |
|---|---|---|
| `salvage`, `deferred-damage`, `recover-gaps`: unhealthy for 90 s | Product. One node led nearly all groups. Its searches for old retries ran one at a time, in paced reads that began at the retry's size, and missed their 500 ms. The status reported that as missing producer state | Up to 16 searches run at once with the default memory, in reads of at least 64 KiB. A search that advances until its timeout is the warning `old_retry`. One that fails, or expires in the queue, remains a problem, with its own message |
| `rolling-restart`, `downgrade`: most other records at an old sequence were called duplicates | Audit. It counted the answers of 0.2.0, which does not search | Requests to that release are counted separately. This release is held to the same bound, also before finalization: `rolling-restart` then had 127 refused, 1 called a duplicate, and 179 sent to 0.2.0 |

Resuming the search (bdcf5a2) was not enough. On 0455025, with two runs on 6 shared cores, `deferred-damage` failed again and `salvage` took 78 s to become healthy.
With the change their longest waits were 6.8 s and 0.06 s, and all five scenarios passed, one run each.

Searches still time out under that load: 30 of 48 status samples of those two runs had the warning, in episodes of up to 18 s, against 95 s before.
The passes therefore also rest on the new classification. Such a refusal delays one producer, but its batch would not be written under any answer.
The three changes were not measured separately. Unpaced reads were rejected, because any producer could then take the disk from the WAL.

## Release 0.3.0, second reading

A sixth model, which wrote none of the code, read the changes since 92504ba: entry compression, the longer WAL, segment reuse, the pipelined
loop, retries compared with the log, the Metadata cache, sparse heartbeats and spread transfers. It added these checks:

| Promise | Check |
|---|---|
| Leaders compress small batches | Every run has compressible producers in half of its groups, and requires savings in the metric. The earlier values were random |
| A repair reuses quarantined segments | `reuse` requires 20 MiB per round. Two rounds reused 124 and 163 MB |
| `group recover` uses every intact write of a damaged WAL | `salvage`, `deferred-salvage`; `deferred-recover` has lost disks |
| A replaced value is gone from reads and segments by `max.compaction.lag.ms` | `deferred-erasure` |
| Evicted producers survive the replacement of every disk | `eviction` |
| One wrong clock deletes nothing early, and no other promise depends on clocks | `clocks` |
| A loaded server passes replicas on | `load-moves` |
| Other records at an old sequence are no duplicate | Every run; most must be found |
| Every node's Metadata names the current leaders in the end | Every run |
| A backup has the named producers, consumer offsets and users | `backup`, also with TLS |

| Found by | Defect | Change |
|---|---|---|
| Reading | Batches above 32 KiB kept the leader's dictionary from expiring, but not the followers'. After 3 s of them, the next small batch was undecodable on every follower and waited for a retransmission | Any entry keeps a follower's dictionary |
| `deferred-erasure` | **A node served replaced values after the deadline.** Only a size backlog gave compaction I/O pressure, so the pass ran at 256 KiB/s while appends queued | Pressure rises with the time behind the target. In the deterministic test the pass ends after 12 s, and had barely begun to write at the deadline of 24 s |
| The test for that | Flooded compacted groups kept both compaction slots | Urgent replicas take turns in one slot. A first fix, in the comparison of two replicas, was not transitive |
| `backup` with TLS, and separately a design review | **64 of 109 other batches at an old sequence were called duplicates,** because their search timed out | 81e873b refuses them retriably. The next run had 4 of 34, a share that compaction can explain |

Not fixed: during that overload, references were rewritten at about 130 KB/s on a disk of 4 MiB/s, even at full pressure. Retained WAL files
therefore keep a replaced value beyond the deadline, which does not cover the WAL. `deferred-erasure` first searched all files at the
deadline; it now searches the WAL once the congestion has ended.

One `overload` run on 1a560b3 reported 14 violations each of P1 and P4, and one of order. The audit itself was wrong: it paired the Java
client's delivery reports with records by their order. The log had java/302 at 2528, and 303 to 315 at 2559 to 2571. The client reported
2559 to 2571, and 446 ms later 2528. Its 4,005 reported offsets were exactly those of its records in the log. Against a mock broker that
answered one batch with `REQUEST_TIMED_OUT` and the next with success, client 4.4.0 likewise ran the later batch's callbacks first.
The history does not say which error caused the retry in the run. Each Java report now names its record's key, and must match a pending
record. kcat's reports have no key, and are still paired by order.

Go reads the clock without libc, so libfaketime has no effect, and time namespaces do not shift the wall clock. A build overlay on package `time`
gives each process its own offset. The same build lowers the thresholds of moves by load, sparse heartbeats and the pipelined loop. No check
counts the last two. Three nodes with the race detector and a pipelined loop reported no race in 45 s with SIGTERM, SIGKILL and a pause.

Not covered: Kafka producers after a restore, the spacing of transfers at shutdown, the loss of both copies of a dictionary, and more than one wrong
clock. Except for erasure, the new checks have not been seen to fail on a faulty build.

## Release 0.3.0

A fifth model, which wrote none of this release's code, read its deferred flush, admission queue, failure notices and backup for holes,
and added six scenarios. The reading found no defect; the runs found three. Each pass ran every scenario, two or three at a time on 8-core VMs,
with the disk images on tmpfs and 3d63ece as the previous release. **No pass violated P1 to P4.**

| Commit | Runs | Failed | Faults | Leader changes | Acknowledgements | Violations |
|---|---|---|---|---|---|---|
| 940453d | 48 | 10 | 437 | 5,128 | 8,544,775 | 23 |
| aabd742 | 54 | 1 | 538 | 6,749 | 9,023,684 | 2 |
| 31620dd | 54 | 0 | 544 | 6,722 | 8,671,220 | 0 |

The promises are those of the next section, and these:

| Promise | Scenario |
|---|---|
| Batches that only retained WAL files hold survive faults, power loss, WAL damage and full disks, and the files are deleted later | `deferred-mixed`, `-power`, `-damage`, `-full`. On 31620dd each node had 84 to 107 MB deferred when a round of faults began |
| A backup has every append acknowledged before its start, at its offset, after faults during `create` and power losses of the new cluster | `backup` |
| Until finalization a node can return to 0.2.0; finalization is refused beside 0.2.0, which afterwards refuses the directory | `downgrade` |
| JSON is returned byte for byte, also unusual numbers and through compaction | All six. They do not check that a block is columnar |

| Failure | Cause | Change |
|---|---|---|
| 7 runs stayed unhealthy for 90 s | Product. Appends that missed their client's timeout of some milliseconds counted as an outage | Below 1 s the cause is `short_timeout`, a warning |
| `backup create` ran for 148 s on a congested disk, then failed with "offset is not held" | Product. Retention deleted each snapshot before the paced copy ended, and every block counted as progress | It fails sooner and names the cause. **Such a backup still cannot finish** |
| `full-disks`: a follower stayed full after the retention was shortened | Product, also in 0.2.0. It took no checkpoint. A pending backfill raises the WAL's target to 77 MiB, but a full disk stops the WAL at 56 to 64 MiB, so no pin was ever old | 3cd8b12: no raise on a full disk. The cause is inferred from the status and the code; a unit test shows the arithmetic |
| `limits` | Audit. Three Kafka topic settings are now accepted | It sends an unknown setting and two invalid values |
| `data-loss` | Audit. A node with a destroyed identity met a full disk, and exited as a wiped one may | Damage beyond segments counts as a wipe |
| `racks` | Audit. Its producer chose 18 nodes at random, 9 of them paused. The group acknowledged over 3,000 other appends meanwhile | It tries the nodes in turn |

Not covered at that time, beyond the list below: erasure deadlines and `group recover` during a deferral; producer state, consumer offsets and users after a restore;
the new scenarios with TLS; the order of pipelined batches without idempotence under overload; replica moves by load; eviction of producers to disk.
Failure notices occur in the runs, but no check counts them. The new checks have not been run against builds with planted bugs.

## Result

On commit d42749b: 48 runs of all 43 scenarios, with 539 faults, 6,345 leader changes and 7,114,452 record acknowledgements.
**All 48 runs passed, and none was repeated.** The audit took 14.5 minutes on 32 cores that other work also used (load average
up to 112, median 76), with its disk images on tmpfs:

```sh
sudo JOBS=5 PREVIOUS_BINARY=/path/to/pacelog-0.1.0 test/audit/run OUTPUT_DIRECTORY
```

| Promise | Checks | Violations |
|---|---|---|
| P1: an acknowledged append is at its reported offset, on every replica | 11,131,537 | 0 |
| P2: all readers and replicas see the same record at an offset | 47,778,674 | 0 |
| P2: no read or tail skips or repeats an offset above its `compaction_point` | 11,131,613 | 0 |
| P2: only sent records are served: no damaged one, and none of a deleted topic | 47,838,315 | 0 |
| `cluster verify` finds the replicas equal | 79 | 0 |
| P3: HTTP reads, Fetch and ListOffsets at any node reflect every acknowledgement; no valid offset is out of range | 319,836 | 0 |
| P3: a local read stays within its labels, and obeys `min_offset` | 277,567 | 0 |
| P4: a record is written at most once, also across added groups | 61,764,843 | 0 |
| P4: an HTTP or Kafka batch is written whole or not at all, with any `acks` | 2,824,888 | 0 |
| P4: the outcome `unwritten`, and every Kafka error but `REQUEST_TIMED_OUT`, wrote nothing | 340,524 | 0 |
| Appends keep producer order and real-time order | 3,714,483 | 0 |
| Named producers: duplicates, conflicts, old sequences, fencing and the stored state | 681,036 | 0 |
| Kafka producers: retries of the last five batches and of older ones, and sequence gaps | 187,264 | 0 |
| Producers expire, not early and only by their own setting, and then continue | 50 | 0 |
| The producer limit refuses exactly the surplus, and evicts nobody | 61 | 0 |
| Compaction drops only replaced records, and tombstones only on the topic with a short `delete.retention.ms` | 6,738,995 | 0 |
| No replica ends with a deleted or replaced value | 967,030 | 0 |
| Retention by age deletes nothing early, and empties an idle topic | 29,059 | 0 |
| Retention by size keeps `retention.bytes` | 12,326 | 0 |
| After `topic alter` has succeeded, the previous retention deletes nothing | 4 | 0 |
| DeleteRecords sets the log start exactly; ListOffsets finds offsets by time | 182; 91 | 0 |
| Full disks are reported, and a shorter retention frees them | 2 | 0 |
| A node that starts on a full disk serves; a wiped one may instead exit and name the cause | 13 | 0 |
| OffsetFetch at any node reflects every acknowledged commit; a deleted topic's offsets are deleted | 61,866 | 0 |
| Consumer groups of franz-go, sarama and Java receive every record | 9,238,107 | 0 |
| Metadata names only listed brokers as leaders | 652,401 | 0 |
| After a re-creation, no node's Metadata names the deleted topic's ID | 10,092 | 0 |
| A topic with `LEADER_NOT_AVAILABLE` has neither an ID nor partitions | 28 | 0 |
| Missing, wrong and revoked logins and rights are refused; renewed certificates are served; no password is stored | 12,960 | 0 |
| Invalid requests get their documented refusal, and write nothing | 49 | 0 |
| A term has one leader | 301,082 | 0 |
| A group with a majority accepts appends: without a rack, without the metadata group, and after a restart | 160 | 0 |
| No rack holds a majority; new, dead and returned nodes gain or lose replicas, except during maintenance | 315 | 0 |
| S3: a transfer waits a minute. In `flapping` and `overload`, so does any second change | 76 | 0 |
| S3: the leader's uncompacted log stays within its bound | 97 | 0 |
| S1: `pacelog_catchup_inflight_bytes` stays within a cap of 4 MiB | 1,813 | 0 |
| Resident memory stays within 512 MiB | 5,730 | 0 |
| SIGTERM exits with 0, and in a healthy cluster transfers every leadership | 62 | 0 |
| A drained node leads nothing; `safe-to-stop` is right; a rolling restart stops one drained node at a time | 33 | 0 |
| A decommissioned node, live or dead, is a voter of no group | 20 | 0 |
| No node exits, no client fails a record, `group recover` succeeds, an isolated node resets Kafka connections, and the cluster is healthy within 90 s of the last fault | 3,914 | 0 |

Two scenarios had failed on a saturated host, so both then ran once more on that commit, together, beside 150 busy loops (load average
up to 190). The totals above exclude them.

| Run | Backlog | Healthy after the last fault (limit 90 s) | Acknowledgements | Violations |
|---|---|---|---|---|
| `long-catch-up` | 92 MB | 21 s; 3 to 7 s without the loops | 187,960 | 0 |
| `recover-gaps` | 94 MB | 31 s; 9 s without the loops | 272,870 | 0 |

The experiment's timeout of 4 minutes stopped `recover-gaps` in the checker, after the scenario had ended. Its result is from `-check` on the saved history.
No old build ran beside these loops, so this does not measure what the fix gained; [io-scheduler.md](io-scheduler.md#a-saturated-host) has that comparison.

The same checks cover these promises, each in its own scenario:

| Promise | Scenario |
|---|---|
| A returning node counts for quorum, and loses nothing by bypassing its WAL | `long-catch-up`. Before 3 of its 3 second failures, the node wrote under 7% of the leader's WAL bytes. Beside the busy loops it wrote 94%, so that run shows no bypass |
| A restored file-level copy does not vote without its witness | `restore`, as new files and in place |
| Any number of directories can be moved at once | `move-directories` |
| Of two processes from one directory, at most one votes | `twins` |
| `group recover` keeps the longest log, and fills its gaps from another survivor | `recover`, `recover-gaps` |
| Forgotten groups keep their records until they are adopted | `forgotten` |
| A copy of a running node loses nothing | `restore-running`, which finds no loss in the build before the vote floor either |
| A deleted topic acknowledges nothing once its name is used again | `recreate` |
| New Kafka clients work while the metadata group is down | `metadata-outage` |
| A cluster survives an upgrade from 0.1.0 | `rolling-restart` with `-previous-binary` |

Earlier passes, with longer runs:

| Commit | Runs | Outcome |
|---|---|---|
| 1a077c7, before 0.1.0 | 14 | No violation in 1,100,308 acknowledgements |
| 9555230 | 29 | No violation of P1 to P4. franz-go failed records in two runs; see the findings |
| 8062801 | 30 | The same, in one run |
| 75abb9c | 37 | No violation. The simulator then found a needless rebuild in this commit, which the audit had missed |
| 76d087c | 31 | No violation in 3,251,218 acknowledgements |
| 16cf662 | 10, then stopped for a fix | No violation of P1 to P4. Three runs lacked their precondition on the saturated host, and an unfinished one stayed overloaded for 90 s |
| 17e1d33 | 48 | **6 failed**, at a load average of 60 to 330. No record was lost, duplicated or reordered in 6,968,709 acknowledgements |

| Failed run on 17e1d33 | Violations | Cause | State |
|---|---|---|---|
| `recreate`, 7 nodes | 616 | A franz-go producer got a deleted topic's ID, and failed its unacknowledged records 1.1 s after a partition of two nodes ended | Fixed; see the findings |
| `long-catch-up`, `recover-gaps` | 1 each | Not in step after 90 s. Backfill ran at 227 and 81 KiB/s in all, while groups were one failure from losing quorum. Both finished later | [Fixed](io-scheduler.md#a-saturated-host). Both pass, also beside the busy loops |
| `rolling-restart` with TLS | 3 | All nodes reported overload for 90 s, so the command refused to start, as it should | Passes on d42749b. Not repeated on a saturated host |
| `decommission` | 4 | The command reached a node that had started 0.4 s earlier, and failed without trying the other servers | Fixed in 502f9b2. One run each on 5792c2c and d42749b passed; they need not have met that case |
| `dead-node` | 1 | `cluster verify` said `INCOMPLETE` of one replica, just after a returned node began to get replicas back | The audit's expectation was wrong; see below. Passes on d42749b |

Between the last two passes, one `recover-gaps` on a development build **lost acknowledged records**, at a load average of 550. It had 54 violations of P2,
2,427 of compaction and 255 of deleted keys, and was not healthy after 90 s. The second survivor connected 34 s after its start, but the audit only slept 3 s, so
all 32 recoveries ran without it. That loss is the documented result of recovering without a voter.

The run does not show whether the command warned, because the audit discarded its output; the node's log names no lost offsets. A repetition with
that survivor partitioned showed that it did not: see the findings. A handshake that took over 3 s was always abandoned: see [recovery](recovery.md#survivors-that-run-but-have-not-answered).
The audit's proxy now logs its own delays, which reached 2.5 s per connection beside the busy loops. No run was repeated at that load.

Checked once, by command, on earlier commits:

| Promise | Result |
|---|---|
| With TLS, a missing login, a wrong password, a missing right, another user's producer ID, a revoked user and a revoked admin certificate are refused | Holds |
| A renewed certificate is served without a restart; no password is in a log or a data directory | Holds |
| A destructive command asks first (`topic alter --groups`, `topic delete`, `group recover`) | Holds |
| `group recover` keeps the survivor's records | Holds, also when the lost nodes then return with their old data while the survivor runs |
| A topic created on one node grows to three replicas; the status names the voters that a copied directory waits for | Holds |
| `serve` refuses a missing directory, and an address beyond loopback without TLS; 0.1.0 refuses format 2 | Holds |
| HTTP refuses a 5 MB record, an unknown topic and another origin | Holds |

Not audited:

- The 50 ms of S2, every other latency and throughput figure, and the fleet's scale. A group here took at most a few hundred MB.
- S1's choice between a snapshot and entries, S3's stepdown times, and the bound on a follower's uncompacted log.
- Wrong clocks, the expiry of consumer groups, changed compaction settings, and the limits on connections, users and producer memory.
- The count of records that are dropped with `acks=0`, and sarama with SCRAM (it uses PLAIN).
- The 2 s and 500 ms after which Metadata stops waiting for a confirmation, and the 5 s for which a command retries.
- Whether a `group recover` that must lose records loses only those that it names, and the cases of copied disks that docs/guarantees.md excludes.
- The dashboard, the alerts, and the installed package under systemd.

Leader changes are those that the admin API reports. A group's first election does not count as a change: one group
was rebalanced 10 s after it. Failures force elections without any minimum interval.

## Can the checker fail?

| Experiment | Outcome |
|---|---|
| `TestAlteredHistoryFails`: 27 alterations of a valid history | Each is reported under the expected promise |
| `power`, with the emulated disk changed to ignore flushes in the 200 ms before the power loss | 78 violations of P1, 436 of one record per offset, 8 of P3, 9 of at most once |
| `rollback`, with the copy taken after the third replica was cut off | 2,837 violations of P1 and 13,192 of one record per offset; the cluster was still unhealthy after 3 minutes |

The last row is a rollback without a witness, which docs/guarantees.md excluded at that commit. A restore at file level
is [now detected](copies.md); a block snapshot cannot be.

The later scenarios ran against builds that are known to break their promises:

| Scenario | Build | Outcome |
|---|---|---|
| `restore` | 0.1.0 | 8,099 violations of P1 |
| `twins` | 0.1.0 | 6,520 of P1, and 182 of one leader per term. With only random cuts it passed, so it now also splits the nodes into two sides |
| `add-groups` | 0.1.0 | 508 of at most once |
| `retention` | 0.1.0 | The log start advanced after the limit was lifted |
| `full-disks` | 0.1.0 | One node stayed at 0 bytes free. With disks that filled together it passed, so one now fills early |
| `recreate` | 785ca4f | 16 acknowledged records were lost |
| `recreate`, 7 nodes | 23c7a1b | 3 of 3 runs failed, with 125 to 127 responses with the deleted ID, and 3,251 to 4,018 violations from failed producers. With only random faults 2 of 2 had passed, so every second round now partitions two nodes that hold no majority, and new producers ask them first |
| `long-outage` | 935da89 | 60 of 150 connections were closed in order |
| `long-catch-up` | Disks that ignore the last 200 ms of flushes | The cluster did not recover, and the run aborted before the check |

Three checks were too weak. Each ran against a shell wrapper that makes the binary misbehave:

| Check | Now | Wrapper | Old audit | New audit |
|---|---|---|---|---|
| A producer's errors were excused from an unknown topic until its next success | `UnknownTopicRetries(-1)`, and no error is excused | Creates the topic 2 s late, with a tiny `max.message.bytes` | Passed | 8,568 violations |
| No wiped node started on a full disk | It must serve, or exit with 1 and name the cause, and recover once there is space | Exits with 0 there | Had no such start | 2 violations |
| The flood's record count had no upper bound | The flood's records are part of the history | Appends one record after `group recover` | Passed | Reported on all 5 replicas |

Another wrapper changed settings behind the audit, and each of these checks failed: retention by age (5 s for 15 s) and by size (half),
expiry (15 s for 30 s), the producer limit (31 for 30), rights (produce for consume), placement (wrong racks, no maintenance),
invalid requests (twice the batch limit), and the log's bound (2 GiB retained). `revocation` fails on 0.1.0.

The checks of memory, availability, Metadata's leaders and unconfirmed topics, Kafka retries, DeleteRecords, offsets by time, drain, rolling restart, SIGTERM and
`group recover` have not been seen to fail on a faulty build.
At first `long-catch-up` slowed the returning node's links, and its WAL metric showed no bypass. It now limits that node's disk.

These expectations of the audit itself were wrong, and were replaced after they failed:

| Expectation | Why it was wrong | Now |
|---|---|---|
| franz-go fails no record of a topic created during a partition | Metadata may lag, and the client gives up on an unknown topic | The client uses the setting of the client table |
| No node exits on a full disk | A node with an empty directory cannot initialize it, and says so | That exit is checked |
| A recovery leaves the flood's record count unchanged | Appends of unknown outcome committed after the first count | Each record is checked |
| A leader's local read gives the log end of its applied index | With a gap, that index is a lower bound | The reference is a linearizable read, as before local reads reported `is_leader` |
| A disk is free once its filler file is removed | A power loss undid the removal | The removal is synced |
| Closing sarama's producer flushes it | It fails the messages that are being retried | The audit waits for all results first |
| The last `cluster verify` compares every replica | One that is moving is skipped, as documented | Repeated for 30 s while incomplete |
| A restarted survivor is reachable after 3 s | On a saturated host it took 34 s | Each recovery waits until `--dry-run` reaches every survivor; 90 s without that fails the run |

## Findings

| Found on | Finding | Outcome |
|---|---|---|
| 9d977ac | A slow HTTP read that overlapped a compaction skipped records, but carried the earlier `compaction_point` (4 pages in 3 runs) | Fixed |
| 9d977ac | `cluster verify` said `DIFFERENT` when one replica compacted or purged during the comparison (4 times in 3 runs). The runbook answers that by wiping a disk | Fixed |
| 9d977ac | 4,299,280 catch-up bytes were in flight under a cap of 4,194,304 (one sample) | The likely cause is fixed: a restarted node used the default cap until it had loaded the settings |
| Docs | One leader with a clock that jumps ahead deleted records early | Changed to the median clock of the live nodes; not audited |
| ac44133 | A named producer's retry by key is written twice across `topic alter --groups` | Fixed; see [catalog-lag.md](catalog-lag.md) |
| Docs | A rollback without a witness loses records | [Fixed](copies.md) for file-level copies; remains for block snapshots |
| 785ca4f | Two paused nodes missed a topic's deletion and re-creation, and then acknowledged appends into the deleted topic | Fixed: a deletion is confirmed by each group's majority, and the name is refused until then |
| cc5141c | With leaderless groups, `topic delete` asked to delete "0 B of records" of a topic that had 2,000 | Changed to say that the size is incomplete; not audited |
| 9555230 | An isolated node closed new Kafka connections in order. franz-go takes that for a TLS mismatch if it recurs after a minute, and failed 221 unacknowledged records (2 of 59 runs) | Fixed with a reset. A connection that is open when the isolation begins can still be closed in order: 1 of 457 with TLS |
| 785ca4f | A `local` read reports `is_leader` false on the leader | Fixed |
| 6d4ff92 | sarama with the documented settings failed about 100 records whenever a partition had no leader for long. Its leader lookup has its own retry limit | The client table has `Metadata.Retry.Max`. That was taken for the whole cause, wrongly |
| 6d4ff92 | It still failed them after a restart of all nodes. Metadata gave leader epoch 0 without a leader, so sarama kept its cached leader, which was not listed | Fixed: the epoch is -1 |
| a299f04 | A node that had missed a topic's deletion and re-creation named the deleted topic's ID. franz-go keeps the first ID that it sees, and failed 3,794 unacknowledged records. The old excuse would have hidden this | Three fixes: for a resumed node, for one that backfills its catalog, and for a starting one. It remained after a partition of two nodes, and was [fixed](catalog-lag.md#a-deleted-topics-id-in-metadata) by confirming every ID. On d42749b, 23 re-creations passed, 20 of them during the fault |
| 17e1d33 | Backfill fell to 81 KiB/s on a saturated host | [Fixed](io-scheduler.md#a-saturated-host); audited up to a load average of 190. In that entry's own runs the rate doubled, and some clusters got in step but still reported overload |
| ac8d3ff | `group recover --force` abandoned 963 offsets of a group and printed only "Recovered", although docs/guarantees.md says that the command first says what may be lost. `--dry-run` named them | Fixed in d42749b. In a temporary variant of `recover-gaps` with the second survivor partitioned, 32 of 32 commands then printed the warning. No committed scenario checks it |

The first three, the re-creation and the reset remain checks of the audit. Two guesses about the reset were wrong: that a resumed node
closed the wrong socket (none of 6,831 connections), and that one long outage would reproduce it (it did not in three runs).

## Choice of disk

| Option | Why not, or why |
|---|---|
| SIGKILL | Keeps the page cache and every completed write, so a missing sync is invisible |
| ext4's shutdown ioctl on a loop device (not built) | Drops unsynced metadata, but not `O_DIRECT` overwrites of a preallocated file, which is what the WAL does |
| ext4 on a loop device on one FUSE file with a volatile cache | Chosen. Unflushed sectors are dropped or kept at random, the real file system recovers, and the binary is unchanged |

Two mistakes in the harness cost a run each. One disk did not mount after a power loss, probably from a torn superblock, so
the first block is no longer torn. And go-fuse opens `/dev/fuse` without `O_CLOEXEC`: after that failure the nodes kept the
dead server's connection open, and every loop mount on the host blocked until the connections were aborted.

## As a new user

A fresh clone, a user without privileges, empty Go caches, and 2 cores that other work also used:

| Step | Commit | Result |
|---|---|---|
| `go run ./cmd/pacelog dev --demo` | e69de1e | Verified after 1 min 48 s, with downloads and compilation. The README had said about a minute |
| `go test ./...` | e69de1e | Failed after 11 min 30 s, in `TestF06OverloadCausesNoElections`. The README now gives `-short` |
| `go test -short ./...`, with the caches filled | 7d61dc8 | Passed in 4 min 17 s |
| The deployment guide with TLS: 3 nodes, 2,000 groups, users and ACLs | e69de1e | Works as written. The package was built and unpacked, not installed, and systemd was not used |
| `go run ./cmd/pacelog dev --demo` | 2d0f118 | Verified after 2 min 8 s, with downloads and compilation. Its worst 2 s p99 was 70 ms |
| `go test -short ./...`, next | 2d0f118 | Passed in 4 min 17 s |
| The deployment guide with TLS again, with kcat over SCRAM, a renewal and a revocation | 2d0f118 | Works as written. `packaging/build` took 1 min 15 s. Again without installation or systemd |

## All scenarios on a089677

65 of 66 runs passed, with 674 faults and 13.8 million acknowledgements. In `overload`, one WAL write took over a second under the flood, and its node gave up its
groups for a disk failure. Four groups then elected again within 10 to 36 s, as "leader unreachable", although no peer was down; the check counted two
violations of the one-minute rule. The cause of those elections is not known.

A second reader accepted the two changes of checks, 1e257b4 and d830708.

After the last fix (795db22), nine runs were repeated and passed: both of `recreate`, and `downgrade`, `overload`, `twins`, `add-groups`, `retention`, `wipe` and `forgotten`.

## Shared buffers and assembly, 02117be0 to a3ea7ea9

A further checker, which is not in the repository, sent pipelined batches of up to 1 MB: real JSON and protobuf, random bytes, LZ4, transactions with offsets, and HTTP values with escapes and invalid UTF-8.
A third of the starts had `GODEBUG=cpu.avx2=off`. It compared every record that it read with what was sent, and at the end every replica with the acknowledgements. A control that compacted its topic failed as it must.

| Test | Result |
|---|---|
| 11 runs with kills, pauses, wipes, power loss during catch-ups, full disks, and upgrades from 3c06bf10 (with rollbacks) and ea1ff983. One had no faults, and one the race detector | 8.7 million acknowledgements, no violation |
| One more, with about 7 MB/s offered to disks of 18 MiB/s | Ended unchecked: a wiped node was not ready within the checker's 120 s. It was still receiving 2 to 5 MiB/s |
| 170,132 generated and real inputs of the columnar codec, between inaccessible pages | The assembly and the Go code gave the same bytes, and no access faulted |
| Java 4.4 producers across a topic's recreation, undeletion and both kinds of restore, with and without transactions and kills | 16 of 16 without a loss, duplicate or reordering |
| `rolling-restart`, `downgrade`, `deferred-mixed`, `deferred-power`, `long-catch-up`, `catch-up` | Five passed. In `deferred-power`, a node reported overload for 90 s while the host's load average rose to 180; no check of records failed |

No metric shows the WAL bypass, so it is not known how many of the crashes met it.

## Planned leaders, unserved groups and fetch watches, 31374aba to beb9718a

These runs used a copy of the audit with further scenarios, which are not in the repository. No check of records failed in any of them.

| Test | Result |
|---|---|
| On beb9718a: `mixed`, `data-loss`, `deferred-power`, `recover`, `backup`, `catch-up`, the next row's scenario, and two with idle groups | All passed |
| One node lags, all lose power, and during the elections one fails again or loses its disk | Passed with 3 and 5 nodes. Every group accepted appends within 5.4 s in the first two runs |
| The lagging node returns with syncs of 50 to 850 ms instead | It won as the planned leader and stayed for the one-minute rule. In 4 of 4 rounds, reads from the start of 3 of 9 groups exceeded 3 s; on ea1ff983 in 0 of 4. A gap was the first guess, but the two leaders that were inspected had none. It is a known issue |
| 15 fetch sessions during changes between 3 and 5 replicas, forced transfers, pauses and partitions | 990,000 checks without a stale high watermark. The last moves ended 72 s after the faults in one run, and had not ended after 90 s in two; those inspected waited for the one-minute rule |
| A flood of 24 MB/s, while syncs of 600 ms move to the next node every 12 s | A group changed its leader as often as every 10 s, mostly because it admitted no append: 58 and 27 violations of the strict one-minute rule. ea1ff983 had none, but 6,900 failed appends against 580 in the first run |
| Steady overload: equal slow disks on 3 and 5 nodes, unequal ones, and 4,000 producers that saturate the processors | No leader change |
| 2,500 producers with a timeout of 1 s, while nodes stop | No append failed, and the slowest took 1.4 s |
| Links of one node delayed by 300 ms each way | The slowest appends took 1.2 s, which matches forwarding to that node and its commit. A client with a timeout of 1 s can therefore make no progress while that node leads |
| `retention.ms=15000` on an idle partition | The records expire after 32 s, as on ea1ff983, because they reach a segment after 30 s |

Two bugs were fixed: a [retry that was written twice](bugs/bug-restored-copy-has-the-sequences-of-its-original.md) to a restored copy after two recoveries,
and the producer store's check for a bad sector, which could compare with a page of another disk.

## Release 0.6.0

`rack_restart_slice` of the acceptance harness ran three times each on 68409b15 and d0efb13c, alternately, on 32 virtual cores. The cell is the p99 of the worst window, with the seconds for which the host kept those cores waiting.

| Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 68409b15 | 60.7 ms or more, and not in step in time (637 s) | 52.0 ms (291 s) | 33.0 ms (6 s) |
| d0efb13c | 50.6 ms (240 s) | 54.5 ms (328 s) | 59.1 ms (328 s) |

Only the run on a quiet host passed, so this neither shows nor excludes a regression. The medians of the total processor time were 1,198 and 1,194 s.
