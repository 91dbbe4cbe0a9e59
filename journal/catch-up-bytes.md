# The bytes that a catch-up moves

[catch-up-diagnosis.md](catch-up-diagnosis.md) found five causes of a slow catch-up. This entry covers all but the disk's scheduler and the
[syncs](shared-syncs.md).

**Method.** Unless stated, figures are single runs in virtual time, from `test/catchupmodel` with the scenarios below: three nodes, disks with one
queue, incompressible records, no producer IDs. The ratio is to the received bytes divided by what the live records leave of the receiver's
bandwidth. It charges nothing for syncs, or for the replay of the WAL, which takes about 0.7 s.

| Scenario | Disk, MiB/s; sync, ms | Live, MB/s | Groups | Backlog, MB |
|---|---|---|---|---|
| quarter | 28; 2 | 6 | 96, compacted | 210 |
| third | 30; 2 | 9 | 100 | 180 |
| many | 30; 2 | 6 | 1,000 | 170 |
| one | 60; 2 | 10 | 1 | 330 |
| far | 60; 1, at a round trip of 8 ms | 10 | 20 | 330 |

| Build, each with all earlier changes | quarter | third | many | one | far |
|---|---|---|---|---|---|
| Bypass without writes, shared syncs, no deferral | 2.13 | 2.61 | 3.10 | 1.79 | 1.49 |
| The scheduler of device time, the new deferral rule, split gaps | 1.45 | 1.76 | 1.98 | 1.13 | 1.39 |
| The bypass lasts to the end, and on any network | 1.45 | 1.71 | 1.86 | | 1.11 |
| Sources defer while they limit the backfill | 1.33 | 1.24 | 1.61 | | |
| Entries are held for 125 ms instead of 75 | 1.20 | 1.25 | 1.58 | | |

The worst 5 s p99 was 22 to 43 ms in all of them.

## Dropped chunks

A source forgot a request whose answer the bulk lane refused. It now keeps the request and tries again in the next tick, and leaves at most
12 of the lane's 16 MiB unconfirmed per peer. The diagnosis measured the first half: 5.4 s became 2.1.

## Reading each byte once

A source read 1.3 bytes per byte sent. A read covers whole spans, but dropped the blocks beyond its limit, so the next one read that span again.
The sender now keeps them.

## A bypass without writes

The [bypass](wal-bypass.md) saved a checkpoint every 250 ms, so that it could acknowledge. With 300 producers that cost as much as the entries.

| Option | Outcome |
|---|---|
| Save only the producers that changed | Nearly each entry changes one: 87 bytes per entry, a new record, and a WAL sync four times a second. Not built |
| Save a position without the state | A replay would have a log end without its producers, and every reader of the state would have to know. Not built |
| **Save nothing, and acknowledge anyway** | Chosen. No format changes |

The follower acknowledges only entries that it knows to be committed. That decides no commit, also under a later leader, and only opens the leader's window.
Any acknowledgement that can decide one follows a durable checkpoint and entry, as before. So does a vote. After a crash, the replica is one that has been offline.

Two things relied on a match index never falling:

- The leader never probed below it, so it would have been rejected forever. It now lowers a match index that the follower has not reported as complete.
  An earlier release does not, so the bypass needs cluster version 5.
- Term starts were trimmed by it. They now follow the index that a complete replica has acknowledged.

Skipped bytes no longer count as WAL bytes, so only memory, or an age of 30 s, makes a bypassing replica sync.

The bypass was off on networks with a round trip of over 7 ms. With it, the lab's slow profile takes 14.3 s instead of 15.1, and 20.0 instead of 25.6 with
compaction. The p99 rises by 0 to 2 ms. The rule is deleted.

An entry that was not known to be committed after 75 ms made its replica save promptly for a second. But the news of a commit takes up to 70 ms, so that happened
at ordinary latencies: one such replica caused 45 syncs, and on a busy host a third of the live bytes reached the WAL. The hold is now 125 ms. Commits wait that long
after a second failure.

**The end.** Each replica keeps up to a block in memory, 25 to 50 MB in all, and wrote it when the bypass ended. That displaced the last 13 MB of
the backfill for 2 s, with idle sources. These remainders now shrink with the backfill. It gained only 0 to 6%, less than expected, because the receiver's work is the same.

## When to defer

The old rule deferred when WAL writes were slow, and ended once background writes had shown spare bandwidth. Compaction makes writes slow, and
reading references leaves no spare bandwidth, so it deferred at a quarter of the bandwidth and never ended. The new rule needs work that waits, and
live records that take a fifth of the measured bandwidth. The probing writes are deleted.

**With three nodes, or a third of the nodes returning, the sources are the limit.** Each must send half of what the receiver can take, but writes
live records twice. From a live load of a fifth of the bandwidth, that leaves too little.

