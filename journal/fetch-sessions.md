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

**Missed.** The goal was a cost in proportion to the active partitions. Each fetch still plans every partition of its session, and the node still confirms and watches each.
Removing that needs a read that stays registered in the node between fetches, and reports the groups that changed.
