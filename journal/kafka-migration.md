# Accepting what Kafka's tools send

MirrorMaker 2 and Kafka Streams failed at CreateTopics: the first asks for two replicas, and both send `segment.bytes`.
"No setting is ignored" was the wrong rule. A setting is now implemented if users can observe it, stored and marked if it
tunes Kafka's files, and refused if it would break a promise. The list is that of `LogConfig` in Kafka 4.4, and three of Kafka 3.

## Replica counts

An even count is rounded up. Raising 1 to 3 as well was rejected: it would triple the disk use of released commands
without being asked. The status warns instead.

## compression.type

| Option | Why not |
|---|---|
| Compress each batch again in the named codec, as Kafka does | Block compression still sees no plain records |
| Decompress when a block is written, and restore the client's bytes on reads | No encoder reproduces another's output, and digests cover the checksum |
| **Decompress on the connection's reader, before the proposal** | Chosen. Replication and consumers carry the plain bytes |

The fingerprint of a batch does not depend on its codec, so a retry matches in either form. That makes it safe to leave a batch
compressed, which is the answer to both limits: a consumer's fetch size, and an exhausted memory budget. Waiting for memory
could deadlock, because the request already holds some. The checksum is verified before decompression, or the new one would hide damage.

With 4,956 real JSON bus positions, sent one per batch by franz-go with zstd, a replica stored 557,056 bytes with `producer` and
192,512 with `zstd` (one run, columnar blocks).

## LogAppendTime

The front end sets the attribute, because it always has the topic's settings. The leader renews the time when it proposes the batch,
so that time spent waiting for admission does not reorder timestamps. Only the header changes, as in Kafka.

## Compaction lags

The minimum lag caps the compaction point. The bytes that it protects also count as retained, or the bound on the uncompacted log would refuse
appends that no compaction may make room for. That count takes whole files, so it errs toward admitting.

The maximum lag raises the committed compaction point. A pass is due after three eighths of the time between the two lags, and covers records
older than one eighth. Compacting to the log end would discard more history than the deadline needs; compacting only what is due
would start a pass at every check. The age comes from block headers: interpolating within a file is arbitrarily wrong after a burst.

The first plan was one pass just before the deadline. That erases a value from reads only: a file that straddles the point keeps
its replaced part, for good if no later record in it is ever replaced. Ending the pass at a file boundary does not help, because replicas' files differ.
The next pass now rewrites the rest of such a file, and the schedule leaves time for both.

## Errors that clients show

| Client | Finding | Answer |
|---|---|---|
| Java | Reported the refusal of transactions as a failed authorization | `UNSUPPORTED_VERSION`, whose message it prints |
| librdkafka | Retries other codes, and prints the message | Recognised by its software name; it keeps the authorization code |
| KafkaJS | Turns any error of FindCoordinator into "Failed to find group coordinator" | It gets a coordinator, and InitProducerId is refused |
| kafka-python | `describe_cluster` raised `KeyError` on a version 0 response | Version 1 |
