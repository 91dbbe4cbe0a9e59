# One transaction over many partitions stalled other topics

**Found by** [the limits benchmark](../limits-benchmark.md), which a model had written that had not written the product.

**How it showed.** One producer wrote to 16,384 partitions in each transaction, which is the limit. The p99 of another topic was 0.3 to 4.4 s, and all nodes reported overload.

**Cause.** A leader asks the coordinator before a producer's first append to a partition, and then proposes an entry that opens the transaction. Neither needs admission, so one Produce request started 5,461 of them at once on each node.

**Fix.** A node has at most 128 such calls of one producer in flight (`node/transactions/join_window.go`). The window is per producer, so an unavailable coordinator delays no other's transactions.

| Two alternating runs each, at 512 MiB, on 8 CPUs of a host with a load of 60 to 130 | p99, ms | p99 while a node restarts, ms |
|---|---|---|
| Before | 729, 340 | 1,865, 500 |
| [Suspended visits](bug-visit-of-many-replicas-blocks-loop.md) | 299, 872 | 366, 805 |
| Those and the window | 54, 135 | 109, 408 |

**Cost.** A producer's first appends take one round trip to the coordinator per 128 partitions that a node leads, or one commit there if the appends add the partitions: 43 at the limit on three nodes.

**Test.** `TestJoinsOfAWideTransactionAreBounded`.
