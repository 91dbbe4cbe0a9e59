# Running the fleet

## Rehearsal on 12 machines

60,000 appends/s into 400 groups. The servers' own p99 was 14 ms, the clients' 39 ms. Doubling the load machines from three to six
hardly changed that (37 to 57 ms before), so the first guess, saturated load machines, was wrong: the tunnels between the machines add
the rest. The disk budget from this run: 3 MB/s per server until compaction starts, 3.7 GB at most, of 8.

## First try on 60 machines: admission by latency

With TLS, for 60 s. The first admission control shrank every group's share whenever commits took 15 ms longer than the fastest. On this
network they always do: 837,000 refusals, and a p99 of seconds for the busiest groups. It was replaced by admission by rate.

## The 38-minute run: two more controllers mistook jitter for a queue

**Admission.** The run started on ba27a96. When the rack was killed, the clients of the busiest groups (up to 6,500 appends/s) burst above the
resting share. From then on the share was cut whenever quiet appends were 10 ms slower than the fastest, which was always, and it stayed
at 0.9 MB/s. 8.7 million appends failed (all refused, none written). The fix compares with the latency that is usual while nothing is throttled.

To keep the rack's 30 minutes of absence, the other 56 servers were killed at once after 25 minutes and restarted on c6b1da5. That was
also a test of a restart of the whole cluster at full load: no append failed, the slowest took 7.3 s, and the p99 was back after 15 s.
No append failed in the remaining 13 minutes.

**The pacer.** See "Jitter looked like a queue" in catch-up-pacing.md. The slowest returning server was restarted with that fix 130 s into
its catch-up; without it, it would have needed about 7 minutes. Its 170 s include that restart.

The lab's links have a constant delay, so none of its scenarios had shown either defect.

That run's figures: in step after 49, 83, 165 and 170 s, 675 million records and none lost, p99 of 60 to 69 ms in the median window.

## Where the clients' p99 comes from

Six servers and three load machines at the per-server load. The servers' own p99 was 12 to 15 ms and the clients' 31 to 34 ms. Variants
alternated in 40 to 45 s slots. Each figure is the p99 in ms of one run, as the range over the load machines.

| Guess | Reference | Variant | Outcome |
|---|---|---|---|
| BBR paces the small requests | 33-45, 26-31 | Cubic on the servers: 34-41, 30-35. Everywhere: 27-34, 31-42 | No gain at this round trip. On slower links it does stall a lane, so peers now use Reno |
| The tailing consumers' fetches | 33-45, 26-31 | None: 30-42 | No gain |
| A busy producer sends its five batches in a burst, then waits a round trip | 32-46, 23-26 | 5 ms between its batches (8cc8ca4, removed): 32-38, 25-28 | No gain |
| The load machines' tunnels are saturated | 32-38, 25-28 | Six machines of 2 cores: 24-47, 21-40 | No gain; the slowest machine sets the tail |
| The append path's CPU | 29-40, 26-33, 23-28 | With sockets polled by the loop: 32-46, 23-26, 20-29 | Within the drift between rounds |

A plain TCP echo beside the load settled it: p99 8 to 21 ms from a load machine and 8 to 14 ms between servers. On 60 machines both are
24 ms. Two such round trips and a sync leave nothing of 50 ms, and a busy producer with five batches in flight waits for up to two more.

## The second 30-minute run

On 84d9f0b, with the pacer that ignores jitter and the follower that writes live records once. The four servers fetched 2.7 GB each at 74 to
82 MB/s, where the first run's slowest would have needed 7 minutes. Nothing was restarted or upgraded during the run, no append failed, and 12
were refused once. Catch-up added about 2 ms to p50 and nothing visible to p99. journal/figures-0.2.0.md has the figures.

## 60 servers with echoes beside the load

On 77f80e2 with `bench/fleet`: 20 load machines, 8 cores each, 100 MiB/s disks, 300,000 appends/s for 110 s, one run per payload. Four servers
were killed at 20 s and restarted at 60 s; another lost power at about 90 s. Each run verified 33 million records, and no append failed.
**No window met 50 ms.** The echoes alone had a p99 of 25 to 43 ms, and an append needs two such round trips.

| p99 of the 5 s windows, ms | Before | Kill | Rack down | Catch-up | Power loss | In step within | Windows that the echo's tail explains |
|---|---|---|---|---|---|---|---|
| Telemetry, compacted | 96 to 104 | 192 | 60 to 68 | 62 | 76 | 5 s | 14 of 22 |
| Random, no retention | 55 to 66 | 67 | 61 to 73 | 61 to 67 | 67 | 20 s | 21 of 22 |

The power loss paused a group for at most 0.93 s. The first 20 s with telemetry are unexplained.

## Twelve servers with release 0.3.0

The figures are in [figures-0.3.0.md](figures-0.3.0.md#fleet-on-separate-machines). What they showed:

- At 180,000/s no append fails any more (1a560b3). The median is 41 ms, against 36 for 0.2.0 on the same machines, and 19 ms at 60,000/s.
- At 300,000/s the first run (1a560b3) collapsed so far that the generators gave no report; [stepdown.md](stepdown.md#overload-of-most-nodes) has the cause.
- After that fix, a step from 37,500/s still failed 1.9 million appends. Two machines' delays rose to 190 and 250 ms with a full flush backlog.
- With 4 GiB, 0.4 million failed, and CPU per append fell from 150-180 to 103 µs. So the collector near the memory limit probably deepens the collapse, but is not its
  start: the same machine was overloaded first in both runs.
- With 584 replicas, the largest server stays at the Go runtime's soft limit of 384 MiB.

Sharding the loop, or followers that keep entries encoded, remain the options. The 60-server runs were not repeated, and Kafka with fsync was not run.

## Questions for twelve servers with shards

One 32-core machine carries three nodes of 8 cores and their generator, so it cannot answer these:

1. Do 12 servers of 8 cores carry 300,000 appends/s into 2,000 groups at a p99 of 50 ms, while a rack of four returns? How far do they go toward 600,000/s, and how do 3c06bf10 and Kafka do?
2. Where does the time of that catch-up go, and which machines are last?
3. Is the p99 back within 15 s after a rack goes silent, and is nothing lost when all servers lose power?

## Questions for the release

[Where the time goes](where-the-time-goes.md) answered those with an outage of 6 minutes, in which appends failed. Two questions remain that one machine cannot answer:

4. On 12 servers, do appends still fail while a rack is away, now that [a slow follower no longer closes admission](slow-followers.md)? How long does the rack need after the full 30 minutes, with compaction active?
5. On the release's code, once: does the design's own case hold on 60 servers, where a rack with 400 partitions returns after 30 minutes at 300,000 appends/s?
6. On the last commit, and on hosts that are less disturbed: how do 12 servers do when a rack goes silent, and at 600,000 appends/s? The first attempts gave no answer; [these runs](where-the-time-goes.md#twelve-servers-on-the-last-commit) followed.

## Questions about the catch-up's waits

7. What does a link carry beside the live load, and for what do receivers and sources wait during a catch-up? The waits depend on the machines' tunnels and steal, which one machine lacks.
   Six servers at the fleet's load per server are the fewest that hold five replicas, so they are used for the traces.
8. On 12 servers, how does the resulting code compare with 68409b15, and how far is it from that limit?

[The waits](fleet-catch-up-waits.md) and [the comparison](where-the-time-goes.md#beside-a-measured-link) have the answers.
