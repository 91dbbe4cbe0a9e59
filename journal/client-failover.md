# Failover of unmodified clients

Elections took 0.1 to 0.8 s, but default clients waited up to 2 s after SIGTERM or SIGKILL, and 15 to over 60 s after a power
loss. The goals were a window p99 of 50 ms for planned stops, a longest wait of 500 ms after a kill, and 3 s plus the client's
backoff after a power loss.

## Method

`test/failover` starts a new cluster in network namespaces per trial, adds 5,000 appends/s per node, and runs 52 default clients
of four libraries beside it. A wait runs from a record's scheduled time. Unless stated, figures are single trials on an 8-core
VM, in ms. The clients' debug logs (`-log-clients`) explained every miss; guessing did not.

Mistakes in the harness:

- The JVM's optimizing compiler used a core throughout, on a machine that was 80% busy. It is now off.
- One thread sent for all Java producers, so one blocked `send` made unaffected producers look stalled.
- `pacelog bench` deadlocked twice (certificate login, proxy, isolated rack). Its first write on a new connection ran the TLS
  handshake under a mutex that its event loop was waiting for. It now completes the handshake while dialing.

## Planned stops

The node redirects until clients are quiet, and then announces its departure with a heartbeat that says "I do not hear you",
which 0.2.0 understands too. Consumers then still waited for their error backoffs.

| Longest wait of consumers after SIGTERM | librdkafka | sarama |
|---|---|---|
| `NOT_LEADER_OR_FOLLOWER` with a hint | 622 | 2,118 |
| No error, the new leader as the preferred replica | 555 | 2,109 |
| The Fetch also waits until the successor is known | 21 | 2,378 |
| The leader also accepts sarama's old epoch (a loaded 32-core machine, a tenth of the rate) | 81 | 219 |

The second row did nothing because a long poll ends at the stepdown, when the view still names the old leader. In the third, sarama
followed the preference, kept its epoch and was fenced. Preferring a broker ID that does not exist would make it refresh, but a version
that does not refresh there would loop forever. sarama 1.62 validates no offset after fencing, so accepting the epoch loses nothing.

### The producers' backoff

librdkafka and sarama producers pause a partition for 100 ms after any refusal. Forwarding Produce requests was not built, for these reasons:

| Option | Result |
|---|---|
| Forward, and hint the new leader in the successful response | Moves librdkafka without a pause. But its next direct request can overtake one that is still on its way to the old leader, and its default producer has no sequence numbers. A barrier at the new leader only narrows that race: no node sees what the client has yet to deliver. sarama ignores hints |
| Forward without a hint | Safe, but the client must still move before the node exits, after an error or a close, and pays the same backoff. It only chooses the time |
| Choose the time of each transfer | The same effect, without a second path for appends. Chosen |

A departing node spreads each topic's groups over 6.5 s if such a client has appended to them in the last 5 s. As many records wait as before, but fewer
in one window. It costs a stop of up to 8.9 s. Single trials on 32 cores, as longest wait (window p99) of the producers:

| Event | Java | librdkafka | franz-go | sarama | librdkafka, one partition | sarama, one partition |
|---|---|---|---|---|---|---|
| SIGTERM, not spread | 44 (24) | 129 (30) | 47 (28) | 136 (53) | 141 (60) | 131 (95) |
| SIGTERM | 31 (27) | 131 (29) | 35 (30) | 136 (23) | 105 (76) | 132 (85) |
| Drain | 37 (26) | 128 (27) | 36 (30) | 121 (19) | 113 (83) | 118 (94) |
| Rolling restart, not spread | 23 (15) | 126 (122) | 30 (24) | 117 (109) | 122 (94) | 117 (78) |
| Rolling restart | 25 (13) | 127 (110) | 28 (23) | 122 (106) | 130 (89) | 110 (59) |

Remaining misses:

- A client with one partition pauses for 2% of the window, so its p99 is about 50 ms plus two requests.
- The benchmark's rolling restart leaves 9 s between nodes. Leaders have no time to return, so later nodes move more of a client's 12 partitions, and six
  paused records are over 1% of its window. The minute that `pacelog cluster rolling-restart` leaves was not measured.
- sarama's consumer has a p99 of 58 to 105 ms, and 524 in that rolling restart. Java and librdkafka consumers had 237 there; the cause was not examined.
- sarama's idempotent producer keeps sending to the old leader until that exits, so it holds a node for the whole 8.5 s.

### Old sockets to a restarted node

franz-go and sarama do not read idle sockets. After a restart, their first request failed with EOF: 250 to 1,400 ms for franz-go. But franz-go repeats a
request at once on a new connection if the write fails with no byte sent, and sarama checks `SO_ERROR` at each refresh. A node now resets a connection that
its client leaves open for 250 ms after the close, once every byte is acknowledged. franz-go's longest wait in a rolling restart is now 30 ms.
HAProxy gets `option nolinger` on its frontends only; toward a node, it could drop the last requests of a producer with `acks=0`.

