# A leader that is short of processor time, and producers that time out

In a run on 12 servers, one had 48% of CPU steal and fell from 14,000 to under 500 appends/s, at times to none. Its loop ran 5 batches a second, its
connections rose from 4,600 to 10,700, and it answered 2,000 to 3,000 duplicates a second. It kept its 173 groups for their whole minute.

## Reproduction

Three processes with `GOMAXPROCS=4` and 480 groups are restarted, so that no leader may move. `pacelog bench --rate 30000 --keys 12000 --append-timeout 60s` runs for 35 or 40 s.
After 8 s, node 1 is confined to one core beside 4 to 9 busy loops. It is offered about 10,300 records/s by 4,000 producers, whose requests time out after 2 s and which ignore throttle times.
With 4 busy loops it got 0.42 cores, and showed the same signs: 2 to 8 batches a second, duplicates, 14,000 connections, and finally 16 records/s.

## Where the time went

The profile had no hot spot: 27% in the connections' readers, 19% in the loop, 11% in writing responses and 10% in the flush. Timers in the loop showed the cause.
A batch took 130 to 180 ms, a third each for readers, tasks and the flush, and a commit takes several. There were three feedback loops:

| Feedback | Change |
|---|---|
| A poll took the first 512 ready sockets. Behind 4,000 clients, a peer's acknowledgements could wait for eight batches. Late commits caused retries, and so more ready sockets | A poll takes all events. Peers are read at once, and the others from a queue, for a bounded time per batch (`loop/ready_readers.go`) |
| The admission window allows at most 200 ms for the host's delays. With commits of 400 to 700 ms, the window and the drain rate lowered each other. The loop read 5,400 requests/s and refused 3,300 | The bound grows by twice the wait in that queue, which then limits the rate already |
| A producer that timed out reconnected. The new connection's reader had its own goroutine, so retries overtook all established connections, and their answers were late too | While that wait exceeds 250 ms, accepted connections wait unread, and 50 a second start, newest first (`kafka/start_queue.go`) |

**Wrong guess:** the flush backlog, which was at 100% on the server and cuts admission to 256 KiB/s. The reproduction collapsed with a backlog under 20%, so it is not necessary.
Whether it still holds such a server down was not measured.

## Each change by itself

Records/s that node 1 committed in the last 15 or 20 s, one figure per run. The builds of a column ran side by side on reserved cores of a shared host, and rotated over them.

| Build | 5 busy loops | 6 | 8 | 8, second series |
|---|---|---|---|---|
| 6d8cd71e | 10,160; 1,460; 885 | | | 329; 102; once no answer to `/metrics` |
| Peers first | 1,559; 9,605; 9,947 | 2,424; 979 | 1,010 | |
| And the window | | 9,903; 10,183 | 2,324 | 414; 229; 2,374 |
| Peers first and the start queue | | | | 3,982; 3,584; 6,222 |
| **All three** | | 9,779; 10,073 | 6,878 | 10,214; 4,276; 6,858 |
| The window, and 128 readers per batch instead of 512 | | 566; 576 | 239 | |
| All three, and 128 readers | | 7,561; 5,304 | 4,907 | |

The first two changes only move the cliff. With the third, goodput no longer decays, although it dips to as little as 1,000 records/s when the first timeouts come.
All builds but the first also have the stepdown below, which had moved at most 7 groups by the last sample of any run.

Two other designs of the start queue were rejected:

- Waiting in the connection's reader, after its preamble, gained nothing in one run with 9 busy loops. Accepting, reading and closing connections, most of them abandoned, took about half of the 0.26 cores.
- Not accepting at all would cost least, but delays the proxy's health probes, and the proxy then closes every connection. It was not built. The queue peeks for probes instead.

## A group that gets no append leaves

The forced stepdown needs an entry that does not commit, and a leader that admits nothing has none. Only the voluntary fallback applied, which moved the groups at the end of their minute.

It now ignores the minute if the node is overloaded, the group has had failing appends and no new one for 2 s, and the other nodes have a majority that is five times as fast.
The successor must have been better for 5 s and refuse no appends itself, as before. Groups leave only until the rest are served.
In virtual time, with a disk that takes 800 ms per write, 15 of 16 flooded groups left within 15 s. With that disk on all nodes, none did.

