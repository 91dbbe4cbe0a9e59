# The test module and CI

The lab, the simulator and the history checker sat beside the product under `internal/`. The product's `go.mod` therefore required sarama,
chromedp, go-fuse, porcupine and kfake, and marked all 55 requirements indirect. CI never ran the planted bugs, the audit or the fuzzers.

## Layout

`test/` is now the module `pacelog/test`. Its path lies below `pacelog`, so it may still import `pacelog/internal`.

- Without `go.work`, every documented command would need `-C test`, and no single `go test` would run all short tests. With it, the pattern `work` does.
- `bench/` has a workspace of its own. In the shared one, the requirements of dragonboat and NATS would take part in selecting the product's versions.
- The package is built with `GOWORK=off`, so only the product's `go.mod` decides what is shipped.
- testify, goleak and rapid stay in the product's `go.mod`, because tests inside its packages use them.

## What was merged, and what was not

`localcluster.Process` launches for the demo, the test cluster, the lab and the comparison. Pausing and wiping moved to `localcluster.Node`, beside
killing. The pause flag belongs to the process, so a restart no longer has to clear it, as the test cluster and the lab each did.
Network and disk faults already had one implementation per layer (`lab/throttle`, `lab/sandbox`), and got no further wrapper.

`clientcheck` moved into `history`, but its ledger keeps its own check. `History.Check` needs each attempt's partition and times, which stock client
libraries do not report, and it rejects the duplicates that a client causes by resending in a new epoch.

`kafkatest` replaces three raw clients in tests. The load generator keeps its own, because it is shipped and on the measured path.

## Planted bugs

Each bug used to run seeds and then every directed test, one bug at a time, after 1,000 seeds on the unmodified source. Now the directed tests run first,
for several bugs at once, and stop at the first failure. Only survivors run seeds. A catching seed is replayed on the unmodified source, which replaces
the 1,000 baseline seeds. The seed limit rose from 1,000 to 5,000: it costs nothing once a bug is caught, and since every change to the node changes
what a seed does, a bug that 1 seed in 250 catches would escape 1,000 seeds in 2% of commits.

Directed tests caught 52 of the 64 bugs, and seeds up to 72 caught the other 12. The run took 26 CPU-minutes, and 5 minutes with 4 workers on a busy machine.
The earlier procedure was not timed.
