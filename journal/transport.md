# Peer transport

## Problem

At the fleet's rate most frames hold one append, so the cost per frame, in system calls and goroutine wakeups, is the cost per append. The transport also decides how soon a dead leader is noticed.

## Writing

`BenchmarkRoundTrip` echoes one 1 KiB frame at a time between two nodes in one process, on loopback, with `-cpu 4`, on a shared 32-vCPU machine. Three runs; figures are per round trip, which is two frames.

| Option | Latency, µs | CPU, µs |
|---|---|---|
| `Send` queues the frame and wakes a writer goroutine | 97, 97, 101 | 146, 147, 150 |
| **`Send` writes to the socket itself, without blocking** | 27, 27, 27 | 29, 30, 30 |

Both ends share one Go scheduler here, so the second row parks no thread at all, and separate processes gain less. Both paths stay: the writer goroutine takes frames above 64 KiB, whatever the socket does not accept, and wrapped connections. TLS was one of those until the loop took over the sockets (append-path.md). The inline write puts a system call on the loop, so callers send once per peer and lane per batch of tasks; under load the batches grow and the calls per append fall.

## Reading

A reader posts all frames of one read as one task, and runs that task itself if the loop is idle. It stops reading when 1 MiB is posted and not yet run, or 4 MiB on the bulk lane.

Go reads once more, and gets `EAGAIN`, before it parks. Skipping that call on Go's poller would miss a FIN that arrives together with the last data, and fast failover depends on seeing it. The loop's own poller asks for `EPOLLRDHUP`, and so can skip it.

## Simultaneous dials

| Option | Outcome (by reasoning) |
|---|---|
| One connection per direction | No duplicates, but twice the sockets, and TCP acknowledgements cannot ride on replies. |
| Only the lower ID dials | A node that is not yet known to its peer, or that has moved, cannot connect. |
| The newest connection wins | Frames queued for a lazily dialed lane are lost on the connection that loses. |
| **The lower ID decides within the handshake** | Half a round trip more. No frame is sent on the losing connection. |

## Failure detection

- A closed Control connection is redialed at once, and `ECONNREFUSED` is reported as a dead process. Retries start at 4 ms, because a killed process may close its listener after its connections.
- Control has keepalives of its own and a 3 s read deadline. `TCP_USER_TIMEOUT` alone misses a half-open connection that has nothing to send, so it only covers the data lanes.
- Data lanes close with Control, since they would otherwise stay half-open until their next write. For that reason `Close` ends the data lanes first, and waits until the peer has read them: a leadership transfer sent just before a shutdown must not be lost to the close of Control.
- The keepalive carries the cluster ID. Two nodes that connect before either has joined a cluster are separated if they later join different ones.

Bulk used `TCP_NOTSENT_LOWAT` of 128 KiB and not a small `SO_SNDBUF`, which would also cap throughput on a long link. On a busy node [it capped throughput too](fleet-catch-up-waits.md), and was removed.

## Retransmission timeouts

With two consumers replaying on 12 nodes, one window had a p99 of 120 ms. Single pairs of nodes had round trips of 185 to 200 ms while all others stayed below
22 ms. The first guess was that replay overflowed the link's queue, but the senders' queues had dropped nothing in a repeat, which counted one TCP
timeout and had one such stall. Linux waits at least 200 ms for it, and while a rack is down no third replica hides that.

The Live and Control lanes now set `TCP_RTO_MIN_US` to 20 ms. Replay causes timeouts too rarely to compare (maxima of 63 and 257 ms without, 88 and 162 with; client
connections keep 200 ms). So two of three nodes ran at 5,000 appends/s while nftables dropped 1% of their peer packets, in turn, three times:

| Least timeout | Worst p99, ms | Maximum, ms |
|---|---|---|
| 200 ms | 344, 203, 207 | 418, 217, 228 |
| 20 ms | 24, 22, 20 | 38, 34, 38 |

Its cost on a network whose jitter passes 20 ms, in needless retransmissions, was not measured.
