# The rules made the code larger

**Problem.** Release 0.5.0 replaces one patch per case by a few rules. The packages that it touches were to end smaller than at 3c06bf10.
**They did not: they grew by 2,188 lines, or 2.8%.** The fixes of 0.4.0 had added about 20,000.

All counts are lines of Go under `internal/`, with comments and without tests, from 3c06bf10 to 4743562e.

| Package | Before | After | Change |
|---|---|---|---|
| `node/recovery` | 2,466 | 3,457 | +991 |
| `admin` | 4,103 | 4,603 | +500 |
| `replica` | 4,935 | 5,320 | +385 |
| `controller` | 4,091 | 4,398 | +307 |
| `cli` | 6,707 | 6,967 | +260 |
| `node/datadir` | 509 | 674 | +165 |
| `kafka` | 6,143 | 6,299 | +156 |
| `api` | 1,325 | 1,466 | +141 |
| `storage/segment` | 4,950 | 5,052 | +102 |
| `node/peers` | 1,456 | 1,532 | +76 |
| `transport` | 1,599 | 1,655 | +56 |
| `loop` | 1,366 | 1,314 | -52 |
| `kafka/coordinator` | 3,217 | 3,139 | -78 |
| `node/group` | 1,101 | 1,017 | -84 |
| `node/compactor` | 1,044 | 937 | -107 |
| `node/metadata` | 2,830 | 2,678 | -152 |
| `raft` | 3,758 | 3,352 | -406 |
| 32 other touched packages | 27,566 | 27,494 | -72 |
| **Touched packages** | **79,166** | **81,354** | **+2,188** |

Salvage moved from `raft` to `replica`, so read those two rows together.

## By rule

Each commit counts for one rule, chosen by its subject, so the split is approximate. A moved or rewritten line counts as both added and deleted.

| Rule | Added | Deleted | Net | What went | What came |
|---|---|---|---|---|---|
| [Fencing](fencing.md) | 1,207 | 486 | +721 | Terms from the clock, the merging of abandoned catalogs, the planning of generations | The lineage in identity and heartbeat, its commit, recovery records, fenced copies as a source |
| [Exports](recovery-exports.md) | 2,536 | 1,851 | +685 | Assumptions about lost elections and successors in a damaged WAL | Exports, their reader, the commands that print and append them, a flag for each risk |
| [Version 5](tagged-fields.md) | 703 | 280 | +423 | Nothing: version 4 is still read and written | Tagged fields, replicated sequence bounds, the [store's marker](store-marker.md) |
| Access fails closed | 590 | 198 | +392 | Logins by an unconfirmed catalog | Process records, unconfirmed revocations, the reset of credentials |
| Typed grants, refused settings and flags | 415 | 155 | +260 | | New checks and a new kind of ACL |
| Refusals of unproven operations | 482 | 400 | +82 | The guessing of CSV headers and columns | Checks of deletions and foundings, terms and consumers of recreated topics |
| Unverifiable retries | 549 | 513 | +36 | Guessed clients, skipped sequences, embedded checksums | The table of clients, errors per record |
| [Peers need version 4](oldest-peer-version.md) | 246 | 280 | -34 | Fallbacks for peers of 0.2.0 and 0.3.0 | The refusal of such peers, and the upgrade with all nodes stopped |
| [Command versions](command-versions.md) | 898 | 1,036 | -138 | Waits for a TCP close, digests of recent commands | Versions, `If-Match`, tickets for a leader of 0.4.0 |
| Irrevocable compaction | 122 | 324 | -202 | The cancellation of a committed point | |
| The search below | 19 | 58 | -39 | | |
| Other | 9 | 7 | +2 | | |

## Why the estimate was wrong

- **It counted only deletions.** Each rule listed what it makes unnecessary, and no rule had a size of its own. Nearly all the named code is gone.
  But a refusal needs an operator's way forward: a flag, a report, an export and a command that reads it.
- **Old peers were expected to free 1,000 to 1,400 lines, and freed about 300.** Most of them cost one optional member or one condition. The bulk of the
  version-dependent code reads stored data, which stays. A rolling upgrade from 0.4.0 also keeps the encoders of version 4 beside the new ones.
- **Fencing was expected to free 1,000 to 1,500 lines, and freed under 500.** It ends the merging of two catalogs. The surviving catalog can still lack
  committed changes, so forgotten groups, lost settings and generations are still needed.
- **Some work replaced nothing:** typed grants, errors per record, refused settings and the store's marker.

## The search for dead code

| Method | Result |
|---|---|
| `deadcode`, and the linters `unparam`, `dupl` and `iface` | Nothing |
| A type-checked list of fields, methods and interface methods without a use outside tests | Three dependencies, two interface methods, a method, an alias, and `catchup.Source.IsVoter`, which served offers of 0.2.0. All are deleted. Most other entries were map keys or JSON members |
| Peer calls without a sender | None. 0.4.0 still sends both `node.relay` and `node.relay-checked` |
| The comments at 3c06bf10 that name an older release | The catalog's index of re-created users, which served nodes that send no user name. It is deleted |
| Repeated runs of 4 or more lines | Imports, declarations, and handlers of different Kafka request types |

**Tried and reverted:** a backup ignores "not found" in its check for forgotten groups, which was written for 0.2.0. Three tests depend on that, because their
fake node gives that answer once its topics are deleted, and the change saves no line.

**Kept:** a backup's tolerance of 0.3.0, because the upgrade of such a cluster starts with a backup. Also a leader's conditions for versions 2 and 3.
A leader proposes version 4 before its first append, but the tests of old logs need those few lines to write them.

## Larger deletions that remain

The sizes are those of today's files. As above, a replacement would cost a part of them.

| Code | Lines | Condition |
|---|---|---|
| `node/metadata/command_ticket.go`, the checked methods, and the writing of `compaction_end` and of version 4's reserved values | 92, and scattered conditions | Peers need version 5 |
| The decoders and apply rules of versions 2 to 4, and the cancellations in `node/group/compaction_limit.go` | 119, and scattered conditions | Old data and backups are converted once, or no longer open |
| The four files for forgotten groups | 434 | A recovery of `metadata` exports such groups instead of offering their adoption |
| `node/group/lost_settings.go` | 182 | After a recovery of `metadata`, groups delete nothing until the operator confirms their settings |
| `node/recovery/displaced_quarantine.go`, and much of `displaced.go` | 287 and 255 | A node that returns after a recovery uses the export too. Today there are two ways to keep omitted records |
| `peer_catalog.go`, `catalog_transfer.go`, `missed_changes.go` and `voter_check.go` in `node/metadata` | 401 | A node without a metadata leader refuses whatever depends on a current catalog, which costs availability |

Each changes a documented behaviour. The two ways to keep omitted records are the best candidate, because no promise would become weaker.

## What the rules cost the main job

Six nodes with emulated limits, 400 groups, 24,000 appends/s, and two nodes that return after 45 s. Three alternating runs of each build on 32 AMD EPYC cores; every record was verified.

| Build | In step, s | Worst 5 s p99, ms | CPU per append, µs |
|---|---|---|---|
| 3c06bf10 | 7.5, 5.5, 5.6 | 28.5, 26.7, 25.2 | 192, 175, 179 |
| df3b4f6f | 5.5, 5.6, 5.5 | 25.8, 29.6, 24.6 | 172, 181, 168 |

No compaction runs there, so the extra snapshots of producers that a compaction point now causes are not measured.
