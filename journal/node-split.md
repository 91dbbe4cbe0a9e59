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

## What remains

- Imports are ordered, but calls are not: most components read the catalog and several read health, through interfaces.
- `rounds` and `raft` write fields of `raft.Link`, which `peers` holds.
- The fields of `group.Group` and `peers.Peer` are exported, and read-only by convention alone.
- Whole-node tests reach private fields by reflection, and some constants and methods are exported only for them.
