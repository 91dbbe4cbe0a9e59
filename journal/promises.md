# The promises of 0.5.0, and their checks

A model that wrote none of the code took this list from the requirements and from docs/. It gives each promise in short; the linked page has the exceptions.

- An *audit* check is a scenario of [test/audit](../test/audit/README.md), on real processes. "All" means that every run makes that check. [audit.md](audit.md#release-050) has the runs.
  "Passed" is about the promise's own checks on the final code; 14 runs on starved processors also missed a timeout.
- Any other check is a test or a directory of tests. Their result is that of the CI, and their authors also wrote the code.
- **None** means that no automatic check covers the promise as a whole.

## The requirements

| Promise | Check | Result |
|---|---|---|
| An acknowledged append is synced on a majority, and survives any crash | Audit: all; `power`, `majority`, `aged-syncs`, `deferred-power` | Passed |
| All replicas have the same records in the same order, also after a snapshot | Audit: all, by a scan of every replica and `cluster verify`; `catch-up` | Passed |
| A leader's reads reflect every acknowledgement; a follower labels or refuses its own | Audit: all; `stale-leader` | Passed |
| No append is half applied, and a retry is written at most once | Audit: all; `overload`, `eviction`, `expiry`, `add-groups` | Passed; `eviction` and `expiry` before the freeze |
| A catch-up caps its bytes in flight, and chooses between entries and a snapshot | Audit: all check the cap; `long-catch-up`. `test/faults` F01 to F03 | Passed |
| 400 returning groups keep the commit latency within 50 ms, at 300,000 appends/s on 60 servers | Measurements only, and only of the p99 | See [performance](../docs/performance.md) |
| An overloaded or outdated leader steps down, and its log stays bounded | Audit: `slow-leader`, `log-bound`, `slow-follower`. `test/faults` F04 to F09 | Passed |
| Leadership changes at most once a minute. The manual exempts leaders that fail | Audit: all check each transfer; `overload`, `flapping` and `moving-slow-disk` check every change | Passed, except one run of `moving-slow-disk` with a stalled WAL |

## [Disks and recovery](../docs/guarantees.md)

| Promise | Check | Result |
|---|---|---|
| The loss of a minority of disks loses nothing; a rebuilt node votes only after its catch-up | Audit: `wipe`, `replace-disks`, `data-loss`, `reuse` | Passed |
| A restored, copied or moved directory loses nothing, and of two copies at most one votes | Audit: `rollback`, `snapshot`, `restore`, `restore-running`, `twins`, `move-directories` | Passed |
| A damaged record is never served, and another replica repairs it | Audit: `live-damage`, `deferred-damage` | Passed |
| The scrubber reads everything within a week | Unit tests of `internal/node/scrub` | CI |
| With several data directories, an empty or foreign one is refused, and an abandoned or older one makes the node rebuild | Audit: `directories`, and `-disks` with `power` and `mixed` | Passed |
| A full disk stops appends but not the node, and a shorter retention frees it | Audit: `full-disks`, `full-start`, `deferred-full` | Passed; `deferred-full` not run |
| A recovery keeps or exports every intact record, asks before each loss, and fences absent nodes | Audit: `recover`, `recover-gaps`, `salvage`, `forgotten`. `test/recover_*` for exports and choices | Passed; `forgotten` before the freeze, `recover-gaps` not run |
| Wiped seeds with `cluster-id` found no second cluster | Audit: `replace-disks`. `TestWipedSoleSeedThatStartsFirst` | Passed |
| A backup has every earlier acknowledgement, producers, offsets and users; one topic can be restored under any name | Audit: `backup`. `test/backup_*`, `test/restore_topic_producer_test.go` | Passed; one backup failed on starved processors |
| A rolling upgrade and a rollback before finalization lose nothing; afterwards 0.4.0 refuses the directory | Audit: `rolling-restart` and `downgrade` with `-previous-binary` | Passed |
| Data and backups of every format open | `test/fixture` | CI |

## Logs and topics

| Promise | Check | Result |
|---|---|---|
| Compaction keeps each key's latest record, and a deleted key stays deleted | Audit: all | Passed |
| Retention deletes nothing early, not by previous settings and not by one wrong clock | Audit: all; `retention`, `delete-records`, `clocks` | Passed in all; `clocks` before the freeze; the other two not run |
| A replaced value is erased by `max.compaction.lag.ms` | Audit: `deferred-erasure` | Passed |
| A deleted topic acknowledges no append, and its successor shows none of its records or offsets | Audit: `recreate`, `undelete` | Passed |
| [An undeletion](../docs/operations.md#undo-a-deletion) brings back records, producers and consumer offsets | Audit: `undelete`. `test/undelete_test.go` for the offsets | Passed |
| An idle group keeps all four guarantees, also for fetch sessions | Audit: `-idle-groups` with `stale-leader`, `aged-syncs`, `power` and `mixed` | Passed |
| [A key lookup](../docs/http-api.md#get-the-latest-value-of-a-key) is linearizable in its partition, or says that the key is ambiguous | Audit: all. `test/latest_value_*` for growth and partitioners | Passed |
| A command with a version never runs after a later one | `test/command_versions_test.go`, `test/delayed_deletion_test.go` | CI |

## Clients

| Promise | Check | Result |
|---|---|---|
| A refusal wrote nothing; other records at a used sequence are no retry; an unverifiable retry is not acknowledged | Audit: all | Passed |
| Named HTTP producers get the documented answers; a tail resumes without a gap or repetition | Audit: all | Passed |
| [A transaction](../docs/transactions.md#guarantees) commits in all partitions or none, with its offsets, and fences earlier producers; none hangs | Audit: `-transactions`, both protocol versions. `test/faults` for late requests | Passed |
| `read_committed`, HTTP reads and lookups return no aborted record | Audit: `-transactions` | Passed |
| OffsetFetch reflects every acknowledged commit, and a consumer group receives every record | Audit: all, with franz-go, sarama and Java | Passed |
| [The consumer protocol](../docs/consumer-groups.md) migrates under load, and fences the commits of a previous owner | Audit: all; the copy of `-transactions`. Only the coordinator's tests check that no partition has two owners | Passed |
| Stock clients with the listed settings, Connect, Streams, MirrorMaker and Kafka's tools work and lose nothing | Audit: all, for four clients. `test/external/clients` | Passed; Java in four runs |
| [The proxy](../docs/deployment.md#the-proxy) closes the connections to a silent node | `TestHAProxyKeepsClientAddressesAndClosesConnectionsToASilentNode`, `test/external/deployment`. The audit's own proxies are not HAProxy | CI |
| Requests beyond a limit get the documented refusal, and memory stays within `memory-limit` | Audit: `limits`; all check the memory. `test/memory` | Passed |
| Quotas slow only their user | `test/quota_test.go` | CI |

## Operation and security

| Promise | Check | Result |
|---|---|---|
| SIGTERM, a drain and a rolling restart hand leaders over; `safe-to-stop` is right | Audit: `terminate`, `drain`, `rolling-restart` | Passed; `drain` not run |
| No rack holds a majority; new, dead, loaded and decommissioned nodes gain or lose replicas | Audit: `racks`, `add-server`, `dead-node`, `load-moves`, `decommission`, `moves` | **Not run**, except `moves` before the freeze. CI: `test/moves_test.go` |
| Existing topics work without the metadata group | Audit: `metadata-outage` | **Not run**. CI: `test/faults` |
| Whatever no ACL grants is denied; a revocation that has succeeded holds on every node; no password is stored | Audit: `-tls`, `revocation`. `test/grants_test.go`, `test/external_logins_test.go`, `test/audit_log_test.go` | Passed |
| The status, `/readyz`, metrics, alerts and the dashboard say what the manual lists | Audit: all wait for the status. `test/status_test.go`, `test/external/monitoring` | CI |
| The commands, their exit codes and the README's demo work as written | `test/cli_*` | CI |
| The package, the compose file and the chart deploy a cluster | `test/external/deployment` | CI |
| A cluster in three sites, or a standby, survives the loss of a site | **None** between real sites; see [second-site.md](second-site.md) | |

## Where the manual promises less than the requirements

- Three kinds of restored disk can lose acknowledged appends, and so can a recovery from a lost majority.
- A follower's answer to a Kafka fetch has no label. It refuses instead, unless it is within about a second of the leader.
- The one-minute rule does not apply to a leader that fails, stops or commits nothing for 2 s. An overloaded leader stays if no replica would do better.
- The 50 ms are a p99, and the [known issues](../docs/known-issues.md) list loads that miss them.
- Some stock clients give up or renumber their sends, and deduplication [has limits](../docs/guarantees.md#limits-of-deduplication) there.
