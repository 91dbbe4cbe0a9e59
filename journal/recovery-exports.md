# A recovery exports what it omits, and refuses ambiguity

## Problem

`group recover` rebuilt a log from damaged WALs by inference: whether a skipped term had a leader, whether a replica was the
sole voter, whether a quorum had accepted a discarded tail, whether a successor had started in a lost write. Each rule
ended one failing case and left its neighbour. Eleven expected failures remained, and three tests showed pairs of histories
whose intact bytes are equal although the right answers differ. No inference can pass both. A wrong guess was final, because
the recovery then deleted the other copies.

## Options

| Option | Why not, or why |
|---|---|
| More evidence in the WAL | It helped once (the previous terms, written twice). It cannot help old WALs, or damage that covers both copies |
| Keep every old replica and quarantine | Terabytes for the operator to compare by hand, and a WAL is not a readable format |
| Always keep unproven records | An offset can silently hold a record that a later leader replaced |
| Never keep them | Loses the usual case, in which no leader replaced anything |
| **Export everything omitted, and ask where the bytes do not decide** | A wrong decision costs an offset, not a record |

## The salvage

It reads the records into a list with holes, and applies them only at the end, so nothing has to be reverted. Two rules join the
sides of a lost write. An uncommitted entry needs its term in the next record. The whole log needs generation 0, or a term
in common; otherwise the next record starts a second copy, and the planner compares the two like copies on different nodes.
`raft` keeps only a record decoder and four setters.

A log that has reached cluster version 5 needs only the same generation, because each recovery then takes a new one. The first version did
not ask for the version. On real processes, two damaged writes around an election then made a recovered group's whole history unproven.
A copy that has lost its base may have lost its version too, and still needs a common term.

Wrong guesses that the model found:

- Splitting at every change of generation made one lost write enough to ask the operator, if it held the first election
  after the replica's own recovery. The replica's own term, and the next one, now count as common terms.
- With one copy for all logs without a base, the middle one of three was only exported. Each is now a copy.
- A log that began after a lost base and had only a leader's entry outranked a whole copy, and would have recovered an empty group.
- `--unproven keep` filled a gap with a record of generation 0, although a third copy showed that generation 1 had started before it.
- Above 16,000 seeds, a base confirmed a batch that a recovery had cut, and a kept batch beyond the log's end crashed the plan.
- Joining a WAL without a base only to a store of its own generation failed at seed 86: the source of a recovery keeps its old store.

Without comparing forks, a damaged copy took records from a history that a rolled-back disk had split off. Committed terms that
are out of order between two logs now disprove that.

## What real processes found

Three nodes took appends between leader transfers, lost one or two disks and up to 24 WAL pages, and were recovered twice. Each intact
acknowledged record then had to be in the log once, after `append-displaced` had run twice on every directory. The first 18 runs found three bugs:

- Two quarantined WALs named one store, and the order of their random directory names decided which one counted. The second recovery
  silently returned to the first generation. The export had saved the newer records.
- The inexact term starts that a salvage leaves counted as a fork, so a node exported records that the log held.
- `append-displaced` then appended those, because it had stopped comparing at its own first append. That limit now holds per generation.

