# A recovery dropped an intact entry before a skipped term

**Found by.** The project's own documents admitted it; a model that had not written the code then reproduced it.

**How it showed.** A damaged write of another group, followed by a failed election, turned an acknowledged append into a gap.

**Cause.** The lost write might have held a leader of the skipped term, whose entry would have replaced the append.

**Fix.** A leader's entry takes an index but no offsets, so the next batch's offset shows such a replacement. The salvage keeps
the entries, and is repeated without them if the offsets disagree. If no batch follows, or a replacement of several entries has
exactly as many offsets, an unacknowledged record can stay at a lost offset. No fix is possible: the intact writes are the same
if the lost term had no leader, and dropping the entry then loses an acknowledged record.

**Cost.** The WAL is read twice in the rare case.

**Tests.** `TestSalvageKeepsAnEntryBeforeATermWithoutALeader`. `TestSalvageKeepsNoReplacedEntryAtTheLogEnd` is an expected failure.