### It made groups flap

The audit then moved a slow disk to the next node every 12 s under a flood, and a group changed its leader every 10 s ([audit.md](audit.md)). Each change was justified by itself.

The table compares three rules in virtual time: three nodes, 24 groups, 30 kB per group every 500 ms for 50 s, with a pause of 2 s after each 10 s. A cell has the share of appends without an
acknowledgement after 2 s, with writes of 600 and of 800 ms, and then the most changes of one group, including the election after a restart or kill. Each is one run.

| Slow disk | Always waive the minute (317143a8) | Never (317143a8 reverted) | **Only after a stopped node or an operator** |
|---|---|---|---|
| On the next node every 12 s | 45, 51%; 3 | 47, 51%; 1 | 47, 51%; 1 |
| The same after a restart of all nodes | 53, 50%; 4 | 39, 43%; 1 | 50, 42%; 2 |
| On one node, after a restart of all | 10, 5%; 2 | 31, 32%; 2 | 10, 5%; 2 |
| On one node, after another was killed | 6, 11%; 2 | 15, 16%; 2 | 6, 11%; 2 |

The waiver gains where a lasting fault meets an election that did not judge the winner, as on the 12 servers. Against a moving fault it gains nothing in this table.
The next build applied it only if the previous change was `no leader at startup`, `leader unreachable`, `shutdown` or `operator`. Two changes for slowness are again a minute apart.

With processes, the flapping did gain something, which virtual time had hidden. The audit's `moving-slow-disk` ran three times for 70 s, with both builds side by side on 12 cores of a shared host:

| Of about 104,000 flood appends | Failed | Above 50 ms | Violations of the one-minute rule |
|---|---|---|---|
| Always waive (68409b15) | 780; 2,880; 150 | 49,890; 55,520; 46,190 | 35, 38, 37 |
| **Only after a stopped node or an operator** | 2,200; 3,050; 2,110 | 44,940; 47,230; 41,430 | 0, 0, 0 |

So the promise costs about 1,200 more failed appends per run, or 1.1% of them. An earlier variant of the scenario had 580 with the waiver, and 6,900 with ea1ff983, which differs in much else.
On a saturated host the scenario shows nothing: no node is five times as fast as another, and no leader changes.

The waiver has since been [removed](bugs/bug-overloaded-leader-ignores-the-minute.md).

Not built: letting the slow leader commit without its disk, as a full one does. It would need no leader change, but leaves a gap that its readers cannot pass, and does nothing for a starved processor.

## The spikes after a rack's return

In the same run, the p99 rose to 3 to 5.5 s when a rack returned at 52 s, and again at 75 to 85 s. Only one leader moved from 45 to 60 s, and a source sent at most 6.5 MB/s of backfill.

| Time | Slowest nodes | State |
|---|---|---|
| 50 to 65 s | 292 groups, 34% steal | Its loop had been 99% busy or more since 25 s, and it was overloaded from 51 s. It committed 31,000 records/s instead of 42,000, and then drained that backlog |
| 75 to 85 s | 59 groups, 50% steal; 234 groups, 6 to 10% steal | The first had a flush backlog of up to 75%, and the second a loop that was 99% busy |

The four returned nodes led nothing until the end, with loops that were 55 to 75% busy, because they were quarantined. Giving them groups sooner was not built: they were in step only
from about 60 s, half of the groups had changed their leader at 18 s, and a peer cannot tell their quarantine from that of a gray node.

## What remains

- A client that retries waits up to 5 s in the start queue. [New clients pass it](bugs/bug-new-client-waits-behind-retries.md), unless the listen queue is full.
- Behind the proxy or TLS, a delayed connection whose client has given up is still started, at the usual cost. HTTP connections are not delayed.
- A leader that serves a tenth of its load keeps its groups for their minute, and a group whose requests are not even read does not count as failing.
- A pipelined loop reads its peers only after the tasks of up to 512 readers, which took 130 ms here. Fewer readers per batch were worse.
