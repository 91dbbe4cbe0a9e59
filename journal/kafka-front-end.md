# Kafka front end

## Problem

A node takes up to 50,000 Produce requests a second, each with one 1 KB record, over hundreds to thousands of
connections, and may hold 40,000 mostly idle ones. Results arrive as callbacks on the node's single event loop,
which must not block or make system calls for clients. Responses must leave in request order.

All figures here come from a 32-core machine that other work kept at a load average of 40 to 260. Compare them
with each other only.

## Connections

| Option | Outcome |
|---|---|
| One request at a time, as Kafka does | Not built: 100 batches a second per connection at 10 ms per commit |
| A reader and a writer goroutine per connection | Not built: a second stack per idle connection, and the loop wakes one goroutine per response |
| Our own epoll loops, no goroutine per connection | Not built at first: TLS seemed to need a second code path. Coroutines removed that objection; see append-path.md |
| One reader per connection, and up to four shared writers that never block | Chosen. The reader is now such a coroutine |

The `socket` type sits beneath TLS, which is why the server takes a `tls.Config` and not a wrapped listener. That
one position gives four things: a read buffer is borrowed only while it holds data; all requests of one read go to
the node in one call; a write that the kernel does not take becomes a backlog with its own goroutine, so a stalled
client blocks no shared writer; and a TLS handshake holds a CPU slot only while it computes.

`BenchmarkProduce` with 4 cores and a scripted node; CPU includes the clients:

| Shape | CPU per request | Allocations |
|---|---|---|
| 200 connections, one request in flight each | 67 µs | 4 |
| The same with TLS | 78 µs | 6 |
| 4 connections, 50 pipelined | 7 µs | 4 |

In the first row system calls are 59% of the profile, the server's `write` alone 22% (on loopback it includes the
receiver's network processing), and parsing, validation and admission 5%. Pooling the four allocations could
therefore gain little, and was not done. An idle plaintext connection costs 6.5 KB, client included
(`BenchmarkIdleConnection`).

Wrong guess: one writer was expected to manage 100,000 responses a second, and 4 cores got one. It was close to
saturation at 57,000. There is now one per two cores, up to four; that change was not measured by itself.

The `read` that returns EAGAIN before each wait remained at first. Skipping it after a short read would miss a FIN that
arrives together with the data, because Go's poller is edge-triggered.

## Codecs

kmsg encodes and decodes everything except Produce and the responses of Fetch and Metadata. For those it would copy
the records twice or allocate per partition. Fetch passes the node's chunks of 16 KiB or more to `writev` in place.
The tests decode every version with kmsg and require that encoding it again gives the same bytes.

A Metadata response for 2,000 partitions takes 1.4 µs from the cache and 1.3 ms after a topology change
(`BenchmarkMetadata`).

## Memory

Small batches, large batches, other large requests and Fetch responses have separate budgets. With one budget, a
few clients that announce 32 MiB and stall would stop all appends. A Fetch reserves before it reads; reserving the
client's limit (50 MB by default) would let five long polls take everything, so a connection's allowance is four
times its last response, from 256 KiB to 16 MiB. [client-memory.md](client-memory.md) replaced this design.

## acks=0

Retrying a refused batch in the front end would reorder it behind later ones, and allowing one batch per group in
flight would limit throughput to one per commit. The node therefore keeps such appends queued in order
(`WaitForAdmission`), and the byte bounds turn that into TCP backpressure. After a drop the connection is only
half-closed, and read for five more seconds, so that what the client had already sent is written or counted.

## Metadata during an election

After a kill, franz-go with default settings paused for 5 s although the election took a fraction of a second. It
refreshes at most every 5 s, and its first refresh came before the new leader was known. For one second after a
node fails, Metadata now waits for the elections, except on connections that produce, whose appends would wait
behind it. Six kills each, both versions running side by side (`BenchmarkFailover/SIGKILL`):

| | franz-go's pause in ms |
|---|---|
| Answer at once | 369, 5068, 5070, 5074, 5202, 5214 |
| Wait for the election | 94, 127, 249, 5050, 5159, 5571 |

The remaining cases were refreshes that arrived before the answering node had noticed the failure: franz-go's log shows
an "opportunistic load" 26 to 89 ms after the kill, and then 5 s of refused dials. Metadata now first waits, for at most
500 ms, until every live peer has answered a new read round or counts as down. Requests share one round per 5 ms, and
that interval is what a response pays. Three alternating runs on a loaded machine, each with 6 clusters of 3 nodes and 4
default franz-go producers of `test/clientcheck` per cluster, whose leaders were on the killed node:

| | Producers that paused for 5 s, of 24 | Longest pause, ms |
|---|---|---|
| Wait for the election only | 8, 8, 7 | 5316, 5329, 5048 |
| Confirm the peers first | 0, 0, 0 | 365, 356, 363 |

A first attempt to reproduce it, with one partition and no consumer, had no long pause in 120 cases. librdkafka's pauses
of up to 2 s after a kill were not measured again.

A paused or powerless leader is different, and no server can help. The client's requests are open on a connection that
only the silent machine can answer or reset. The other nodes know the new leader within a second, but the protocol gives
them no way to speak first, and an idempotent producer's later batches cannot pass its unanswered ones. A watchdog that
resets a stopped process's sockets would improve the SIGSTOP test and not the power loss that it stands for; it was not built.

## Reconnect storm

TLS handshakes may use a quarter of the cores, and Metadata for connections that have not produced is paced at
25 MiB/s. In `BenchmarkReconnectStorm` (667 logins against a node with 4 cores), the storm took 2.2 s, as the
pacing predicts, and the p99 of live appends rose from 7 to 13 ms to 75, 84 and 149 ms. That misses the goal of
50 ms, but the load average was 125 and the storm's clients share a process with the measured producer, so the
server's part is unknown. Neither limit was measured by itself. On 8 quiet cores, with the clients in
another process (`BenchmarkReconnect`), the p99 was 49, 31 and 45 ms; see [authentication.md](authentication.md).

## What real clients showed

- librdkafka 2.0.2, in Debian's kcat, could not log in with SCRAM. It repeats its nonce in the final message, which
  Kafka accepts and the SCRAM library does not. The proof covers the message as sent, so it cannot be rewritten;
  `auth` verifies the last step itself.
- Answering a sequence gap with a retriable error is safe only if a client that gives up on a batch raises its epoch
  or reuses the sequences. Java, librdkafka, franz-go and sarama all continue after a refused batch, and Java and
  librdkafka also after a delivery timeout (`TestProducersContinueAfterAbandoningABatch`).
- The comparison with Kafka 4.4 corrected two answers here: an invalid topic name in Metadata, and
  OffsetForLeaderEpoch for a future epoch.

## Metadata for a reconnecting fleet

At a fixed 25 MiB/s with a cutoff of 10 s, 1,759 of 5,000 new clients failed to get Metadata for 2,000 partitions. A window
of 512 KiB in the host's transmit queues replaces the rate, so the link sets the pace. On loopback none failed, and the
slowest took 1.4 s (one run each). A limited link, and the latency of running producers meanwhile, were not measured.

A request for known topics now asks their groups, and the metadata leader only after 100 ms or while a catalog change
is unapplied. A request for all topics or an unknown one still asks it. The liveness round stays, because without it
franz-go can be given a dead leader and pause for 5 s; it is now limited to 2,000 messages a second at any cluster size.
The encoded partitions are still discarded at each change of the topology.
