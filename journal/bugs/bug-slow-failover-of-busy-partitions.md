# Partitions with recent appends were the last to elect a leader

**Found by** a model that had not written the code, measuring the known p99 after a kill with 5,000 to 20,000 replicas per node.

**How it showed.** With 2,000 appends/s to 5,000 partitions, the worst p99 per 5 s around a SIGKILL was 80 and 141 ms. With 20,000, the last partition had a leader after 2.6 s.

**Cause.** Up to 2,048 idle followers were activated at once, but only those without recent appends. The others went first in a queue, which then advanced by 32 to 128 per tick, because the unused ones had filled its window.

**Fix.** The first 2,048 followers without a leader are activated at once, those with recent appends first, and the rest at 8,000 a second (`node/activity/links.go`). That rate needs the
[pause after a slow visit](bug-wiped-node-stalls-idle-partitions.md). Single runs on 7 CPUs of a busy host:

| Partitions | Rate of the rest | Until all have a leader | Worst p99 per 5 s | Slowest append to another topic |
|---|---|---|---|---|
| 5,000 | Before | 0.6 s, the poll's resolution | 80, 141 ms | 26 ms |
| 5,000 | None are left | The same | 16, 21 ms | 19, 31 ms |
| 20,000 | 2,500/s, without the first 2,048 | 2.6 s | | 50 ms |
| 20,000 | 2,500/s | 2.2 s | | 82 ms |
| 20,000 | **8,000/s** | 0.9 s | | 93 ms |

**Cost.** Partitions that keep their leader wait up to twice as long during that second. With appends to all of 20,000 partitions, the p99 after a kill still follows the failover's time.

**Test.** `TestIdleFollowersWithRecentAppendsAreActivatedAtOnceWhenTheirLeaderFails`.
