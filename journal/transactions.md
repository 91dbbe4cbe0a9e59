# Transactions

## The problem

Every exactly-once pipeline failed at its first request. Kafka's design does not carry over as it is:

- A leader may have gaps, so it cannot rebuild open transactions by scanning its log.
- History moves as whole blocks through catch-up, compaction, backups and recoveries. An index file beside each segment would need a rule in all four.
- Kafka's protocol has known races. Jepsen's report on Bufstream shows a delayed EndTxn ending the next transaction, and KIP-890 describes
  a delayed Produce that leaves one open for ever.

## The coordinator

| Option | Verdict |
|---|---|
| Goroutines and a mutex in the Kafka front end, like the coordinator of consumer groups | It shares code with that one, but the simulator does not run the front ends |
| **A component on the node's loop** | Chosen. The simulator runs it, and its calls share frames with replication |

Its memory is ahead of its log. A request changes the state at once, all changes of one batch of tasks share a write, and the answer waits for that commit.
A failed write is repeated from memory, so only a new term loads the log.

Kafka's five steps are: list the partition, write the records, store the outcome, write the markers, store the completion. A request for the next transaction
is refused until the last has ended, and is repeated after a backoff. Here the completion is part of the next record, the markers run beside the next transaction's first commit,
and a request waits instead of being refused. That leaves three sequential commits.

The prediction was therefore 3.0 times the latency of an append. In virtual time, on 3 nodes with slow disks, it is 3.7 (version 1) and 3.8 (version 2):
all groups of a node share one WAL, so the marker's write delays the coordinator's.

Not built, because the goal was met and each weakens the rule that a group opens only what its coordinator has stored:

| Idea | Expected gain | Cost |
|---|---|---|
| Keep a transaction's partitions only in memory | One commit | A coordinator's failure would abort transactions. Flink commits one long after its flush, and would lose records |
| Let the outcome's record also list the same partitions for the next transaction | One commit, and half of the coordinator's records | A new coordinator cannot tell an idle producer from one whose timeout runs |
| Write the first batch beside the coordinator's commit, and acknowledge after both | One commit, in version 2 | A failed commit leaves records that only the periodic check aborts |

## Late messages

In protocol version 1, consecutive transactions have the same epoch. The coordinator therefore numbers them, and a group logs that serial number when it opens one.

| Late message | Rule | Planted bug |
|---|---|---|
| Marker | It ends only its own serial number | `end-next-transaction-with-delayed-marker` |
| The coordinator's consent to open | A leader remembers the markers that pass while it waits | `open-transaction-after-its-marker` |
| Consent of a deposed coordinator | Each answer follows a commit or a confirmation of the term | `answer-without-confirming-coordinator` |
| EndTxn, version 2 | Each transaction has its own epoch | `reuse-epoch-in-version-2` |
| EndTxn, version 1 | A client repeats a request only on a new connection, so one from an older connection is dropped | `end-next-transaction-with-delayed-request` |

The last rule goes beyond Kafka. Without it, the first seed with transactions failed.

Markers change no producer's state. A producer without an open transaction must ask its coordinator, which fences it, and that check precedes every rule for retries.
Eviction and the producer files therefore needed no change.

