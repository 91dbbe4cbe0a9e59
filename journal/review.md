# Code review

## Problem

The packages were written in parallel, and the simulator reaches neither the front ends, nor client-compressed
batches, nor `group recover`, which rewrites the history that it checks. This is a reading of the code by a model that
wrote none of it.

Read: `raft`, `replica`, `node`, `storage/{wal,vfs}`, the write, sync, open, rewrite and read paths of
`storage/segment`, `storage/compaction` without its key files, `batch`, the protocol of `catchup`, Produce, Fetch, the
offset requests and SASL in `kafka`, the append and read paths of `httpapi`, `admin/recover.go` and the SCRAM code.
Not read: `leadership`, `iosched`, the pacer, placement, most of the consumer group coordinator, `cli` and the lab.

A second reading, again by a model that wrote none of it, covered the changes after 0.1.0: `loop`, `transport`, the
connection, Produce and Fetch code of `kafka`, the WAL bypass, WAL compression, the marker and witnesses, settings and
group counts in the groups' logs, `group recover` and forgotten groups, admission, and the differences in `auth`,
`catchup`, `iosched` and `controller`. It did not cover `cli`, `lab`, `sim`, the benchmarks, health and stepdown.

A third reading, by another such model, covered the product's changes from 6d4ff92 to 16cf662: vote floors, WAL salvage,
segment preallocation, the catalog check before Metadata, compaction debt, full disks, the latency limit and the recycled
buffers. Of `loadgen`, `sim` and the audit it read only parts, and of `bench` nothing.

A fourth reading covered the changes from 23c7a1b to 87cb032: the confirmation of topics, the deferred pre-vote, the CLI's
retry, the I/O scheduler's probe and the backfill timeout. It found no bug that loses data or gives a wrong answer. It skipped
`bench` and some of the renames in `leadership`.

## Bugs found and fixed

"Reproduced" means that the test was seen to fail without the fix. The others were found by reading, and their tests
were run only with it.

| Bug | Effect | Fix | Test | Reproduced |
|---|---|---|---|---|
| Compaction stores a batch that loses a record uncompressed, and put all survivors of a block into one block | Above 64 MiB the block reads as damaged, **on every replica**, after the originals are deleted. Five batches of 16 MiB of zeros do it | Split at batch boundaries | `TestBlockThatExpandsPastTheBlockLimit` | Yes |
| Recovery from a damaged WAL continued at the WAL's end, though the segments reached further | New appends got offsets that the store held, were acknowledged and **never written** | The log is extended to the store's end, unless its uncommitted entries lead there with the same digest | `TestRecoveryKeepsSegmentsThatAreAheadOfADamagedWAL` | Yes |
| Damage before a group's base in the WAL | Its intact segments could not be recovered | Segments alone are a candidate | The same | No |
| A crash between moving a quarantined store and saving its replica | The next start **deleted the only copy** as an orphan | Orphans wait until the quarantine is empty; recovery looks in both directories | `TestInterruptedRecoveryCanBeRepeated` | Yes |
| A recovered catalog reused the IDs of groups that it had forgotten | A new topic could show an old one's records, or have two histories | Each recovery starts a new range of IDs | `TestRecoveredCatalogNeitherReusesNorDeletesForgottenGroups` | Yes |
| The catalog could be recovered from a copy with a gap | Topics created in the gap counted as deleted, and **their replicas were removed** | Such a copy is refused | `TestMetadataIsNeverRecoveredFromACopyWithAGap` | No |
| `group recover metadata` needed a loaded catalog | A cluster whose nodes were all quarantined, or a single node, could not be recovered | It asks the live peers instead | `TestRecoverAfterEveryNodeWasQuarantined` | No |
| Recovery from a copy older than an earlier recovery chose a lower term | Nodes ignored the new leader's announcements | It starts above every reachable node's term | `TestRecoveryPassesTheKnownTerm` | No |
| A sole voter with a gap "needed no recovery" | Readers stopped at a damaged segment for good | The command abandons the gap | `TestRecoveryPlan`, `TestRecoveryLetsReadersPassALostSegment` | No |
| Retention did not run while the leader had a gap | A gap that nobody can fill made the disk fill | Only compaction waits | `TestRetentionPassesALostSegment` | No |
| The block that stands for lost records had no time | At the log start it ended retention by age | It gets the time of the recovery | `TestRetentionPassesAnAbandonedGap` | Yes |
| An HTTP batch copies the `key` parameter into each record before the size check | By arithmetic, 800 MB from a request of 650 KB | Checked and reserved first | `TestInvalidAppendsAreRefusedUnwritten` | No |
| A record could have 16 million empty headers | By arithmetic, 640 MB in a timestamp lookup or an HTTP read | At most 65,536 | `TestValidateRefusesMalformedBatches` | No |
| Every Kafka connection could decompress 32 MiB at once | Memory grew with the connections | One validation per core | `TestOnlyCompressedBatchesWaitForADecompressionSlot` | No |
| Free space was counted in `f_bsize` | Too high where that exceeds `f_frsize`; equal on ext4 and XFS | `f_frsize` | `TestBlocksAreCountedInFragments` | No |
| `Resign` never returned an error | The warning about a timed-out handover was never logged | It reports the timeout | `TestResignReportsItsTimeout` | No |

