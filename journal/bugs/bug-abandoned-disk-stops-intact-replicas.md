# Abandoning one disk stopped the sole replicas on the others

**Found by.** The project's own documents admitted it.

**How it showed.** After `--abandon-data-dir`, every partition with one replica on that node needed `group recover`, and so did the metadata group of a single node, even if the disk had held none of their records.

**Cause.** A lost secondary took the path of a rolled-back one: a new incarnation. That guards against older files, and a lost disk has none.

**Fix.** The start removes the primary's witness of a secondary that the operator has abandoned, and keeps the incarnation. The missing files are gaps, as after damage. A secondary that is missing without the flag, or is older, is handled as before.

On one real node with six compacted partitions, three had segments on the abandoned disk. The other three kept serving. The status named the gaps, and `group recover` filled them from the WAL's files without a loss.

**Cost.** A sole replica that has lost records now keeps taking appends, and refuses only the reads in its gaps, until it is recovered.

**Tests.** `TestAbandonedSecondaryStopsNoSoleReplicaThatHasLostNothing` on a real process, `TestAbandonedSecondaryBecomesAGap`, `TestOnlyAnAbandonedPrimaryStartsANewIncarnationAtEveryPowerLoss`.
The simulator no longer excuses a quarantine after the loss of a secondary.

A secondary that loses its last second is [a separate bug](bug-secondary-loses-its-last-second.md).
