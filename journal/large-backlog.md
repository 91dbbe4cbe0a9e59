# A backlog of 15 GB

## Problem

Earlier catch-ups had backlogs of seconds or minutes, apart from [two runs on emulated disks](catch-up-attribution.md). The goal for 15 GB of random bytes, with compaction active, is to be in step
within 1.2 times the roofline at a p99 of 50 ms in every 5 s window. It applies to a restart and to an empty disk, in the lab profile and without limits. Memory should be flat, and time linear in the backlog.

**In the lab profile, time and memory meet the goal. Both runs of 15 GB miss 50 ms, one of them in a single window by 3.5 ms. Without limits, time and latency miss it.**

## Method

`catch-up/large-backlog` runs the shipped binary on three nodes under kernel limits, with 100 groups and 15,000 appends/s of 1,000 bytes from 2,000 connections. Every group is at its retained size. Six groups get 90% of the load,
so the sources compact throughout. Every run passed the verification of all records and the comparison of the replicas.

The nodes and the generator shared 6 reserved vCPUs of an AMD EPYC VM. They also shared one ext4 file system on a loop device in memory, because the VM's disk was too small. So a sync costs less than the profile's 1 ms,
the links have no delay, and reads and writes have separate limits of 100 MiB/s.

```sh
truncate -s 100G /dev/shm/disk.img && mkfs.ext4 -q -m0 /dev/shm/disk.img && sudo mount -o loop,discard /dev/shm/disk.img /mnt
sudo pacelog-lab run bench/scenarios/catch-up/large-backlog.yaml --kernel --binary bin/pacelog --data-dir /mnt --output out
#   empty disk: --set steps.0.action=wipe        no limits: --profile none
#   4 GB: --set steps.4.after=25s --set topic_config.compaction.retain.bytes=42666666
pacelog-lab plot out/report.json --from 105s --series all > docs/images/catch-up.svg
```

## Results

All runs of 61a62d62. The backlog is the size of the values that compaction had left at the restart. The node received 4 to 6% less, which is about the history of the six groups that compact meanwhile.
Steal is the share of the 6 vCPUs' time that the host took during the catch-up.

| Limits | Start | Backlog, GB | In step, s | Roofline, s | Ratio | p99, ms | Worst window, ms | Receiver's peak RSS, MiB | Steal, % |
|---|---|---|---|---|---|---|---|---|---|
| Lab | Restart | 4.1 | 44.5 | 43.7 | 1.02 | 20 | 38 | 868 | 1.3 |
| Lab | Restart | 15.5 | 165.6 | 165.3 | 1.00 | 21 | **53.5** | 998 | 1.2 |
| Lab | Empty disk | 15.5 | 195.4 | 165.3 | 1.18 | **62** | **195** | 724 | 5.1 |
| None | Restart | 4.1 | 5.7 | 2.5 | **2.3** | 47 | **53.5** | 695 | 0.5 |
| None | Restart | 15.5 | 36.7 | 9.3 | **3.9** | **85** | **116** | 810 | 14.2 |
| None | Restart, again, with CPU profiles | 15.4 | 17.1 | 9.3 | **1.8** | 40 | **50.7** | 1,128 | 0.2 |
| None | Empty disk | 15.5 | 20.3 | 9.3 | **2.2** | 49 | **52.5** | 1,122 | 0.7 |

In the lab profile a restart takes 10.9 s per GB at 4 GB, and 10.7 at 15 GB. The receiver's highest RSS in each quarter of the second run was 695, 972, 997 and 970 MiB. An empty disk was not run at 4 GB.

Without limits the roofline is the device's write rate, less the live records. `dd oflag=direct bs=1M` wrote 4 GiB at 531 and 528 MB/s with one writer, and at 1,140 and 1,678 with four. An hour earlier it
measured 1,358 and 435, and 843 and 1,686. The table uses the best rate. One loopback connection carried 3,580 MB/s.

## Earlier runs

These had 8 vCPUs, and earlier forms of the scenario.

| Commit | Scenario | Limits | Start | Backlog, GB | In step, s | Ratio | Worst window, ms | Receiver's peak RSS, MiB |
|---|---|---|---|---|---|---|---|---|
| 68409b15 | Even load, `preload` | Lab | Restart | 4.3 | 49.5 | 1.07 | 39 | 913 |
| 68409b15 | The same | None | Restart | 4.4 | 6.3 | | 39 | 823 |
| 68409b15 | 12 busy groups, `preload` | Lab | Restart | 15.0 | 194.4 | **1.21** | **69** | 856 |
| 68409b15 | 6 busy groups, `preload` | None | Empty disk | 15.1 | 18.7 | | 45 | 1,259 |
| a071b829 | 6 busy groups | Lab | Restart | 15.2 | 161.0 | 0.99 | **53** | 1,004 |

**The third row found a defect that short catch-ups hide.** While a receiver [bypasses its WAL](wal-bypass.md), no WAL write stalls, so it takes a cgroup's throttle to be gone. After 48 s it saw spare bandwidth and ended the bypass of the
busy groups, which cannot return to it. Its writes changed from 14 MB/s of flush and 91 of backfill to 17 of WAL, 13 of flush and 75 of backfill. Since 9df5d1e1 the bypass lasts while backfill writes wait for the disk.

**A wrong guess: that `preload` is a neutral way to write a backlog.** At 400 MB/s the sources [deferred its flush](deferred-flush.md). They then served the backlog from references, and rewrote those at only 110 MB/s even without limits.
Their retained WAL files made two runs take 56 and 58 GB, above the 50 GB that a scenario may use. The backlog is now written at 160 MB/s, and a run takes at most 48 GB.

## What stands in the way

- **The bypass can still end early.** In the run with an empty disk, the busy groups left it between 33 and 42 s after the start, and the backfill fell from 91 to 74 MB/s. That is most of the 30 s by which it was slower than the restart.
  The receiver's estimate of its bandwidth was 110 to 1,050 MB/s meanwhile. Probably one tick in which no backfill write waits is enough. The estimate should not exceed the throughput that the throttle has allowed.
- **Single stalls of the sources.** Each restart of 15 GB in the lab profile had one window above 50 ms, from a pause of about 100 ms. On 61a62d62 both sources counted a stalled WAL write then, without steal, while compaction and backfill together
  read more than the limit for a moment. The cause is not established: the nodes also share the file system's journal. The pause on a071b829 coincided with steal.
- **Steal.** All four late windows of the run with an empty disk fall into 20 s in which the host took 11 to 30% of the vCPUs. The other windows had at most 48 ms.
- **Processors, without limits.** The 6 vCPUs were 85% busy at 720 to 860 MB/s, against 64% in the lab profile. They also run the generator, and copy every block to and from the loop device.
  In 10 s of the profiled run, a source used 1.3 cores and the receiver 1.2. System calls took 48 and 45% of that, checksums 8 and 14%, and copies 5 and 7%.
