# A restored snapshot on a full disk was accepted after 128 restarts

**Found by.** Simulator seed 621 on 8a59a946, which reported only that an unused file of an earlier incarnation remained.

**How it showed.** In the trace, a rolled-back node was contradicted and restarted again and again, and was then accepted without a quarantine.
With processes on ext4: node 2 returns with a snapshot of its volume, which is full. Node 1, which holds the acknowledged record, is down, and node 3 is a witness without the record.
3c06bf10 and 68409b15 both exit 128 times, keep running at the next start, and give that record's offset to another one. The packaged unit restarts every 2 s, so this takes about five minutes.

**Cause.** A contradicted node writes `reset_cause` to its identity, which needs a free block. If that failed, it exited and kept no trace.
Each start still added a boot to the preallocated WAL, which keeps 128. A witness accepts a history that no longer reaches back to its position, because the witness may have been away for that long.

**Wrong guess.** The failure was first taken for a harmless leftover file.

**Fix.** Either part alone passes its case of the test.

- A witness rejects every history that contains the last boot that it has contradicted (7a1c8c25). It forgets that boot when it restarts.
  That first version also rejected the undamaged successor of a boot that had merely been superseded, which `TestLaterBootIsNotTakenForATwin` caught. The rule now applies only to a history that no longer reaches the position (1f44cc3f).
- A node that cannot write its identity creates an empty marker whose sequence is ahead of every WAL (ee29d214). That needs no free block, and the next start quarantines the data before it adds a boot.

| Rejected | Why |
|---|---|
| The witness stores that the whole incarnation is contradicted | The original volume could then not return after a snapshot was started by mistake |
| A witness rejects any history that does not reach its position | Healthy nodes would be rebuilt when a witness returns from a long absence |

**Two paths remained.** The node was still accepted if it could not even create an empty file, started 128 times, and every witness then restarted; or if it started 128 times without reaching a witness.
Both came from the history that no longer reached the witness's position.

**Second fix.** From cluster version 6, a node stores for each peer the newest boot that this peer has confirmed. Its history keeps those boots, the first one, the four after each, and the last 128.
A peer gets the history from its own confirmed boot on. A witness of lost writes has a position at or after that boot, so the existing rule contradicts the node, however often it starts.
A peer with an older position has been rolled back itself, and accepts the node. A boot inherits the start sequence of the omitted ones before it, so that each kept boot still shows where it ended.

| Rejected | Why |
|---|---|
| Keep all boots | A node that restarts every 2 s would add 0.9 MB a day to each handshake and each node state |
| Send every peer the history from the first boot | One witness that returns with an old disk would have all other nodes rebuilt |

**Cost.** One WAL record per peer and start. An intact node is rebuilt if a witness has recorded a boot more than four after the last that the node saw it confirm, and then misses 128 more.

**Limit.** A snapshot from before the finalization of version 6 has no confirmed boots, and keeps only the last 128.

**Tests.** `TestRolledBackNodeWithAFullDiskStaysContradicted`, `TestRolledBackNodeIsContradictedAfterManyStartsWithoutAWitness`, `TestIntactNodeIsAcceptedAfterManyStartsWithoutAWitness`.
