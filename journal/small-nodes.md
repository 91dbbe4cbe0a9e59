# Nodes with one core

## The problem

A reproduction of a past fault overloads three nodes of one core each with single records from 2,000 connections, and requires a p99 of 100 ms for a quiet topic.
68409b15 passed it, but committed about 24,000 appends/s where release 0.4.0 committed 34,000. Its profile showed the core a third idle, so the node was waiting.

The figures are from exclusive cores of a busy 32-core machine, with 115 partitions on tmpfs and 70,000 offered appends/s. The first and last row alternated.

| Build | Appends/s | Core busy |
|---|---|---|
| 3c06bf10 (0.4.0) | 34,800, 35,000, 32,500 | 85% |
| 59f1f94a | 39,300 | |
| ea1ff983 | 24,500 | |
| 2f70ed4c | 26,000, 22,900, 27,000 | 64% |

## Options

Two rules leave the core idle.

- A pipelined loop sleeps in `nanosleep` until its next cycle, and leaves the sockets to other goroutines. With `GOMAXPROCS` 1, the sleeping thread keeps the only processor until the runtime takes it back.
- Admission calls the processors saturated below 0.35 idle cores, and then halves its latency budget. On one core, that is at 65% load.

| Change, each by itself | Appends/s, two alternating runs | Core busy | The reproduction: appends/s under overload | Its quiet p99, ms |
|---|---|---|---|---|
| None | 28,000, 23,900 | 65% | 23,000-26,000 | 58 |
| **No pipeline on one processor** (62b1c791) | 38,100, 37,000 | 90-93% | 34,000-46,000 | 47, 51, 39 |
| An idle margin of at most a tenth of the cores (96f140d2) | 51,500, 44,100 | 87% | 44,000-60,000 | 120, 148, 148 |
| Both | 44,100, 44,300 | 92% | | |

The reproduction's runs did not alternate. Release 0.4.0 had 32,000-35,000 and 47 ms in its single run.

The smaller margin was the first choice, because it commits the most. It does so with a longer queue, which the quiet topic waits in, and failed the reproduction three times of three.
Without the pipeline, both figures are at least those of 0.4.0, so that was chosen.

## What remains

With two cores per node and 130,000 offered appends/s, the pipeline stays on: 112,000, 124,000 and 120,000 appends/s, against 94,000, 104,000 and 96,000 for 0.4.0, alternately.
Both builds use only 1.4 to 1.6 cores there. Whether the sleeping thread or the margin causes that was not measured.