## SIGKILL

A proxy between nodes accepts the redial. Some then close it, and HAProxy by default holds it while it retries. An end of the stream
before the hello now counts as a refusal, and so does no reconnection within 100 ms plus four handshake times.

librdkafka's 1 to 2 s had two causes, both ending at its scan once a second. Metadata on a producing connection named the dead
leader. And a response that moves partitions and drops their old broker races with that broker's shutdown, which detaches the
partitions again. Metadata now waits for the election, 400 ms at most, and keeps an exited node in librdkafka's list for 3 s. Measured
together, the producers' longest waits fell from 615 and 1,276 to 266 and 212.

franz-go's producer needed 0.5 to 1.3 s. The first explanation, repeated backoffs, was wrong. A new producer requests Metadata twice, 5 s apart, and
then makes no request for another 5 s (`MetadataMinAge`). The benchmark killed the node about 9 s after the start, so the wait was the rest of those 10 s: a kill
at 8.45 s gave 1,575. With a warm-up of 10 s instead of 7, two trials gave 346 and 269. The server is unchanged, and a real client that has refreshed
in the last 5 s still waits for the rest of them. No response can end that: a hint moves only the partition that it answers.

A librdkafka client whose only connection was to the killed node can still
wait for its scan (720 and 935 were seen).

## Power loss

The health check is on the Kafka port, before TLS. An HTTPS check would need the authority's file on the proxy, and its handshake would
queue behind a reconnect storm, fail, and cause the next storm.

| Append p50 at 3,000 appends/s, one pair per VM | Direct | Through HAProxy | Its CPU seconds per trial |
|---|---|---|---|
| 8 threads, its default | 6.6, 5.4, 4.1, 4.8, 6.0 | 9.9, 5.9, 7.6, 10.8, 8.9 | 9.4 to 10.6 |
| 1 thread | 5.8, 6.0, 6.6, 14.4 | 5.1, 6.4, 5.8, 14.4 | 6.6 to 7.1 |

One thread suits a proxy on the client's machine, not one that carries everything. At 15,000 appends/s on saturated VMs, the p50 was 10 and 25 with
8 threads, and 18, 93 and 98 with one; the longest waits after SIGKILL rose from 0.5 to 1.1 s to as much as 2.9 s. The hosts were noisier in the second series.
Side by side on 32 overloaded cores, the p50 was 13 without the proxy, 126 with one thread, 31 with four and 17 with 32, for 8, 14 and 27 CPU seconds.
The configuration now leaves HAProxy its default. On a quiet machine that gave a p50 of 4.5 and a window p99 of 16.

A rack's power loss, with those threads and the longer warm-up, three trials on that overloaded machine: producers waited 1.6 to 2.7 s, and consumers 1.5 to 2.3 s,
or 4.0 s with sarama's backoff of 2 s.

A node with a stalled disk passes the check, because it redirects clients sooner than a closed connection would. That was false for a Fetch that had already
reached the disk, which got no answer. Such a read is now refused after 1 s, once the node has found the fault and given up the group. Only a write reveals a stall.

Without a proxy, an injected Produce error moves librdkafka but can reorder a producer without idempotence. Its source shows that it applies
a leader hint whatever the error code, so the hint goes into a successful response.

| Longest wait, clients on all nodes | No notice | Notice | Unaffected clients with the notice |
|---|---|---|---|
| librdkafka producer | Its 60 s timeout | 1,417 | 133, like all others in that trial |
| librdkafka consumer | 47,354 to 61,800 (9 trials, light load) | 1,218 | 120 |
| Java consumer | Its 30 s timeout | 1,221 | 139 |
| franz-go producer | 30,310 | 1,335, 31,006, 31,026 | 298: off by default |
| franz-go consumer | 15,037 | 1,032, 11,244, 11,245 | 334: off by default |

A librdkafka consumer with a live leader and a silent coordinator loses its session after 45 s. It then pauses for 4 s, or until the trial ends 28 s
later. Both happened with and without notices.

## An isolated rack

Two nodes that still reached each other did not count as isolated, and their Metadata listed only themselves. Java and librdkafka producers
that refreshed there forgot the other nodes, and had not recovered after 70 s, even behind the proxy. A node with a minority of the nodes and
no known leader now counts as isolated. That was not enough, because its own groups step down 0.3 s after it loses its peers. For 3 s a minority
therefore also keeps listing the lost nodes. Those producers then needed 1.2 to 2.1 s.

## A reconnecting fleet

Metadata is cached per topic. The routing table logs the groups of its last 1,024 view changes, and a change of the live nodes still discards everything.
Topics are confirmed by their own groups. The metadata leader is asked only for a list of all topics, an unknown topic, a catalog change in progress, or when no group answers within 100 ms.