| Option for such a source | Outcome |
|---|---|
| Nothing | 1.45, 1.73 and 1.94 times the roofline |
| Postpone the flush, with the batches in memory | The WAL grows to hundreds of MB, and a rolling restart replays it next. Not built |
| **Defer the flush while the requests of a backfill queue for the disk** | Chosen: 1.33, 1.24 and 1.61 |

The backfill reads none of those references, which are newer than its gaps. The price is 2.2 bytes of later I/O per deferred byte, slower compaction
meanwhile, and 4 ms of p99 in the compacted scenario. A receiver that crashes during its catch-up does read them.

**Wrong guesses.** The measured bandwidth falls while references are read, so the first version prolonged its own deferral on a real device.
The second used the highest bandwidth of the last minutes, and never deferred after an unthrottled preload. It is now held only during a deferral.

Pending reads alone also made five sources defer for one receiver, which was the limit. A threshold on the requested bytes missed slow disks with small gaps. The wait of
the oldest request, 200 ms, still fired in the first burst of a catch-up, and that deferral then lasted: in the first run below, sources read 14 MB/s to send 5.
A source now also needs at most 2.5 sources per receiver among its groups' members, and stops when the backfill does.

## Retention

Two costs grew with the number of groups at their `retention.bytes`, and made a generated scenario with 679 groups on disks of 13 MiB/s fail appends.
The figures are for 10 s of 60 groups, 100 producers and 15 MB of live records, in `TestRetentionOfManyGroupsCostsLittleDiskTime`.

| Cause | Change | Before | After |
|---|---|---|---|
| A leader read a span of each group in each second, to find a block boundary | It skips an unchanged store, and uses the index alone beyond two searches a second | 29 MB read | 2.7 MB |
| Each new log start passed a remembered batch, so each replica saved its producers and synced | Only once the log start or compaction point passes the saved snapshot | 545 shared syncs, 17.7 MB written | 231, 16.2 MB |

## One large gap

One group ran at one source's spare bandwidth: 31 of the 52 MB/s that the receiver could take. Its backfill is now split in two whenever a source is idle, the
stream waits for its own, and over 0.6 s remain. The source names the offset, because a block boundary never divides a batch. A source that finishes takes half of
another part. The first version also gave half to a source that had just stalled, so it now needs speeds within a factor of two.

## Real processes

A 32-vCPU AMD EPYC virtual machine, with the harness and workloads of the diagnosis. These are single runs without an alternating baseline. The first two
ran at the same time, and the lab's seeds four at a time, at the commit "Detect a limiting source by the wait of its requests".

| Workload | Before | After | Worst p99 during the catch-up, ms |
|---|---|---|---|
| `network_card_replacement`, ended at 160 s | Never in step | 33 s after node 4's start, 1.65 times the roofline | 83 |
| `catch_up_from_deferred_flush`, ended at 85 s | Not measured here | 16 s | 92, and 62 before it |
| Lab seed 8: retention, 679 groups, a rack | 5.4 times, with failed appends | 2.4 times | 60 |
| Lab seed 12: a wiped node, 1,098 groups | Not in 2 minutes | 1.55 times | 57 |
| Lab seed 13: a crash during the catch-up | 2.5 times | 1.63 times | 43 |
| 2.5 GB on unthrottled tmpfs, three runs | 4.4, 4.5 s | 2.1, 2.1, 2.2 s | 17, 23, 23 |

**The goal of 2 GB/s is missed:** the mean is 1.2 GB/s, and the plateau 1.6 to 1.8. The first half second, with the process's start, moves only 0.24 GB. In a profile
on a busier host, the kernel took 61% of the receiver's processor time, most of it to allocate tmpfs pages. The copy into an aligned buffer took 9%, clearing new frames 8%,
and the two checksums 7%. Writes now always use a pooled buffer. Recycling frames could save about a tenth, and was not built.

Two later runs were on a host that was busy with other work, so they are diagnosis only:

- `network_card_replacement`, with the rule on sources per receiver: node 4 was in step after 43 s, and the p99 was 60 to 220 ms, also while no node was catching up. Sources read 1.25 bytes per
  byte sent instead of 3, and deferred only briefly until the second node returned. The receiver needed over 3 s to start its backfill.
- Unthrottled, 2 GB took 2.8 s and 8 GB took 13.3 s. The receiver's peak memory was 295 and 709 MiB, at a limit of 4 GiB. Why it grew was not examined.

## Not done

- **Fetching less.** A group at its retention limit loses its oldest records while the catch-up goes on, and they were fetched first. Filling such groups last would save
  at most half of the live bytes of that time. A gap already shrinks with the log start, and a compacted source is preferred.
- **Doubling the network window in each tick at the start** would save about 0.2 s on a fast link. It made small gaps finish later, and was not kept.
- **A wiped node** writes a group's live records twice from its promotion on. Bypassing after that would make a complete voter incomplete again. It took 1.40 times the roofline with 500 groups.
- **Thousands of tiny gaps** cost about 2.7 ms each, in two files and their headers: 2,000 gaps of 22 KB took 7.1 s, or 4.4 times the roofline.