After 0.1.0:

| Bug | Effect | Fix | Test | Reproduced |
|---|---|---|---|---|
| A refusal to select Reno ended the peer handshake | On a host whose `tcp_allowed_congestion_control` lacks Reno, **no cluster forms** | The host's algorithm stays | `TestRefusedCongestionControlKeepsTheConnection` | Yes, with an unknown algorithm in place of a forbidden one |
| Deleting a topic succeeded while a majority of a group had not heard of it | That group went on acknowledging appends, **which were lost** | The command waits for a majority; see [catalog-lag.md](catalog-lag.md) | `TestDeletionIsNotConfirmedWhileAGroupCanCommit` | Yes |
| Groups could be added during an upgrade from 0.1.0 | By reading, an old node writes a keyed retry twice | Refused | `TestGroupsAreNotAddedDuringAnUpgrade`, and by hand with both binaries | The missing refusal, not the duplicate |
| A starting node served `/metrics`, the status and `group recover` by its old catalog | A revoked credential worked there | Only while no newer catalog can be had | `TestOldCatalogAdmitsOnlyDiagnosisAndRecovery` | Yes |
| A topic's size left out the groups without a leader | `topic delete` offered to delete "0 B" of a topic with records | It says how many groups are uncounted | `TestTopicSizeNamesGroupsWithoutALeader` | By the audit; the test was run only with the fix |
| Only a Fetch response's records counted towards leaving the loop | An empty response for any number of partitions was encoded on the loop | Partitions count too | None | No |

After 6d4ff92:

| Bug | Effect | Fix | Test | Reproduced |
|---|---|---|---|---|
| Salvage applied a later commit index or election to entries that a damaged WAL write had replaced | The recovered log held **a deposed leader's uncommitted record at an acknowledged offset**, and no gap for the other survivors to fill | After a lost write, only an entry of the same or the next term confirms them | `TestWALDamageRestoresNoReplacedEntry` | Yes |
| The help of `pacelog_uncompacted_bytes` named only data below the compaction points | It also counts the retained log and topics without compaction, so a healthy node looked far behind | The text | None | By reading |

The first version of that test failed with and without the fix: a later base had superseded the damaged write.

Salvage now also replays released records, where an error would end it before the current base. A temporary test salvaged
every WAL of 12 clusters after each of 40 rounds of power losses and partitions under load. It met no error, and no two of
227,791 salvaged batches differed at one offset.

The socket layer showed no lost wakeup, misdirected descriptor or blocking call. `TestResetConnectionsDisturbNoOther` was
written to find one, and passed 24 runs under the race detector on 1, 2 and 6 cores. Three race-detector builds of the
server also took 5,000 appends/s for 40 s through a kill and a restart, with and without TLS, with no race and no lost record.

Options that lost:

- *Recompress filtered batches instead of splitting the block.* Only gzip is read by every client, and its 32 KiB
  window does not bound what zstd had compressed.
- *Raise the catalog's next group ID after a recovery, and no more.* Every lower ID without a record counts as deleted,
  so that would have destroyed the forgotten topics. The skipped range is recorded, and their replicas stay.
