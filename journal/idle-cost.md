# The cost of an idle node

The goal is under 3% of a core with 500 replicas. Measured with `pacelog dev --nodes 6`, 1,000 groups, one node's CPU time over
10 s, single runs on a shared 32-vCPU virtual machine (load average 10 to 35).

| Version | Share of a core | What the profile showed |
|---|---|---|
| Every group visited on every 25 ms tick | 8.5% | Cache misses in five loops over the groups |
| An idle node visits its groups every tenth tick | 5.3% | Wakeups: each costs a few hundred µs on this machine |
| An idle node also ticks only every 100 ms, for its heartbeats | 3.7% | Not profiled |

A node is idle after 2 s without a WAL record of a group, an election message, a change of a link or the catalog, or
backfill. Any of these restores the 25 ms tick at once.

Single groups were at first not made idle, because every loop over the groups seemed to need its own incremental form. [The active set](active-set.md) does that without one.
