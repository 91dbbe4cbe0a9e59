# Garbage collector settings

**Problem.** A node has a memory budget (512 MiB by default), but its live heap is a fraction of that. With Go's default
`GOGC=100` the collector runs several times a second while half of the budget is unused.

**Method.** One node (`pacelog dev --nodes 1`), 100 groups, `pacelog bench --rate 15000 --duration 10s --producers 300`:
the bytes that a server of the fleet writes. The soft limit was 90% of 512 MiB in every run. CPU is the node's user and
system time per append, with startup and the verifying read. The three settings ran alternately, three times. The
32-core machine was heavily shared (load average 78 to 252), so only figures within one round compare, and latency was
not used.

| `GOGC` | CPU per append, by round (µs) | Collections | Peak resident memory (MiB) |
|---|---|---|---|
| 100 | 217, 154, 109 | 37 to 51 | 210 to 237 |
| 400 | 178, 126, 102 | 6 to 7 | 438 to 462 |
| off | 205, 112, 98 | 3 | 450 to 459 |

**Choice: 400.** It used 6 to 18% less CPU than 100 in each round. `off` cannot be told from 400 here, because both reach
the soft limit under load; with `off`, a lightly loaded node would also grow to its whole budget, and `pacelog dev` runs
several. The cost is that a busy node really uses its budget: a comparison of resident memory should set `GOGC=100`
or a lower `memory-limit`.

Not measured: the effect on p99, and a live heap close to the limit, where the collector runs continuously.

**Load generators** use `GOGC=1000` with a limit of 4 GiB. With 4,000 connections one of their collections takes 18 to 26 ms,
against 6 to 8 ms in a node, and counts as the servers' latency. [load-generator.md](load-generator.md) has the effect on p99, and why the comparison collects only at 8 GiB.

## The space for garbage follows the cost of collection

Once the default limit followed the machine, nothing capped the factor of five. A rack restart on six nodes took 1,060 MiB each instead of about 390, and every new page costs a fault, which is slow in a virtual machine.
But most live memory is records, which hold no pointers and cost the collector nearly nothing.

After each collection the node now sets the space for garbage to the largest of 192 MiB, four times the memory with pointers, and one second of allocations. Four times the live memory and the soft limit still bound it.

| Option | Verdict |
|---|---|
| A lower fixed `GOGC` | Not built. A node with many producers and replicas has mostly pointers, and would pay the 6 to 18% above |
| A fixed space | Not built. Allocations of 2 GB/s would cause ten collections a second |
| Pools for frames | Not built. Entries and recent batches point into their frames, so each would need a reference count. Collection was 1.5% of the CPU time at 60,000 appends/s, and a heap that has reached its size has few faults |
| **By the cost** | Chosen |

| Single runs on a shared 32-core EPYC | Before | After |
|---|---|---|
| One of three nodes patched at 120,000 appends/s: peak resident memory; CPU per append | 2,138 MiB; 72 µs | 1,315 MiB; 73 µs |
| Its collections per second | 0.5 | 1.0 |

A rack restart on six nodes at 24,000 appends/s, for 40 s, side by side on 11 cores each, three runs: 3c06bf10 peaked at 380 to 384 MiB with 150 to 152 µs of CPU per append, and ce7c95ac at 391 to 407 MiB with 158 to 163 µs.
The latter was in step after 7 s, and the former after 14 s or more.
