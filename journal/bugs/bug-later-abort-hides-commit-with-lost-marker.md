# One later abort hid a committed transaction whose marker was lost

**Found by** the model that wrote [the first fix for lost commit markers](bug-lost-marker-hides-committed-transaction.md), as its limit.

**How it showed.** `group recover` lost only a commit marker. The transaction's intact records stayed hidden if any other producer had aborted in that partition before the next marker of its own,
or if its producer had since aborted one transaction and committed another in other partitions.

**Cause.** Each source of the outcome had one number for the whole history: a marker's distance to the *partition's* previous abort, and the coordinator's *latest* run of commits.

**Fix.**

- A marker's distance now leads to its own producer's previous abort. All three readers already asked only about that producer, so the format and the readers are unchanged.
  A leader tracks the last abort of 256 producers (`replica/recent_aborts.go`). An abort that has left this list, or is in a page of the index when the term starts, counts for every producer.
- The coordinator keeps 32 runs of commits for each transactional ID. Its own recovery used to clear the run, and now only ends it, so it still knows the commits before its loss.
  A model that had not written the code had meanwhile shown that loss with no abort at all, after a lost majority.

| Rejected | Why |
|---|---|
| Follow the distances from one intact abort marker to the next | It needs no memory, but fails if the lost range also holds an abort of another producer |
| Read the index's pages before each marker | A disk read in every commit |
| Every outcome of an ID | The record is rewritten in each transaction, so it would grow without bound |

**Cost.** Tag 5 of a transaction's record, from cluster version 6: two varints for each earlier run, and 16 bytes of memory. A producer that never aborts has none. A leader holds up to 4 KiB for each partition with aborts.

**Open.** The transaction still counts as aborted once every copy of its outcome is gone:

- before its producer's next intact marker in the partition, that producer has aborted there, or more than 256 others have, or a page of the index was written and the leader then changed;
- or there is no such marker, and its producer has since gone from an abort to a commit 32 times, or its ID has expired.

The surviving bytes are then the same whether the lost marker was a commit or an abort, and an abort must stay hidden. More copies only move that bound.
`TestPageOfForeignAbortsDoesNotHideATransactionWithALostMarker`, `TestCoordinatorKnowsACommitAfterAnyNumberOfAborts`

**Tests.** `TestRecoveryKeepsACommitWithALostMarkerAfterLaterAborts` on real processes, `TestAbortOfAnotherProducerDoesNotHideATransactionWithALostMarker`, `TestMarkerNeverOmitsAnAbortOfItsProducer`, `TestCoordinatorKnowsItsLatestRunsOfCommits`.
