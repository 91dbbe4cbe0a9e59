# Reused and lost Kafka sequences

## The problems

1. A retry was recognized by its sequence and record count. franz-go 1.20 gives the sequences of a cancelled batch to
   the next records, which were then acknowledged and never written. With another count they were refused forever.
2. A gap was always `NOT_ENOUGH_REPLICAS`. After a topic was deleted and created again, or `group recover` had lost
   acknowledged appends, the missing batch never came, and the producer hung.
3. `Replica.Append` returned true for proposed, duplicate and refused alike, so a refusal erased its own record on the
   connection, and a later batch of an expired producer overtook it.

## The fingerprint

| Option | Verdict |
|---|---|
| The batch's checksum | Covers the codec and the timestamps, which a client may change when it encodes a retry |
| Each replica hashes the records when it applies them | Decompression on the event loop, three times |
| A new entry kind with the hash before the batch | Copies every batch |
| A field of `raft.Entry`, filled during validation | Chosen: the records are decompressed there anyway |

It is CRC-32C over each record from its key on, cut to 40 bits so that it shares the existing 64-bit field with the
record count: no more memory per producer, and an old entry is one whose fingerprint is 0. Twelve bits depend on the
first record only; see below. Two different batches match with probability 2^-40, or 2^-28 if their first records are equal.

## What to answer

From the clients' source; only the last option was built.

| Option | Verdict |
|---|---|
| `OUT_OF_ORDER_SEQUENCE_NUMBER` or `UNKNOWN_PRODUCER_ID` | Fatal in librdkafka. franz-go renumbers every partition, so a batch elsewhere whose response was lost is written twice |
| A final error such as `INVALID_RECORD` | franz-go 1.20 reuses the same sequence again, forever |
| Accept the batch at once | A delayed copy of the abandoned batch would be written again, and a pipelined batch could overtake a refused one |
| Refuse once, and accept the resend | Chosen |

After a refusal, every client resends its oldest unacknowledged batch first. A sequence that goes back on one
connection therefore shows that no earlier batch is still to come, and that the client was alive after the refusal.

- A reused sequence is accepted on such a resend if the producer has appended nothing since the refusal.
- A retry with other batch boundaries must not be accepted, because its records are stored. It has the same first
  record and another count, or starts inside a stored batch. It gets `OUT_OF_ORDER_SEQUENCE_NUMBER`, as in Kafka. One reuse
  with another count in 4,096 is taken for that.
- A gap is skipped on such a resend only if a committed event can have removed the missing appends:

| Event | Where it is committed | Producers that it excuses |
|---|---|---|
| Recovery of the group | `State.LastRecovery` | Those whose last append precedes it, and unknown ones with an earlier ID |
| Deletion of a topic of that name | The catalog, for the last 64 names; an older time applies to all names | Unknown ones with an earlier ID |
| Recovery of the metadata group, which may forget a topic or partition | Its `State.LastRecovery` | The same, in groups created later |

An ID holds only the day of its issue, so "earlier" includes the day of the event. Seconds would take 17 of its 48
random bits: by calculation, 40,000 clients that connect to 60 nodes in one second would then share an ID once in a
thousand times. The resend rule alone already keeps a stock client's batches in order.

## What the tests showed

- Java, librdkafka, sarama and franz-go continue without a failure, duplicate or reordering after a reused sequence and
  after a recovery, while a proxy drops responses and another topic is in flight. The first three also do in a recreated
  topic; franz-go 1.22 refuses such a topic by itself.
- The simulator's first client that reused sequences failed in clusters that had not finalized their upgrade. Those
  store no fingerprints, so the fix begins with the finalization.

## What remains

- A cluster that is founded anew at the same addresses has no committed event, so old producers hang until they time out.
- A reuse forgets the abandoned batches. A second copy of a later one of them, delayed until its sequence is next
  again, would be written twice. The first abandoned batch precedes it on its connection and normally blocks it.

## An abandoned batch behind the window

A seed reported a batch as a duplicate that was never written. Its client had abandoned it, closed the connection and
written more than five batches from the same sequence on, while the old request waited in the admission queue. The server
remembers five fingerprints, so for older sequences it can say only that they were used. Nobody reads that answer, and a
client with at most five batches in flight never gets it on an open connection. The simulator's check now leaves out
abandoned batches. Answering with an error instead was rejected: clients would resend under a new epoch, and duplicate.

A client with more batches in flight can read that answer, so the leader now looks for the stored batch, backwards from the
oldest remembered offset, and compares the records. More fingerprints per producer would only move the limit. Once retention or
compaction has passed the batch, or 16 MiB were read, nothing is left to compare, and the answer stays "duplicate".
A first version gave that answer after a read error too; a failed search is now a retriable refusal.
Refusing at the search's deadline too was wrong: in seed 28808 of 7c7a330, true retries repeated their searches for six minutes.
Answering "duplicate" at the deadline (9af9bb6) ended that, but on a slow disk it acknowledged different records that were never written.

The deadline now refuses again, and the node keeps the offsets that its last 1,024 searches reached. A repeated request continues from there,
and its own records are compared: no answer is cached. A search that did not queue makes one read even after its deadline, so a timeout
of 1 ns still finishes. Continuing the search in the background was rejected, because it would hold the batch outside the requests' memory budget.
A search restarts in a new term, or once its producer's five remembered batches have moved on.
With this change applied to their commits, seed 28808 of 7c7a330 and seeds 45522, 51406 and 86666 of 1a560b3 pass.