Random seeds caught 8 of the first 9 planted bugs that were tried on them, but not markers that are sent before their outcome has committed.
The narrow races have directed tests, and all 16 are caught. Neither those nor 1,900 seeds, about 500 of them with transactions, found a bug in the shipped code; rereading found the three under
[restores and recoveries](#restores-and-recoveries).

## The index of aborted transactions

| Option | Verdict |
|---|---|
| All of it in the checkpoint | Unbounded: a million aborts add megabytes to every base |
| Files, like evicted producers | Those are looked up by key, not by range. A second kind of file needs its own transfer, backup and repair |
| None: scan ahead to each marker | A marker can be an hour of appends away, or in a gap |
| **Pages inside later markers** | Chosen. A page follows the records that it describes, so whatever moves or deletes those does the right thing for it |

At 256 entries, a level moves to a page, and one entry of the next level stands for it. With a million aborts the state stays below 768 entries.
A tailing reader needs no page. A replay reads one for each level, without a cache.

The node removes aborted batches itself, instead of sending Kafka's list. With the list, a client depends on the abort marker to stop skipping,
so the index and compaction would have to agree on when a marker may go. HTTP needs the filter anyway, and aborted bytes do not cross the network.
Skipping 400 MB of aborted records took librdkafka's consumer 1 to 3 s.

An entry is dropped at the purge point, not at the compaction point: only then has every member removed the records.

## Restores and recoveries

- An incremental backup keeps old chunks, whose aborted records the source may since have removed and dropped from its index. Such a group is copied again.
- A topic restored into its own cluster asked the living coordinator, which would have committed the half of a transaction that the backup held. A restore now erases the transactional IDs.
- A recovery can hold batches whose entries it never applied. It rebuilds the transactions from them, for which each marker names its first offset.
  The same field replaces a page that the recovery has given up.

At first, a backup only named the IDs that it might split. It now makes [a consistent cut](bugs/bug-backup-splits-transaction.md).

## Checking real processes

`TestTransactionsAreAtomicAndFencedDuringFaults` shares no code with the simulator's model. A run has about 1,000 transactions and 170 delayed requests.
It found no violation. With one planted bug each, it reported:

| Planted bug | Violations | First one |
|---|---|---|
| `end-next-transaction-with-delayed-request` | 29 | Aborted read |
| `checkpoint-without-aborted-transactions` | 813 | Aborted read |
| `replace-keys-with-aborted-records` | 139 | Wrong latest value |
| An abort marker commits the consumer offsets | 157 | Lost copy |

The checker missed the last one twice. franz-go sends offsets only before a commit, so the copiers now send them and restart; and they ran too few transactions until their polls were limited.

Three runs stalled beside a paused node, while the producers of other coordinators continued. franz-go 1.22.5 kept repeating EndTxn after each read timeout,
apparently to the paused coordinator. A shorter retry timeout did not help, so the writers close a client whose transaction takes longer than its timeout.

A directed test found that a producer of version 1 could not continue after a timeout, unless a Produce had failed first. Its abort succeeded, but that response has no epoch,
so its next transaction got the fatal `PRODUCER_FENCED`. Refusing the abort, as Kafka does, would also stop the clients that abort after a failed Produce and then take a new epoch.
The abort now restores the old epoch, which was fenced only so that the rest of the transaction could not commit. An InitProducerId that returns the new epoch stores that fact, so a delayed abort cannot revoke it.

## Full disks

The coordinator's records were ordinary appends, so with full disks no transaction could end, not even by its timeout. Compaction stops at an open transaction,
so a compacted topic could not free the disks either (`TestTransactionsEndOnFullDisks`). The records now use the disk's reserve, as markers do.
Exempting only the writes that contain an outcome would not bound them: a write takes all changed entries, so new transactions would start with each, and end later.
The requests are therefore refused instead, before they change an entry, unless they end a transaction.

## Beside Kafka

`bench/transactions/run.sh` on an otherwise idle 32-core AMD EPYC with one virtual disk: 3 nodes of 3 cores, Java 4.4.0 producers on 7 cores in closed loops, one record of 100 bytes
for each transaction, 12 partitions, 24 s of warm-up and 6 s for each figure. Kafka 4.4.0 had `min.insync.replicas=2`. Each run read every record back once. The cells list three runs.
The runs without fsync shared the machine with another benchmark on 16 other cores.

| System | 1 producer, per second | Commit p99, ms | 200 producers, per second | Commit p99, ms | Whole transaction p99, ms |
|---|---|---|---|---|---|
| pacelog | 437, 402, 372 | 1.2, 1.3, 1.8 | 15,082, 14,891, 10,926 | 10.0, 9.8, 14.8 | 24, 25, 34 |
| Kafka without fsync, backoffs of 20 ms | 22, 22, 21 | 6.1, 1.9, 6.5 | 2,621, 3,147, 2,024 | 11.0, 9.3, 19.5 | 292, 208, 273 |
| Kafka without fsync, backoffs of 1 ms | 146, 144, 144 | 3.0, 2.9, 4.0 | 2,139, 2,100, 2,265 | 16.4, 16.0, 12.5 | 322, 450, 286 |
| Kafka with fsync, backoffs of 1 ms | 42, 41, 48 | 11.7, 9.9, 8.9 | 412, 435, 443 | 58.4, 54.2, 45.6 | 1,125, 1,009, 1,267 |

The goal was twice Kafka's rate with fsync, and no less than its rate without. The worst run has 7.7 and 25 times the former's best, and 2.5 and 3.5 times the latter's.

Kafka answers `CONCURRENT_TRANSACTIONS` until the previous markers are written, and its broker retries after 20 ms by default. That backoff is most of a lone producer's 46 ms,
so it was also run with 1 ms. Its JVMs may still have been compiling after 24 s on 3 cores. With franz-go, many of 200 producers stalled on Kafka for 5 s, so that comparison was discarded.

A lone transaction takes 2.2 to 2.5 ms, of which the commit request is 0.7 to 0.9: the three commits in sequence are the limit.

The final code (`3e71c97a`) ran alternately with Kafka, with the same durations, on 16 reserved cores while other jobs used the other cores and the disk. The cores were not consecutive,
so a copy of the script chose them from a list. Steal is the share of their time that the host withheld. Each run read every record back once.

| System | Steal, % | 1 producer, per second | Commit p99, ms | 200 producers, per second | Commit p99, ms | Whole transaction p99, ms |
|---|---|---|---|---|---|---|
| pacelog | 1, 5, 1 | 341, 289, 298 | 1.8, 2.4, 2.4 | 16,343, 14,333, 15,339 | 9.2, 10.4, 9.5 | 22, 23, 24 |
| Kafka without fsync, backoffs of 1 ms | 2, 2, 1 | 101, 118, 159 | 4.1, 3.7, 1.9 | 1,821, 1,914, 2,516 | 20.7, 20.3, 12.8 | 320, 352, 259 |

The worst run has 1.8 and 5.7 times Kafka's best. The lone producer is slower than in the first table, so the commit of that table (`a7e00f5f`) ran alternately with the final code,
with 8 s of warm-up and 4 s for each figure. It shows no regression. It proves no gain either, because the older code's runs had more steal.

| Commit | Steal, % | 1 producer, per second | Commit p99, ms | 200 producers, per second | Commit p99, ms |
|---|---|---|---|---|---|
| `a7e00f5f` | 5, 5, 2 | 191, 150, 251 | 4.7, 6.2, 2.8 | 8,736, 12,380, 10,333 | 19.3, 14.3, 15.0 |
| `3e71c97a` | 2, 2, 1 | 414, 352, 367 | 1.8, 1.7, 1.8 | 10,790, 13,178, 10,165 | 15.0, 11.1, 18.1 |

A plain append gains only tests of one attribute bit. The commit that added transactions (4e45e3c6) and its parent ran alternately under `pacelog bench --rate 40000` with 30 groups,
on 3 nodes of 2 reserved cores with their data in memory. The nodes took 76.2, 76.3 and 74.7 µs of CPU for each append before, and 77.7, 75.2 and 72.0 after. The p50 was 2.4 to 2.5 ms before, and 2.3 to 2.6 after.

Flink 2.2.1 with its Kafka connector 5.0.0 wrote each of 10,000 records once across three task failures, with both of its strategies for naming transactions.
It was run by hand, again after Produce 13. It has no test in the repository, because its 47 jars would have to be installed for each CI run.