A request probes only the leaders that its response would name, at most 2,000 messages/s per node. Probing only suspected nodes was rejected: a killed process closes
its sockets one by one, so a client can ask before any peer suspects it, and franz-go then keeps the dead leader for 5 s. Neither change was timed by itself.

5,000 clients request 2,000 partitions from one node, at 1 Gbit/s, beside 15,000 appends/s: none fails, and they finish in 4.0 s, with responses on 84% of the link.
Running producers have a window p99 of 17 to 29 ms and a longest wait of 37 (one trial). A first result of 400 ms came from three trials at once on a noisy
host, with the fleet in the measured clients' process.

## On 32 cores

Commit `86af71a`, before the spread transfers and the longer warm-up; three trials at a time, HAProxy still with all threads. Clients on all nodes: the longest wait over three runs (worst window p99).

| Event | Java producer | consumer | librdkafka producer | consumer | franz-go producer | consumer | sarama producer | consumer |
|---|---|---|---|---|---|---|---|---|
| None | 51 (28) | 47 (20) | 57 (36) | 44 (20) | 50 (30) | 45 (18) | 38 (26) | 45 (26) |
| SIGTERM | 38 (29) | 46 (23) | 145 (48) | 45 (29) | 38 (31) | 38 (26) | 133 (67) | 162 (104) |
| SIGTERM, proxy | 52 (29) | 92 (37) | 147 (53) | 87 (31) | 51 (39) | 65 (32) | 168 (61) | 239 (53) |
| SIGTERM, proxy between nodes | 38 (26) | 81 (23) | 137 (66) | 81 (23) | 42 (29) | 29 (17) | 140 (61) | 192 (54) |
| Drain | 34 (26) | 61 (27) | 134 (68) | 50 (24) | 37 (33) | 32 (24) | 142 (80) | 180 (84) |
| SIGKILL | 76 | 382 | 177 | 321 | 714 | 370 | 195 | 2,405 |
| SIGKILL, proxy | 337 | 381 | 310 | 374 | 1,195 | 437 | 404 | 2,395 |
| SIGKILL, proxy between nodes | 521 | 420 | 502 | 418 | 747 | 440 | 541 | 2,329 |
| SIGSTOP, proxy | 1,518 | 1,240 | 1,474 | 1,306 | 1,545 | 1,730 | 1,623 | 3,764 |
| Power loss, proxy | 1,545 | 1,124 | 1,429 | 1,112 | 1,628 | 1,864 | 1,643 | 3,776 |
| A rack's power loss, proxy, TLS | 2,121 | 2,277 | 1,982 | 2,277 | 3,131 | 2,254 | 2,277 | 4,542 |

## Release 0.5.0

Commit `3e71c97a`, one trial at a time on 16 reserved cores of a 32-core AMD EPYC, beside 15,000 appends/s, or 30,000 on the 6 nodes of the rack trials. Other benchmarks used the other cores and the
one virtual disk. Steal is the share of those 16 cores' time that the host withheld. Cells are the longest wait (worst window p99) of the clients on all nodes, in ms. Every run is listed.

