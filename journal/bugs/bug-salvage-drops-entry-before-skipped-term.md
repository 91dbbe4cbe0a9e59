# A recovery dropped an intact entry before a skipped term

**Found by.** The project's own documents admitted it; a model that had not written the code then reproduced it.

**How it showed.** A damaged write of another group, followed by a failed election, turned an acknowledged append into a gap.

**Cause.** The lost write might have held a leader of the skipped term, whose entry would have replaced the append.

**Fix.** A leader's entry takes an index but no offsets, so the next batch's offset shows such a replacement. The salvage keeps
the entries, and is repeated without them if the offsets disagree.

That could keep an unacknowledged record if no batch followed. A WAL record that starts with a leader's entry now also names
the preceding term and its first index, and the salvage removes exactly the entries that contradict them.

That record now names up to 16 terms, because the lost writes can hold several leaders. The metadata group's salvage, which cannot pass a missing entry, removes
the contradicted entries only if one has records; otherwise it would lose the later commands for nothing.

**Wrong guess.** That no fix was possible. The intact writes of the two histories were equal only because they lacked that term.

**Rejected.** Dropping all uncommitted entries when the term differs: the earlier ones may be acknowledged.

**Open.** A replaced record can still stay in a WAL of an earlier release, whose intact writes are the same if the lost term had no leader.
It can also stay if the lost writes held more than 16 leaders. In the metadata group it stays if no intact write starts with a later leader's entry: the salvage cannot tell
it from an acknowledged command, which it could not fetch from another copy.

**Cost.** A few bytes per election, which earlier releases ignore. The WAL is read twice in the rare case.

**Tests.** `TestSalvageKeepsAnEntryBeforeATermWithoutALeader`, `TestSalvageKeepsNoReplacedEntryAtTheLogEnd`, `TestSalvageKeepsNoEntryThatALostLeaderReplaced`, `TestSalvageOfACatalogPassesAReplacedEntryWithoutOffsets`.
`TestSalvageOfAnOldWALKeepsNoReplacedEntryAtTheLogEnd` is an expected failure.
