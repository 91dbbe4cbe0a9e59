# The consumer protocol, and offsets in transactions

**Problem.** With `group.protocol=consumer`, Java failed and librdkafka stalled silently. No exactly-once pipeline could commit its input offsets.
The alternatives below were rejected by reasoning, not built.

## Memory ahead of the log, one write at a time

The classic coordinator changes memory after a write commits. Here every heartbeat can change the state, and members depend on each other:
B gains what A released. With several writes in flight, A's could fail and B's commit, and the next coordinator would load two owners.
So a group has one write in flight, with all changes so far, and a response waits for the write that covers what it shows. A failed write's
changes join the next. The log then always holds a state that memory once had, and heartbeats share writes.

A member whose responses are lost could pass two epochs and be fenced. Its previous epoch is therefore the one in its request, not the one before the current.

Kafka has five record types for such a group. Here the epochs are a tagged field of the classic record, and each member is one record.
A migration replaces one key, and expiry, deletion and restore needed almost no change. The price: Kafka's formatter shows the group as empty.

A revoked partition is released only by a report that follows the revocation. An earlier report can lack a partition that the member is still taking over.

## Assignors

Balancing topic by topic is simpler, but moves too much: with loads 3, 6 and 0 on two topics, 4 partitions instead of 3. The uniform assignor takes
from the most loaded members first, and finds recipients in one heap per distinct subscription.
`BenchmarkAssignors` (5,000 members, 100 topics, 20,000 partitions; one run on a heavily loaded 2.8 GHz Xeon, so an indication only): uniform 25 ms, range 13 ms.
One assignment per join would hold the mutex for up to two minutes while 5,000 members start, so each is followed by a pause of nine times its duration.

### Racks

Locality is a second pass over either assignor's result: two members exchange partitions if that adds one with a replica in its member's rack. An exchange keeps the counts,
so neither assignor changed, and `range` exchanges an index of all co-partitioned topics at once. Partitions with the same racks and the same owner's rack are interchangeable,
so the search is over those classes. It is a local optimum: a gain that needs a cycle of three members without a gaining pair is missed. A minimum-cost matching would find it, and was not built.
With 12 racks, `BenchmarkAssignors` takes 39 ms instead of 13 (uniform) and 15 instead of 6 (range), in one run on a loaded AMD EPYC.
The racks are not part of the topics' hash, because every moved replica would then rebalance each consumer group of its topic.

## Versions with topic IDs

The front end turns each ID into a name, and the coordinator compares the ID again in the catalog from which it takes the log group. An unknown ID is refused only after
the catalog has been confirmed. Produce keeps the ID's bytes as the key of its refused sequences, so a batch that was refused for an ID unknown at that moment still precedes its successors.

A wrong guess: ApiVersions 5 first ignored a wrong node ID, for the proxy's sake. The proxy never sends a client to another node, so the check is now that of KIP-1242.
A program that sends a hand-built Produce through a negotiating client must now fill in the topic ID, as with Kafka 4.1; two tests did not.

## Offsets in transactions

The offsets log is an ordinary participant, so its markers arrive in the log. If writers registered their records and a reader applied markers,
a marker could overtake its record. The reader therefore applies both, and runs only while a transaction is open. A writer marks its offsets unstable from
the member check until the reader has passed them: the append can wait for the transaction coordinator while a rebalance hands the partition on.

Compaction purges markers, so a load reads committed records up to the stable end, and holds back only those beyond it. Between a plain and a
transactional commit the higher record offset wins, because compaction decides the same way.
