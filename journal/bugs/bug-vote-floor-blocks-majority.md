# A vote floor left a healthy majority without a leader

**Found by.** A model that had not written the code, testing the fixes of recovery and backup.

**How it showed.** No append succeeded for 60 s when the longest log was on a node that lost its large packets, or in a moved directory
that could not campaign. Release 0.3.0 took 5 s.

**Cause.** The [lasting vote floor](bug-vote-floor-expires.md) followed any voter that answered polls.

**Fix.** A holder that has blocked a majority of answering voters for 10 s counts as failed, like one that is down. Time in which it
reports that it reaches no majority does not count, so a healthy holder behind a partition still protects its log.
A plain timeout would bring the loss back. Counting copies cannot decide either: the restarted voter may be the one that completed the commit.

**Cost.** Such an election takes 10 s. After a restored snapshot, an append is lost if its only reachable holder also cannot deliver it,
or is partitioned and runs release 0.3.0.

**An isolated holder.** With five voters, one down and the holder reachable only from a restarted voter, the other three elected nobody. They cannot tell
that run from a restored snapshot. The restarted voter now copies the holder's checkpoint and entries without a leader, and can then win.
Its log stays a prefix of some leader's log, only becomes more up to date, and is acknowledged to nobody.
If the holder is isolated and also cannot send on the bulk lane, the floor stays: the alternative is the loss.

**Tests.** `TestMajorityElectsWithoutAHolderThatCannotDeliver`, `TestMajorityElectsWithoutAnUnconfirmedCopy`,
`TestVoteFloorLastsWhileNoMajorityHearsItsHolder`. `TestMajorityElectsWithoutAnIsolatedHolder`,
`TestVoteFloorLastsWhileAnIsolatedHoldersLogIsUnavailable`.
