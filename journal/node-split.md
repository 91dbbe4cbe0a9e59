# Splitting the node

## Problem

At 3d63ece `Node` had 58 fields and 237 methods, and 51 of its 58 files formed one call cycle. Any file could write the
WAL's position or call any method of `raft.Group`. Admission was a callback from `replica`, whose `true` meant proposed,
duplicate or refused; that let a later batch overtake a refused one.

## Decisions

Only the chosen options were built.

| Question | Options | Choice |
|---|---|---|
| State per replica | (a) One `shard` with a private `group`: keeps append, read, retention and backfill in one object. (b) A table of handles in each package: each must follow every creation and removal, and callbacks outlive removals. (c) Typed attachments on one `group.Group` | (c). An access is an index and a type assertion. The cost is a registry filled during package initialization |
| Calls between components | Concrete types, or interfaces declared by the consumer | Interfaces. Heartbeats carry health, and health reads peers, so concrete types cannot be ordered |
| Notifications | Subscriptions, or one file | `node/events.go`, because the order of the reactions matters |
| Queries of consensus | An embedded interface, or delegating methods | Delegation, which the compiler can inline. `Propose`, `SaveHeldEntries` and `EncodeBase` of `raft.Group` are unreachable |
| States of a replica after a start | Unverified, floored, active, diverged | Those, and *polled*: a copy can learn its floor before it is confirmed, and must give up its votes exactly once |

## Method

Functions that touched several owners were first divided within the package. A throwaway program then used `go/types`
to move each declaration and field to its owner, derive the interfaces from actual use, and list every write across a
package boundary. Seeds 1 to 100 had the same fingerprints (all frames, log lines and disk bytes) after each stage.

## Cost

Three alternating runs of `bench/scenarios/steady.yaml` with `--kernel`, 15 s each, on a quiet 32-core machine:

| Commit | CPU per append, µs | p99, ms |
|---|---|---|
| 066bcf9 | 213 / 206 / 205 | 12.0 / 7.5 / 8.8 |
| 8171baa | 209 / 207 / 210 | 8.0 / 7.9 / 8.3 |

## Checks

`Node.CheckInvariants` recomputes the maintained totals after every simulated batch. It returns an error and has no
build tag, so the simulator runs the shipped code and a server pays nothing. At 9d78967, seeds 1 to 12 took 2.91 / 2.98 /
3.03 s of CPU without it and 3.21 / 3.21 / 2.97 s with it, alternating on a busy machine. Eleven planted accounting bugs
in nine packages each failed by seed 4, within 6 simulated seconds. The slots of flush and compaction are only bounded
while a store opens or closes, because a closed replica is in no table. Totals whose parts live in closures, such as
`coldBytes`, `encodeCount` and `servedCount`, are not checked.

`rollback/model_test.go` runs the real detector and one real replica of three through every order of confirmations,
polls, replication, the timeout and a fork: 132 states for an original directory and 37 for a copy. It catches two wrong
cells of the table, a missing floor and a missing abstention. Membership changes, unreachable peers and the marker
file are left to the simulator.

## What remains

- Imports are ordered, but calls are not: most components read the catalog and several read health, through interfaces.
- `rounds` and `raft` write fields of `raft.Link`, which `peers` holds.
- The fields of `group.Group` and `peers.Peer` are exported, and read-only by convention alone.
- Whole-node tests reach private fields by reflection, and some constants and methods are exported only for them.
