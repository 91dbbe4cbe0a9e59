# Checks of release 0.5.0

A model that had not written the release ran these on 68409b15, and again on d84cc46f, which has the first two fixes that they led to. The figures are those of the second run.
The machine had 32 cores and a load average of 80 to 240, so the runs show correctness, and no latency.

| Check | Result on d84cc46f |
|---|---|
| 183 reproductions of past faults, kept outside the repository | All pass at the first attempt; 41 are [adapted](#adapted-reproductions) |
| Fresh data of seven earlier builds, and backups of five | All open whole |
| Upgrade from 0.4.0, rollback, second upgrade and finalization under load | 1,043,381 records acknowledged; no Kafka append failed, and no record is lost, duplicated or reordered |
| Three nodes from the Debian package | 563,114 records acknowledged through a kill and a pause; none failed or is lost |
| `go run ./cmd/pacelog dev --demo` in a fresh clone | Verified, in 90 s. The README's other command is a step of CI |
| Simulator, 3,900 seeds from 900001 | None fails |
| `TestSixHundredServers` | Passes in 790 s on three processors, with 18 GiB |

3e71c97a then changed the poll of a starting replica, and only these ran on it:

| Check | Result on 3e71c97a |
|---|---|
| Upgrade and rollback under load, while one topic was created, read and deleted 207 times | 602,001 records acknowledged, with no failed Kafka append and none lost or duplicated. One deletion timed out with an unknown outcome during the upgrade; its cause was not examined |
| Simulator, 1,200 seeds from 910001 | One failure, which was the checker's |

## What they found

| Find | From | State |
|---|---|---|
| [A restored snapshot on a full disk was accepted after 128 restarts](bugs/bug-rollback-accepted-after-128-restarts.md), which lost an acknowledged record. 0.4.0 has it too | Seed 621 | Fixed. Its reproduction with processes passes on d84cc46f |
| [A node with one core committed a quarter less than 0.4.0](small-nodes.md) | The output of a reproduction that passed | Fixed. In one later run it committed 30,500 to 33,600 appends/s |
| [A restored copy can lead a topic during its deletion](bugs/bug-copy-outvotes-deleted-replica.md) | Seed 700126, one of 1,500 on 7a1c8c25 | Fixed in 3e71c97a |
| The simulator looked for a retained WAL file only in the first data directory, and reported it missing although it was in the second | Seed 910482 | The check is [corrected](changed-tests.md) |

The first fix, 7a1c8c25, also rebuilt the undamaged successor of a superseded boot. It had been checked with the node's tests and with seeds, but not with the simulator's directed tests, of which `TestLaterBootIsNotTakenForATwin` failed in CI. 1f44cc3f corrects it.

## Formats

460d414e introduced format 5. Each build wrote 129,000 records to three nodes with librdkafka: JSON with headers, random bytes, and keys with tombstones. One node missed nearly half of them and a compaction.
All nodes were then killed, and started with the new build. Every remaining record's offset, key, value, timestamp and headers, the consumer offsets and a named producer's retry were compared, and again after `finalize-upgrade` and another kill.

| Format | Builds | Backup |
|---|---|---|
| 1, 2 | 4b75c91, 3d63ece | Those releases have none |
| 3 | ec953b9 | Restored as written, and after the new build had continued it |
| 4 | 3c06bf10 | The same |
| 5 | 59f1f94a, ea1ff983, 68409b15 | The same |

68409b15 also wrote the first fixture with two data directories per node.

## Upgrade

Six nodes in three racks ran with TLS. `cluster rolling-restart` moved them from 3c06bf10 to the new build, back, and forward again; its `--exec` replaced the process, and installed no package.
Before the rollback, a topic was deleted, recreated and grown, another was compacted, a user was revoked, a node was killed, and 0.4.0 verified a backup of the new build. After the finalization, 0.4.0 refused a data directory.

The load was an idempotent librdkafka producer with a consumer group, two of 0.4.0's `pacelog bench` with single JSON records and with 200 kB batches of random bytes, and a named HTTP producer that repeated every fifth append.

## The package

The package was unpacked, not installed, so neither systemd nor the maintainer scripts ran. Its binary ran without privileges, with its own configuration files and the commands of its proxy unit, first as one node and then through the steps of docs/deployment.md.
With 2,000 partitions, librdkafka and `pacelog bench` appended through the proxy while one node was down for 30 s and another was paused for 15 s.

Two sentences were missing from the manual: the single node also needs `cluster init`, and `cluster status` with a node's intact certificate directory asks for a login.

## Adapted reproductions

Each adaptation follows an upgrade step of the changelog or the command's own answer, and keeps the final check. No program that follows the manual of 0.4.0 broke in another way.

| Change | Adaptation |
|---|---|
| `group recover` needs a flag for each risk | Only the flags that its refusal names, and `--abandon-nodes` for the lost nodes |
| A deletion or a shorter retention needs `If-Match` | The delayed request carries the version from before the fault. Without it, two reproductions passed only because of the 428 |
| A CSV file needs a header; `acl add` names one topic | The header; `--type any --prefix` |
| A repeated flag is an error | One `--rack` |
| A cluster needs two seeds | Two seeds, of which one returns empty |
| A deletion without a majority is refused; `cert revoke` names a stopped node | Both answers are required, and the deletion is repeated |
| A rolling upgrade starts at 0.4.0 | The cases without finalization start there, instead of at 0.2.0 |
| A change of settings can outlast its timeout, as in 0.4.0 | It is repeated |

All ran with `memory-limit` at its former default of 512 MiB, which some triggers depend on. Three that measure latency had eight exclusive cores.
Their controls and the release that they fail on were not run, so a pass does not show that each trigger still occurs.
