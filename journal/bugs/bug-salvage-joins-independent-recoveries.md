# A salvage joins two independent recoveries (partly open)

**Found by:** the model that fixed [the join of two generations](bug-salvage-joins-two-generations.md), by reading. Another reproduced it on real processes.

**Symptom:** A node recovered a group on its own, was abandoned by a second recovery, returned and was rebuilt. After damage to its one WAL write of the tombstone
and the new base, a third recovery put three abandoned records at the offsets of acknowledged ones. As a donor, it filled the source's gap with one.

**Cause:** Only a later generation revealed a successor, and two recoveries within 18 hours that know nothing of each other can share one.

**Fix:** Every later leader holds a committed entry. A record whose previous terms skip the term of the proven commit therefore starts an empty replica too.
Two more cases replaced acknowledged records on real processes, and a third model fixed them:

- The writes that name the previous terms were damaged too. A replica keeps its store, so a store that no earlier base names shows that a successor exists.
  After a lost write, each new term of a recovered group then starts an empty replica, unless its previous terms link it to the log. That also covers WALs of release 0.3.0.
- A source that had lost its base filled a gap from an abandoned node that was not rebuilt. The source's previous terms show the first term of its generation.
  A copy that has committed an earlier term of that generation now counts as abandoned.

**Cost:** As for two generations, records from before both recoveries that only the abandoned replica holds are named as lost. A successor that only its store
reveals gives up its earlier WAL records in the same way if it also loses both writes of a later election. A salvage lists the stores once if it has lost a write.

**Open:** Each case needs two recoveries that know nothing of each other.

- A source that has lost its base and every write with previous terms takes an abandoned node's records. The plan names that node. The copies cannot decide this:
  `TestIntactWritesDoNotShowWhetherADonorRecoveredIndependently` builds the same intact writes from an election, after which the donor's record is the acknowledged one.
- A rebuilt node that has also lost the base and the leader's entry of its own recovery keeps that recovery's records if no intact write of the successor names the previous terms.
  Applying the rule of the store after a change of generation too fixed that, but gave up intact records after one ordinary recovery:
  `TestRebuiltReplicaWithoutABaseKeepsItsRecordsBeforeALostElection`.
- A catalog cannot pass a gap. If a rebuilt `metadata` replica loses its base before its segments hold the catalog, and no other node survives, the abandoned
  catalog is the only whole one. The recovery uses it and says that it may be old. Dropping it would leave the cluster without any catalog.

**Tests:** `TestSalvageKeepsNoRecordOfAnAbandonedRecoveryOfTheSameGeneration`, `TestSalvageDropsAnAbandonedRecoveryThatALaterStoreReplaced`,
`TestSourceWithoutABaseTakesNoRecordOfAnAbandonedRecoveryOfTheSameGeneration`. Expected failures: `TestSourceWithoutPreviousTermsTakesNoRecordOfAnIndependentRecovery`,
`TestSalvageWithoutBothBasesKeepsNoRecordOfAnAbandonedRecovery`, `TestSalvageOfACatalogKeepsNoRecordOfAnAbandonedRecoveryOfTheSameGeneration`.