With 40-byte values, records seemed lost although their pages were intact: both copies of their compression dictionary were damaged.
With incompressible values, 71 of 72 recoveries passed. In the other, the second recovery omitted a record that had been appended again;
see [a copy that is displaced again](#a-copy-that-is-displaced-again).

A second test used five nodes, three recoveries in a row, absent nodes, compaction, full disks and kills during the command. Its random runs lost
nothing. Reading the code found three bugs, each of which then showed on real processes:

- **A loss without a flag.** A node missed one recovery and took part in the next, after a restart of all nodes. Compaction had emptied the reused offsets, and
  an empty range counts as holding every term between its neighbours. The node exported nothing, and its replica was deleted. The model has no compaction.
  Exact terms for empty ranges would need the term starts, which retention trims and a salvage makes inexact. A replica of another generation is now kept whole.
- **One damaged block hid a whole directory**, even the copies in its WAL, because the reader stopped at the first error. It now merges all sources by term and
  offset, and reports errors last. That also sorts an export in which a compacted store's file overlaps its WAL's.
- **A replaced value won.** After a compacted replica, an export appended the older values and skipped the newer ones as duplicates.
  In a compacted topic, a duplicate that precedes the run's previous append is now appended again, by a producer that is named after that offset.

## The export

The export must not depend on the salvage, or one mistake would defeat both. The source lists the offset ranges of each term from
its batches' own headers, after its gaps are filled. A bisection does that in about 30 reads per term, so a donor's segments
need no full scan. Each node then scans every WAL record of the group, those of replaced entries and removed replicas included,
and exports the batches whose term and offset are not in the list.

| Option for the files | Why not, or why |
|---|---|
| A segment store | It holds one batch per offset, and an export can have several |
| One directory on the source | Simpler for the operator, but a node that returns later needs its own anyway |
| **Checksummed files named by term, offset and CRC** | A repeated export rewrites the same files |

Since every reachable replica exports first, all of them are deleted afterwards. Only an abandoned node's replica is still kept whole.

The price is noise: a WAL also holds batches that an ordinary leader change replaced, which nobody acknowledged. Telling
those apart is the inference that this design removes.

## Appending again

| Option | Why not, or why |
|---|---|
| A progress file | A crash between the append and the file duplicates, and each node's directory would have its own |
| One named producer, with the offset as its sequence | Only the last five sequences are answered exactly. With offsets 10 to 20 from one node, 5 to 9 from another would be refused |
| A header that marks the record | Changes the record, and retention removes the mark |
| **One named producer per batch, named by a hash of its term, offsets and records** | Any run from any directory repeats the same appends. It costs one round trip and up to 100 bytes for each batch |

A whole replica also has records that the log holds, so each batch is first compared with the log at its offsets. Equal content
could also be a record that the command itself appended there, so the comparison ends at the lowest offset of its own appends.

### A copy that is displaced again

A copy has another term and offset than its original, so only its producer links the two. A recovery that omits the copy loses that producer,
and the command then appended the original and the copy.

| Option | Why not |
|---|---|
| Name the producer by the content alone | Two acknowledged batches with equal records and timestamps would become one, which is a loss |
| Export the producer's name from the WAL | Segments lack it, so another node's directory would still duplicate |
| A header with the original's hash | A copy that compaction has split would have one name for two appends |
| **A header in each record with its group ID, original term and offset** | Chosen, after a first rejection because it changes the record. The producer is now a hash of the records with that header, and without offsets |

The first version left timestamps out of that hash but still sent them. With `LogAppendTime`, the copy then got 409 as a retry with other content; the second sent none there.
The producer then depended on the topic's setting, and a run after a change of `message.timestamp.type` appended every record again. The header now also has
the original timestamp, which replaces that of a copy stored with `LogAppendTime`.

In a compacted topic, a copy that repeats an earlier one to keep the order has the same producer. If a recovery omitted only that repetition, it was skipped,
and the older value stayed last. The batches that the log has kept now count for the order too (`TestDisplacedRepetitionOfAValueIsAppendedAgain`).

A partly compacted batch had another hash than the whole one, so its records were appended once more. Each record now has its own producer, which also deleted
the splitting of large batches. It costs one round trip and one producer per record, where a batch used to share them. Doing so only in compacted topics
would again make the producer depend on a setting. That alone did not end the repetitions, because the order was kept across all keys; it is now kept per key.

The header also tells a consumer where the record came from. It has two costs: a record within about 65 bytes of 4 MiB can only be printed, and an application that
republishes such a record unchanged into the same group makes it count as a copy.

## Producers

`--forget-producers` is required if the log keeps an offset whose entry no survivor applied and no `named-producers` file covers. A group
without named producers has no such file either, so it is asked too. Writing an empty file for each group would avoid that question,
at two syncs per group and start. It would not prove that a file is current, because a full disk skips it.

The file also records the count of evictions. Without it, the loss of every WAL and of the last producer files looked like a group that had evicted nobody.

## No flag for the unknown tail

Every recovery may lose records after the end of the longest surviving log. A flag that is always required would be copied
into every script, and then also accept the losses that the plan can name.

## Result

Both models pass 100,000 seeds (`go test ./internal/admin -run FromDamagedWALs -salvage-seeds 100000`), and the audit's scenarios `salvage`, `recover`
and `recover-gaps` pass without the new flags. `raft` lost 426 lines, but the export and its command added more than the salvage saved: about 660 lines in total.
The comparison of a returning node's quarantined copies still uses the salvage. An export cannot replace it: that node may return after compaction or
retention has emptied the reused offsets.
