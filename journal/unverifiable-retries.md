# Retries that cannot be verified

## Problem

A retry is unverifiable if neither the producer's state nor the log shows whether its records were stored. Each cause had its own answer:
`INVALID_RECORD`, which makes an application discard stored records and Java renumber its other batches; `REQUEST_TIMED_OUT`, which franz-go repeats
for ever; success; or a second write. To choose among them, the code tracked skipped sequence ranges and searched values for embedded checksums.
Two tests demanded opposite answers from one state.

## Rule

Every cause wraps `ErrSequenceTooOld`. It writes nothing, is final, and leaves the outcome open. It also takes precedence over a refusal by the
topic's settings, which would call possibly stored records invalid. HTTP answers `sequence_too_old`. Kafka has no code that means this to every client:

| Code | Java 4.4.0 | librdkafka 2.16.2 | franz-go, sarama, kafka-python, KafkaJS |
|---|---|---|---|
| `REQUEST_TIMED_OUT` | Retries until its timeout, then renumbers | The same; for ever with the recommended `message.timeout.ms=0` | franz-go retries for ever |
| `UNKNOWN_SERVER_ERROR` | Renumbers: the next batch is stored twice | Renumbers what is unacknowledged after a drain | **Fails the batch** |
| `OUT_OF_ORDER_SEQUENCE_NUMBER` | Renumbers | Fatal only for the oldest batch in flight; otherwise renumbers | franz-go renumbers |
| `PRODUCER_FENCED` | **Fatal** | Renumbers | |
| `UNKNOWN_PRODUCER_ID` | Renumbers | **Fatal for any batch that it has retried**, with status "possibly persisted" | franz-go renumbers |

The bold answers are chosen, and `TestUnverifiableRetryFailsWithoutADuplicate` runs them on all six clients. With the second row's code, that test stored Java's next batch twice; librdkafka had resent
both batches together, and stored it once. The other cells come from the clients' sources.
Wrong guess: that the other clients would all continue after the failed batch. kafka-python takes the error as fatal. KafkaJS gives the sequence to its next record, which fails too
while that sequence is behind the last five batches, which KafkaJS does not reach by itself.

## Java gets behind its last five batches

Wrong guess: that no stock client does. While one batch awaits the response of a hung leader, Java sends later ones to the new leader, and retries the first after its request timeout.
If DeleteRecords or compaction had removed that batch meanwhile, as Streams does with its repartition topics, a default producer stopped with `PRODUCER_FENCED`; 0.4.0 had answered `REQUEST_TIMED_OUT`
until the client gave up. librdkafka, franz-go, sarama, kafka-python and aiokafka wait for the hung batch.

| Option | Verdict |
|---|---|
| Remember more batches | Java's distance is bounded only by its throughput |
| Skip the search for such clients | Gives up a comparison that still catches an application with its own batches |
| **Where the search finds nothing to compare, trust the count of consecutive sequences** | Chosen, for clients that never reuse a sequence, and only if no loss can lie between the log start and the batch. sarama left that list, because it does not need the exception |

The state bounds the batch's offset only from above. So a compacted topic with records from before cluster version 5, or with a given-up gap, keeps the final error.
A lower bound needs either the producer's first offset, which is a new field of every producer, or the time of the group's step to version 5 to compare with the day in the ID. Neither is stored, and neither was built.
Tests: `TestRemovedOldRetryIsAcknowledgedIfItsSequencesAreUnique`, `TestOldRetryIsVerifiedOnlyIfNoRecoveryCanHaveLostIt`.

## Producers that are rebuilt from a compacted log

A recovery without a WAL took Kafka producers from the stored batches alone. With seven real clients, the retry of a batch that compaction had removed was written again, and replaced its key's newer value.
Java also stored 500 records twice: compaction had split their batch, so the retry had other boundaries, got `OUT_OF_ORDER_SEQUENCE_NUMBER`, and was renumbered.

