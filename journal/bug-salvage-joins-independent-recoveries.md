# A salvage joins two independent recoveries (partly open)

**Found by:** the model that fixed [the join of two generations](bug-salvage-joins-two-generations.md), by reading. Another reproduced it on real processes.

**Symptom:** A node recovered a group on its own, was abandoned by a second recovery, returned and was rebuilt. After damage to its one WAL write of the tombstone
and the new base, a third recovery put three abandoned records at the offsets of acknowledged ones. As a donor, it filled the source's gap with one.

**Cause:** Only a later generation revealed a successor, and two recoveries within 18 hours that know nothing of each other can share one.

**Fix:** Every later leader holds a committed entry. A record whose previous terms skip the term of the proven commit therefore starts an empty replica too.

**Cost:** As for two generations, records from before both recoveries that only the abandoned replica's WAL writes hold are named as lost.

**Open:** Abandoned records remain if no intact write names the previous terms, because release 0.3.0 wrote the WAL or the first write of entries is damaged too.
A source that has lost its base can also take them from an abandoned node that was not rebuilt. The intact writes then look like those after elections in one log.
A catalog cannot pass a gap, so the rule does not apply to `metadata`.

**Tests:** `TestSalvageKeepsNoRecordOfAnAbandonedRecoveryOfTheSameGeneration` passes with the previous terms, and is an expected failure without them.
`TestSourceWithoutABaseTakesNoRecordOfAnAbandonedRecoveryOfTheSameGeneration` is an expected failure.
