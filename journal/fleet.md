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
its catch-up; without it, it would have needed about 7 minutes. Its 170 s in docs/fleet.md includes that restart.

The lab's links have a constant delay, so none of its scenarios had shown either defect.

## Not done

`pacelog cluster verify` was not run on the fleet; the load generator's verifier read every group from its leader.
