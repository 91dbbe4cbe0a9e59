# The baseline

Tag `baseline` is commit `13c873c97a843abc7ab7628e8d4211f801215e5d`, the first at which the main job ran end
to end. Later versions are measured against it.

```
go run ./cmd/pacelog-lab run bench/scenarios/rack-restart.yaml
```

6 nodes in 3 racks, 200 groups, 30,000 appends/s of telemetry from 4,000 producers with their own
connections, one tailing consumer, the emulated lab profile. One rack is killed for 60 s; about 60% of what
it missed is compacted before it returns.

Both runs were on a 32-vCPU virtual machine that was also compiling and running other test suites (load average
24 to 77). **The correctness results and byte counts stand; the times mostly measure that contention.** To compare
speed, run the tag again, alternately with the newer commit, on an idle machine. Random bytes were not run.

| | Run 1 | Run 2 |
|---|---|---|
| Acknowledged and verified records | 2,699,041 | 2,999,447 |
| Failed, lost, duplicated, reordered | 0 | 0 |
| Replicas equal | yes | yes |
| New leaders after the kill (66 groups) | 236 to 452 ms | 182 to 383 ms |
| Restart until counting for quorum | 1.31 s | 1.43 s |
| Restart until in step (roofline 0.68 s) | 3.96 s | 9.98 s |
| Missed; left by compaction; received | 1.8 GB; 697 MB; 128 MB | 1.8 GB; 696 MB; 127 MB |
| Peak bytes in flight | 6.6 MB | 7.0 MB |
| Worst window p99 during catch-up | 48 ms | 136 ms |
| p99.9 during catch-up | 68 ms | 175 ms |
| Window p99 over the run, best to worst | 26 to 1,204 ms | 16 to 807 ms |
| Overload refusals, all retried successfully | 168,181 | 102,883 |
| Write amplification (a third of the replicas down for 60 s) | 1.10 | 1.15 |
| CPU per append, with emulation | 233 µs | 337 µs |
| Peak RSS | 434 MiB | 433 MiB |

Neither run met the 50 ms target over the whole run. In run 2's calmest half minute (20 to 50 s, one rack down)
p50 was 7.5 to 9 ms and p99 16 to 24 ms.

What the runs suggest looking at:

- When the host is short of CPU, admission control refuses appends although the emulated disks are far from
  their limit. In a 12-node run that also moved 194 leaders for "overload", between equally starved nodes.
- A restarted node with almost no backlog needed 0.5 to 0.6 s to count for quorum in four small runs, which is most
  of the roofline here.
- SIGKILL of the loaded nodes took 0.2 to 0.3 s to complete, and elections began only at about that time; with
  40 MiB nodes they ended after 22 ms. A likely cause, not confirmed: Linux frees a process's memory before it
  closes its sockets.
