# A burst from many producers drains slowly (open)

**Found by** a model that had not written the code, testing a burst from 2,200 producers into 640 groups.

**Symptom.** After the [fix of the collector's limit](bug-continuous-collection.md), one run on a busy host drained after about 112 s, against a
limit of 85. At a load average of 200, three runs did not drain at all. With 150 producers it takes 82 s, so the disks leave little margin.

**Cause.** The budgets still add up to more than the runtime's limit, and for 20 s up to 19 collections ran per second. The burst also has about 470,000
pairs of producer and group, and the default memory holds 220,000. Evictions and lookups then take disk time from appends.

**Profile on a quiet host.** Two runs drained after about 95 and 105 s, with no leader change and a peak RSS of 444 MiB. About 35 s into the second,
one node held 269 MiB: 48 of peer frames, 47 of producers, 42 of batch copies, 36 of request buffers and 23 of refusal state (`recordRefusal`,
`keepRefusedTurn`). It collected four times a second, and no append waited for memory in three samples. The WAL wrote 7.3 MB/s before the first eviction and 7.1 in the
next 35 s, on a disk of 12 MiB/s. So evictions alone do not explain the drain time.

**Wrong guess.** On a quiet host, collection does not set the drain time. In one run with `GOMEMLIMIT=1200MiB`, the node collected 12 times in 70 s instead of 210,
and CPU per append halved, but the backlog drained after about 100 s. Each disk wrote about 865 MiB in all three runs, which takes 72 s. A lead that
was not followed: in the profiled run, one node counted 1,014,402 refusals for 131,842 appends.

**More memory is no workaround.** One run with `--memory-limit 2GiB` had a p99 of 35 s at 85 to 90 s, against 6 and 17 s. After about 70 s, the sampled node had evicted no
producer, but its flush had written 270 MB instead of 58. Why it wrote more was not examined.

**Failed attempt.** Far above the memory ceiling, the pool for backlogged appends shrank to 8 MiB instead of 48. Requests then stayed unread until
their clients reconnected and sent them again. Connections reached their limit, and 200,000 appends were never acknowledged. That was one run, on a busier host.

**Partial fix.** Waiting requests [held their batches twice](bug-produce-frame-retained.md). With that fixed, and [more room for garbage](bug-large-batches-cause-continuous-collection.md), at load averages of about 50 to 60:

| Build | Drained after, s | Peak RSS, MiB | CPU per append, µs | Leader changes |
|---|---|---|---|---|
| Before, two runs | 156, 140 | 546, 565 | 1,713, 1,178 | 214, 0 |
| After, two runs | 137, 97 | 491, 473 | 927, 1,020 | 0, 0 |

**What remains.** The client's timeout of 2 s has each held append refused after 1.5 s, so one node still counted about 6 refusals per append. They cost CPU but no disk time. During the burst a disk made only 4 to 15 WAL
syncs per second, of 0.5 to 2 MB, beside 50 to 100 syncs of the flush. Some commits then miss the timeout, and their clients reconnect. The leaders get unequal parts of the disks, so one drains long after the others.

**Inconclusive attempts.** Each ran once beside a control, at load averages above 160 with up to 44% steal time, where no run drained. Neither was kept.

| Change | Unacknowledged appends at the end | Control |
|---|---|---|
| A throttle time of 1.5 s in each response with a refusal for overload | 80,068 | 12,891 |
| An `appends` budget of 120 MiB, with which the sum in the test fits | 111,249; the starved clients used at most 14 MiB of it | 82,872 |

The second would satisfy the test, but leave 2 MiB for connections, peers' frames and every other budget.

**The drain is as slow without a memory shortage.** A model in virtual time had the same groups and byte rates, batches of 4 KB without producer IDs, and disks of 12 MiB/s with syncs of 3.6 ms.
It has no collector and no client budgets, and drained after 95 s. From the start of the burst, one disk spent 53 s on 640 MiB of writes and 31 s on 8,650 syncs, of 87 s.
A target of 60 MiB for unsynced batches instead of 102, with which the sum in the test fits, changed none of these figures: after the burst they took at most 39 MiB.
It was not kept, because it would only satisfy the test. A faster drain needs fewer syncs, as with [references in the WAL's bases](../deferred-flush.md), which change the disk format.

**The worst runs had a second cause.** [Abandoned requests](bug-abandoned-produce-requests.md) exhausted a node's memory. With that fixed, one run at a load average
of about 150 still had not drained after 160 s. At about 1.05 KB of WAL per append, a disk that did nothing else would drain at about 48 s. In that run each node wrote 670 MB of WAL,
made about 10,000 syncs, and read 117 to 226 MB: about 110 s of disk time. Each also got 64,000 to 86,000 ApiVersions requests, so clients kept reconnecting, and a quarter of the
acknowledged batches were retries of stored ones. An append can be admitted 0.5 s before its timeout, while a disk completes only about four WAL writes a second. Refusing it sooner was not tried.

**Test.** `TestBudgetsOfAnAppendBurstFitTheRuntimeLimit`, an expected failure, shows the sum of the budgets.