| Event | Run | Steal | Java producer | consumer | librdkafka producer | consumer | franz-go producer | consumer | sarama producer | consumer |
|---|---|---|---|---|---|---|---|---|---|---|
| None | 1 | 6% | 30 (26) | 18 (17) | 32 (23) | 18 (15) | 33 (24) | 18 (14) | 27 (17) | 18 (14) |
| None | 2 | 1% | 20 (16) | 12 (11) | 21 (15) | 10 (10) | 23 (20) | 10 (10) | 13 (10) | 11 (10) |
| None | 3 | 5% | 24 (20) | 25 (17) | 26 (20) | 26 (17) | 29 (23) | 23 (16) | 21 (13) | 23 (16) |
| SIGTERM | 1 | 6% | 32 (19) | 34 (14) | 132 (23) | 33 (15) | 28 (22) | 14 (13) | 122 (30) | 144 (86) |
| SIGTERM | 2 | 3% | 23 (16) | 132 (15) | 137 (17) | 131 (15) | 32 (22) | 31 (12) | 125 (15) | 149 (18) |
| SIGTERM | 3 | 29% | 110 (83) | 102 (88) | 207 (103) | 112 (88) | 102 (80) | 88 (83) | 237 (93) | 206 (111) |
| Rolling restart | 1 | 3% | 73 (48) | 221 (196) | 133 (114) | 222 (195) | 69 (39) | 49 (21) | 131 (106) | 150 (68) |
| Rolling restart | 2 | 4% | 28 (21) | 355 (242) | 136 (114) | 354 (240) | 35 (26) | 374 (339) | 129 (106) | 165 (58) |
| Rolling restart | 3 | 1% | 74 (39) | 425 (366) | 135 (121) | 426 (367) | 62 (34) | 42 (32) | 119 (106) | 248 (80) |
| SIGKILL | 1 | 6% | 106 (22) | 263 (196) | 189 (74) | 192 (40) | 388 (290) | 111 (12) | 194 (116) | 2,266 (2,187) |
| SIGKILL | 2 | 6% | 132 (53) | 211 (95) | 194 (40) | 174 (37) | 337 (214) | 386 (233) | 247 (198) | 2,276 (2,121) |
| SIGKILL | 3 | 6% | 208 (51) | 299 (212) | 217 (40) | 178 (92) | 371 (180) | 114 (28) | 239 (196) | 2,392 (2,306) |
| Power loss, proxy | 1 | 2% | 1,190 (1,020) | 1,115 (998) | 1,429 (1,311) | 1,115 (1,000) | 1,396 (1,228) | 1,338 (1,274) | 1,215 (1,190) | 3,245 (3,178) |
| Power loss, proxy | 2 | 16% | 1,404 (1,293) | 1,159 (1,033) | 1,411 (1,286) | 1,165 (1,038) | 1,670 (1,585) | 1,690 (1,601) | 1,524 (1,437) | 3,681 (3,576) |
| Power loss, proxy | 3 | 6% | 1,275 (1,213) | 1,095 (944) | 1,604 (1,488) | 1,054 (1,002) | 1,506 (1,411) | 1,541 (1,492) | 1,383 (1,349) | 3,451 (3,377) |
| A rack's power loss, proxy, TLS | 1 | 1% | 1,271 (1,147) | 1,331 (1,160) | 1,242 (1,068) | 1,330 (1,206) | 3,097 (2,992) | 1,331 (1,315) | 1,375 (1,282) | 4,044 (3,971) |
| A rack's power loss, proxy, TLS | 2 | 6% | 1,404 (1,266) | 1,490 (1,277) | 1,424 (1,230) | 1,529 (1,319) | 1,453 (1,321) | 1,599 (1,408) | 1,575 (1,538) | 3,628 (3,438) |
| A rack's power loss, proxy, TLS | 3 | 4% | 1,444 (1,343) | 1,485 (1,228) | 1,484 (1,261) | 1,529 (1,234) | 1,421 (1,317) | 1,610 (1,517) | 1,554 (1,488) | 3,733 (3,516) |

Of 1.36 million records, none was lost, failed or unfinished, and no consumer got one twice or out of order. Only producers without idempotence duplicated or reordered any.
Java's without idempotence reordered 1 and 2 records in two of the SIGTERM runs too.

Compared with [0.3.0's table](figures-0.3.0.md#failover), which was measured on other days and not alternately:

- **franz-go's consumer waited 374 ms in one rolling restart, against 33.** One of its three consumers on all nodes did, for 8 records. That began 21.05 s after the first SIGTERM, while the third node gave up its groups.
  Java's and librdkafka's consumers have their longest wait at 21.1 to 21.2 s in every run, and had waits of that size in 0.3.0. The cause is not established.
  At that time the successors have just restarted, and the background load has just ended and reads its records back.
- In a rolling restart, Java's producer fell from 1,005 to 74 ms, and sarama's consumer from 762 to 248.
- The third SIGTERM run misses the p99 of 50 ms for every client. It had 29% steal, and clients with no partition on the stopped node had a p99 of 68 to 87 ms in it too.
- A power loss behind the proxy takes about as long as before in the run with 2% steal, and up to 0.3 s longer in the others.
- The rack's row is lower throughout, but 0.3.0's came from 8 cores.

The goals that are still missed are 50 ms in a rolling restart, for all but the Java and franz-go producers; 50 ms after SIGTERM for sarama's consumer, in one of the two quiet runs;
500 ms after SIGKILL for that consumer, with its backoff of 2 s; and 3 s after a rack's power loss for franz-go's producer, in one run.

One trial of a power loss without the proxy checked the manual's range. It ran at 900 appends/s on 10 busy cores, and shared the disk with the three runs without an event. Longest waits in seconds:

| Partitions | Java producer | consumer | librdkafka producer | consumer | franz-go producer | consumer | sarama producer | consumer |
|---|---|---|---|---|---|---|---|---|
| On all nodes | 30.1 | 1.0 | 2.0 | 1.1 | 50.1 | 15.1 | 20.2 | Unfinished after 70 |
| Only on the silent node | 30.2 | 30.2 | 61.4 | 62.2 | 50.1 | 25.3 | 60.2 | Unfinished after 70 |

The librdkafka consumer of the second row received 203 records again. Drains, SIGSTOP, isolation, the reconnecting fleet, and SIGTERM and SIGKILL behind a proxy were not measured again.