- *Save the recovered replica before moving its store.* After a crash the group would have a leader without records,
  and the quarantined store would be deleted as no longer needed.

The first version of the test of an interrupted recovery passed without the fix, because the WAL still held its records.

## Assumptions checked

| Assumption | Against | Result |
|---|---|---|
| A new or renamed file needs a sync of its directory | fsync(2) | Done for small files, WAL files, segments, compaction output and a moved store. The data directory itself must exist already |
| An `O_DSYNC` write is durable with the metadata needed to read it | open(2) | Holds |
| Writes into allocated space cannot fail for lack of space | fallocate(2) | Holds as documented; copy-on-write file systems were not examined |
| A write may be short | write(2) | Ends as an error; the WAL repeats the whole payload, and a segment is sealed |
| A failed sync cannot be retried | The code | The WAL rewrites its payload; a store drops the range and memory supplies it again |
| Rename replaces a file atomically | rename(2), Go's `os.Rename` | Holds. Go refuses an existing directory as the target, which a repeated recovery now avoids |
| Block counts are in `f_bsize` | statvfs(3) | **Wrong**; see above |
| The directory's lock ends with the process | flock(2) | Holds |
| A 512-byte sector is written atomically | Not checked | Stated in docs/guarantees.md |
| `WithDecoderMaxMemory` bounds `DecodeAll` | klauspost/compress's source | Holds, also across frames |
| `kbin` refuses negative spans and counts above the remaining bytes | franz-go's source | Holds |
| No request waits for more than a semaphore's size | The budgets' minimums | Holds: 32 MiB for Produce, 8 MiB for others |
| The library has checked SCRAM's first message, so it has three commas and no channel binding | xdg-go/scram 1.4.1's source | Holds |
| `verifyProof` equals the library's last step, apart from the nonce's prefix | The same | Holds: it checks the header, signs the message as sent, compares in constant time and runs once |
| Produce never returns codes 45, 59, 89 or −1; code 6 and 19 mean unwritten; 46 only for a written range | Notes on the sources of five clients | Holds. An unexpected error becomes code 7, an unknown outcome |
| Fetch returns only codes that the Java consumer retries; only a confirmed leader says out of range; the first batch is whole | The same | Holds |
| `OffsetForLeaderEpoch` gives the next term's first offset, also for a trimmed term | The same | Holds |
| A term fits Kafka's 32-bit leader epoch | Arithmetic | It takes 32,768 recoveries of one group, or 17 years of elections at four a second. There is no check |
| A second process cannot take a live node's ID | `transport/peer.go`, `node/witness.go` | Refused while the first answers. If the first is down, an empty one replaces it as a new disk would |
| Every process may select Reno | tcp(7), Linux's `tcp_set_allowed_congestion_control` | **Wrong**: that is only the default; see above |
| A read shorter than its buffer has emptied an edge-triggered stream socket | epoll(7) | Holds. The code also reads on after urgent data or the end of input |
| Closing a descriptor removes it from an epoll set | epoll(7) | Only with its last duplicate. `AdoptSocket` closes the original |
| `statx` gives a birth time of 0 where there is none | statx(2) | Not promised: a field outside `stx_mask` may hold a dummy value. A value that changed would only make the directory count as a copy |
| `lz4.CompressBlock` accepts a buffer below its bound | Its documentation | Holds: it returns 0 or an error, and both are handled |
| A coroutine may be resumed from any goroutine | Go's `iter.Pull` | Holds unless a thread is locked, which nothing here does |
| `fallocate` from position 0 keeps the file's data, and the rest reads as zeros | fallocate(2) | Holds. No segment code reads a file's size, and a failed allocation is ignored |
| A segment's truncation may become durable before its last write | The code | Harmless: it cuts only behind that write, and the header announces the blocks later |
| `TCP_RTO_MIN_US` accepts 20 ms | The kernel patch that added it | Holds: the bounds are `TCP_TIMEOUT_MIN` and `TCP_RTO_MIN`, and a refusal is ignored |
| The peer's delayed acknowledgement arrives within that timeout | The patches to `tcp_delack_max` | Only if the peer has set the option too; see below |
| Clients accept leader epoch −1 for a partition without a leader | franz-go's `metadata.go`, the Java client's `Metadata` | Holds: franz-go keeps its epoch, and Java forgets it |
| Version 0.1.0 tolerates the new calls between nodes | `node/calls.go`, `TestRollingUpgradeFromTheRelease` | Holds: an unknown method is refused at once |
| Clients retry a topic with `LEADER_NOT_AVAILABLE` and no partitions | The sources of franz-go 1.22.5, sarama 1.62.0 and librdkafka 2.17; not Java's | franz-go keeps its partitions, and does not count it as an unknown topic. librdkafka keeps its cache. sarama forgets the partitions, and depends on `Metadata.Retry.Max` |
| A deferred pre-vote may outlive its frame's buffer | `raft/election.go` | Holds: only its scalar fields are read |
| `unavailable` from the admin API means that nothing changed, so the CLI may repeat the request | `admin`, `node/commands.go`, `node/recovery.go` | Holds, except for `group recover`: it may have filled gaps, or replaced a replica that then closed. A repeat plans again, and must match the confirmation |
| Shutdown answers every request and closes the files | `node/node.go`, `server/server.go` | Holds for appends, reads and lookups; a hung disk ends in an error after 20 s |