| Option | Verdict |
|---|---|
| Keep each producer's last batch as an empty one, as Kafka does | Does not cover retention, and changes the log that consumers read |
| Refuse the IDs that were issued before the recovery | IDs hold only their day, so new producers would be refused too |
| Save Kafka producers at every sync | Two more syncs for every group, for a state that the log usually has |
| **Save them in `named-producers` when a removal passes a remembered batch** | Chosen. A busy producer's last five batches are far from any removal, so it causes no write |

The removal does not wait for the file, because a full disk must be able to delete. Offsets that no file covers need `--forget-producers`, whose text now names this case.
Without the file, a retry with other boundaries than rebuilt batches is compared with the log instead of refused.
Tests: `TestRecoveryWithoutAWALRemembersARemovedBatch`, `TestRetryOfASplitBatchIsNoConflictAfterARecovery`, `TestMergeKeepsABatchThatCompactionHasSplit`.

## Who is which client

The table in `kafka/client_library.go` matches only what a client declares. The leader epoch in a batch, and the versions of ApiVersions, Fetch and Metadata, no longer identify anyone.

- The software name alone was not enough. franz-go up to 1.20 sends ApiVersions only on its first connection to a node, and reuses sequences; without its default client ID
  in the table, an equal event with a new timestamp would be dropped under default settings. Streams, MirrorMaker and aiokafka also declare themselves only in the client ID.
- Cost: such a franz-go with its own client ID has its timestamps ignored, as in Kafka. A client that the table does not know reads from leaders, because it may be KafkaJS.

## Losses without a record

Release 0.3.0 gave up a gap without an entry, and a state of version 4 does not show whether it was ever at version 3. Changing the rule for the step from 3 to 4 would miss
groups that have taken it, and make old WALs replay differently. So every append below a group's start of version 5 may be lost. Its named retry is acknowledged only while its batch
is in the log or below the log start. The earlier objection, that true retries are refused too, remains true, but concerns only a retry that outlasts a compaction and began before finalization.

A CRC-32C of version 3 now identifies a removed batch only for clients that never reuse a sequence. Any batch behind the last five is searched in the log, so no skipped range is needed;
a delayed copy of a skipped batch costs one scan.

## Dropped producers

State must be bounded, new producers must be admitted, and no retry may be written twice.

| Option | Verdict |
|---|---|
| Forget above 1 GiB, and let the producer continue | Writes an old retry again. Now `producers.forget` |
| Never drop | Unbounded: 54 bytes per producer and group, for ever |
| Refuse new producers when full | Finished producers block new ones |
| **Drop above 1 GiB, and refuse the IDs that were issued by then** | Chosen. IDs start with their day, and the drop time is already replicated, so no format changes |

The cost is that in a group with over 10 million producers, an old producer without state there must be recreated, even for its first batch. Its first attempt gets a retriable
error, because librdkafka answers `UNKNOWN_PRODUCER_ID` for a first attempt with a new epoch, and by its source would loop. Names have no age, so `named.producer.expiry` remains an opt-in to forgetting.

With `producer.expiry` under a day, a drop covered IDs that were issued later that day, and a new producer's second batch could overtake its first. `TestShortExpiryLetsNoNewProducerSkipItsFirstBatch`
reproduced that. A minimum for the setting would have refused stored values and working scripts. Instead, the setting still moves producers to disk, and a drop waits for 48 idle hours.

## Limits that were checked and kept

| Case | Why no server can do better |
|---|---|
| KafkaJS sends an equal event after giving up | It has the bytes of a retry |
| librdkafka or KafkaJS renumbers a stored batch | It has the bytes of a new, equal event |
| A client resends its second batch before its refused first | The leader sees the requests of a client that gave up the first, which is then refused and never acknowledged |
| A named retry from before a restore at version 3 | Its state equals that of a loss without a record |
| `acks=0` input behind a reset | It is never read. Without the reset, a client that never reads would not leave |
