# Fetch sessions

**Problem.** Every fetch listed all of a consumer's partitions twice: 70 bytes for each, however idle.

**Design.** A session belongs to its connection, where Kafka has a shared cache. That needs no lock, eviction or check of the owner, and a closed connection
frees its memory. A client that reconnects sends one full fetch. Sessions have their own memory budget, because they outlive requests, and would starve
those that wait for a shared one. Without room, the fetch is served without a session. So are fetches below version 13, whose topic names have no fixed size, and those with fewer than 32 partitions.
A response always lists its first partition, because failure notices and leader hints travel in one.

**Gain.** `go test ./internal/kafka -run '^$' -bench IdleFetch -count 3`: 1,000 idle partitions, a fake node, a loaded shared machine, and the client's encoding
included. The times are a diagnosis, not a benchmark.

| | Bytes on the wire | Time per fetch, ms |
|---|---|---|
| Full | 70,075 | 1.80, 1.22, 1.06 |
| Session | 92 | 0.40, 0.39, 0.37 |

## Watches

Each fetch still planned every partition of its session, and the node confirmed each and registered the read with it. Now a partition without records for 250 ms is left out of the
reads. The node keeps a watch on it, and reports its next offset or the loss of its leadership, which ends the current wait and costs a second read.

| Option | Verdict |
|---|---|
| A log of all changed groups, which each session filters | It costs each session the node's whole append rate |
| Confirm nothing, but read all partitions before a response without records | Built first (50a1123a), and wrong. An omitted partition claims an unchanged high watermark, also beside records of another. A leader that had been paused and replaced made that claim in 4 of 14 pauses |
| **Confirm the watched groups by their voters' epochs** | Chosen. It was first rejected because it seemed to need an answer from every peer. Groups with the same voters and epochs share one majority, so one of them waits for all. An election on those nodes costs one read of all partitions |

Three nodes of two cores, 6,000 partitions, one franz-go consumer, and 280 appends/s, of which nine tenths go to 30 partitions. Two alternating runs on reserved cores of a shared machine; every record arrived.
These runs precede the confirmation.

| | CPU per node, % of a core | Delivery p50, ms | p99, ms |
|---|---|---|---|
| Without watches | 84–87, 80–83 | 13.6, 12.7 | 33.2, 30.7 |
| With | 20–22, 16 | 1.3, 1.0 | 4.0, 3.5 |

With the confirmation, four runs on a heavily loaded machine without reserved cores took 19 to 27% per node. In two of them one node took 62 and 92%, which is unexplained: in the other two, which logged
failed confirmations, there was none. Repeat this on idle cores.

**Missed.** All partitions are read every 5 s, for their log starts. A consumer that names its rack has no watches, because each partition may be sent to a follower.