## Left open

- Recovery loses the producer sequences of a damaged WAL write itself, and reads nothing of a WAL without its manifest.
- Salvage cannot tell whose records a damaged write held. If the next election skipped a term, it turns the entries that
  were uncommitted at that write into a gap, although they may have been valid.
- While the metadata group is down during an upgrade, upgraded nodes give no Metadata for a topic whose leaders all run 0.1.0.
- Waiting confirmations of topics have no bound of their own, only the connection limit and their 2 s timeout. The loop visits
  each of them every 5 ms. That cost was not measured in a reconnect storm.
- A Metadata request holds up its connection's appends for up to 2 s if the metadata leader and all leaders of one requested
  topic seem alive but cannot be confirmed.
- The simulator checks that a confirmation of topics ends, but not its result. Only the tests of `node` do.
- One WAL write above half the latency target during a [probe](io-scheduler.md#a-saturated-host) grants the extra rate for up to 9 s.
  A source's probe also takes 0.9 s of the receiver's shortest timeout, so it can cause a needless change of source.
- No test fails without a restored copy's own wait for every voter, because the vote floor waits for them too.
- A peer on 0.1.0 or on Linux before 6.15 may delay its acknowledgements beyond the 20 ms timeout. The cost of the
  spurious retransmissions was not measured.
- A segment that ends early keeps under 512 KiB of preallocated zeros, which `pacelog_stored_bytes` does not count.
- During an upgrade, nodes of version 0.1.0 neither wait for a topic's deletion to be confirmed nor are waited for.
- Groups can still be added in an upgrade if the receiving node and the metadata leader both run 0.1.0, or have not heard
  the remaining old node since they started.
- A node that finds no metadata leader for 3 s trusts its own catalog, and one without a catalog knows no revocation. A
  revoked admin certificate can call `cluster init` on a starting node, and so learn the cluster's ID.
- With `producer.expiry` below about a day, an expired producer ID can exceed IDs issued later that day. Such a new producer
  may then start above sequence 0 if its first batch was refused on another connection or leader, and its client may report
  that batch as written. Dating IDs to the quarter of an hour would take 7 of their 48 random bits, and make a collision
  128 times as likely under the default settings too.
- The response to a Produce request of up to 20,000 partitions is encoded on the loop.
- A stall of the loop above 3 s now closes the node's peer connections, because the loop reads their keepalives.
- Two processes from the founder's directory that both run `cluster init`, and choose different founders because they reach
  different nodes, still found two clusters. The one without the other seeds is refused until its directory is emptied. [Since fixed](founding.md).

A second reader checked every replaced test expectation of version 0.2.0. The third reading checked those of 8ea4cb1, fdcaa27,
95ff62d, 26c0f23 and c27ccda, and found no check weakened. One replacement is weaker than it could be:

- The overload scenarios' capacity was measured again over 10 minutes on the new build only, and their rates were lowered with it.

The fourth reading checked every change to an existing test from 23c7a1b to 87cb032, and the simulator's remaining changes since 6d4ff92.
All are as strict as before, or stricter, except these:

| Change | What it no longer checks | Verdict |
|---|---|---|
| 08a7769, `TestProducersContinueAfterAbandoningABatch` | That librdkafka stores nothing twice | Necessary, and narrowed; see below |
| d9633a3, three transport tests | The default lengths of two windows and the flush timeout | Accepted: they test the mechanisms |
| d9633a3, the placement property | New cases in each run | Accepted: `-rapid.seed` still selects others |
| 4912219, retention by age | The age of a record that compaction may remove | Correct: no reader is promised that record |
| 1bf3789, retention by age | A batch's own date, if a later batch is dated earlier | Correct. The later date has its own lower bound whenever ages are checked |
| 1bf3789, damage | Damage in the segment that a damaged compaction output becomes | Correct: it is still one file |
| 106b031, `vote-with-restored-copy` | One of two redundant waits | Accepted: the mutation now removes the detection of a copy |

librdkafka's `rd_kafka_toppar_pid_change` restarts a partition's sequence at the head of its queue, whether or not those messages may have been
written. Kafka's `checkSequence` accepts sequence 0 in any new epoch, so it stores them again too; Kafka itself was not run. Without
transactions the client raises its epoch after a message timeout, a permanent refusal, or codes 45 and 59, which pacelog never returns.
The docs had named only the timeout, and wrongly said that `message.timeout.ms=0` prevents duplicates.

A repeat must now also have the same producer ID and partition, and come in order at the start of its epoch. A temporary test paused a
majority 10 times under three producers with timeouts of 1.5 to 3 s. It stored 69 repeats among 128,598 records, and all met that rule.

## Design

| Check | Result |
|---|---|
| Imports | One way, and linted |
| Dead code (`deadcode`, `unparam`, and a search for fields that are never read) | Removed three methods, two fields and three results that were unused or always nil, and three storage wrappers |
| Duplicates | The textual matches are imports, option tables and flag setup. By reading: range subtraction existed twice, "is a voter" and "is reachable" four times, and "was deleted" three times. Each now exists once |
| One job per file | `node/store.go` became `store.go`, `disk.go` and `backfill.go`; recovery has a file in `raft`, `replica` and `node` |
| Names | 25 accessor names got a verb, and `Look`, `judge`, `pump` and `governGroup` got technical names. `Now` and `Err` follow the standard library. Some methods are still a verb alone, such as `settle` and `refresh` |
| Comments | Two were untrue: the reason for `ids.MaxNode`, and the claim about decoy users |

After 0.1.0:

| Check | Result |
|---|---|
| Imports, dead code | Still one way. `deadcode -test` names one function, which the external client tests use |
| Duplicates | The encoding of a term's start and the halt on a fatal error each existed twice, and now once. The other new matches are imports, constants and flag setup |
| One job per file | Heartbeats left `node/peer.go`, and the boot history left `node/witness.go` |
| Names | 13 methods that were a verb alone got a noun, and the loop's two unrelated `leaveLoop` methods differ now. Some in `leadership` and `iosched` are still a verb alone |
| Comments and docs | Two comments were untrue: on Reno, and on what `maxLoopResponseBytes` bounds. docs/architecture.md lacked the WAL bypass, WAL compression and the marker |

After 6d4ff92:

| Check | Result |
|---|---|
| Imports, dead code | Still one way. `deadcode -test` names the same one function |
| Duplicates | All 17 new textual matches are imports or constants |
| One job per file | `leadership/quarantine.go` also held the history of full disks, which is now in `full_disk.go` |
| Names | No everyday word. 18 vague methods that were a verb alone, such as `settle`, `release` and `Salvage`, got a noun |
| Docs | Five statements were out of date: the cycle's length, a full disk's leaders, the end of a copy's marker, the simulator's check of retention by age, and producer state after WAL damage |

After 23c7a1b:

| Check | Result |
|---|---|
| Duplicates, dead code | No new textual match. No dead code by reading; `deadcode` was not run |
| One job per file, names | `node/catalog_check.go` now confirms topics, so its name is too narrow. Three `transport` timeouts are variables only for tests. Both were left |
| Docs | The scope of P4 lacked the producer's epoch. A test's comment claimed all documented sarama settings, but it lacked `Metadata.Retry.Max` |

## New-user trial

Commit 0238b62 in a fresh clone, as `nobody`, with empty module and build caches, on 2 cores of a loaded machine.

| Step | Result |
|---|---|
| `go run ./cmd/pacelog dev --demo` | Verified: 38,918 records acknowledged, none failed |
| `go test -short ./...` | Passed, in two calls: the first was stopped after 3 minutes, and the second ran the remaining packages |
| The README's commands on `pacelog dev` | As described |
| The deployment guide with TLS on loopback addresses | Init, 200 groups, a SCRAM producer, a refused consumer, a fourth node, a renewed certificate and a moved directory all worked |

A node that was started from the operator's shell exited, because the exported `PACELOG_TLS_DIR` overrode its config file.
The guide now says so, and explains the format of `trucks.csv` and a new node's `quarantined`. The Debian package and the
systemd unit need root, and were not tried.

## Fifth reading: the fault fixes after 0.2.0

By a model that wrote none of them. Read: producer eviction and its store, Kafka sequences, the diskless leader, the
durable majority, stale replicas, quarantine, recovery and its state merge, the scrubber, indirect routes, the log queue
and the gates of the cluster version. Not read: client memory, the link prober, append health, compaction's encoder,
the timestamp search and founding.

| Fault | Evidence | Fix |
|---|---|---|
| A batch that reuses a sequence is refused, for example during an election. The next one has the next sequence, is written, and is written again after the reuse | Reproduced: `b a b` | The connection remembers its refused batches. While one conflicts with the window, only a resend is accepted |
| A delayed copy of a later abandoned batch is written again | Reproduced | The producer keeps 5 abandoned batches; an equal one needs a resend |
| A producer file is ahead of a recovered log, so the retry of a lost append is a duplicate | Reproduced on a replica | A record is cut at the end of its generation. The table is evicted only if entries were skipped |
| A recovery takes producer files from a copy of another history | Read; only the plan is tested | Such a donor supplies no files |
| A node without a link to the metadata leader serves a recreated topic's old records | Reproduced: 6 s of virtual time, until the metadata leader moved; now under 0.5 s | A leaderless replica refuses while a metadata leader runs and the catalog is not fresh |
| HTTP 404 from an old catalog, also for a new topic or partition | Read | The metadata leader confirms the catalog first |
| A bad sector blocks readers until the sweep reaches it | Read | The store remembers the failed range, and the scrubber's rule is applied to it at once |
| Producers that sometimes send a batch out of order keep the cluster UNHEALTHY | The audit's `producer-limit` timed out on it | A gap is an outage only if a resend meets it; otherwise it is a warning |
| DeleteRecords checks the policy of the local catalog | Read | It uses the group's effective settings |

Options that were rejected by reasoning:

- Refusing every batch that follows a refusal on its connection costs a client's backoff whenever leadership returns.
- Requiring a resend for all sequences that abandoned batches took costs one refusal per batch, up to thousands.
- Taking a read's first I/O error for damage drops intact data; see [producer-store.md](producer-store.md).

`TestReusedSequenceIsWrittenOnceAndInOrder` sent a batch equal to an abandoned one, and now expects one more refusal.

Judged harmless, by reasoning: an ID issued later on the day of a deletion or recovery may skip sequences, but only
on a resend, and the stock clients resend their oldest batch first. No fault was found in the diskless leader: it never
counts itself for an entry that it has not saved, so after a crash it is a lagging follower.

What remains:

- A node that is cut off from every route to the metadata leader serves a deleted topic to local reads, which need no
  leader. Before finalization one broken link is enough, because indirect routes need version 3.
- A batch that the Kafka front end refused itself was not remembered, so the first fault remained for that refusal. The
  front end now refuses the later batches itself, until the client resends (`kafka/refused_sequences.go`).
- If a recovery loses all remembered appends of an evicted producer, its earlier appends are forgotten too.
- A segment whose header is unreadable is logged, but not replaced.
