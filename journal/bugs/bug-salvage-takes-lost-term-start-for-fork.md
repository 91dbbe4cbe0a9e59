# A salvage takes a lost term start for a fork

**Found by:** a model that had not written the code, damaging the WAL of a group's only survivor.

**Symptom:** The damaged writes held an election and a named append. `group recover` kept the append from the segments, and its retry was written twice,
although the `named-producers` file was intact.

**Cause:** The salvage skips lost entries, so its history lacked the term's start but continued beyond it. Any other history that had the start looked forked from there,
including that of the replica's own snapshot. The same comparison limits the records and the state that other survivors supply.
A leader's entry directly after the skipped ones had an outdated offset, with the same effect.

**Fix:** The history of a salvage names the skipped indexes and the term after them. Before a comparison, it takes the starts there from the other history, if that has
reached the same term or has committed them in the same generation. In the latter case only committed records are shared.

**Rejected:** Ignoring all differences at skipped indexes, which would fill gaps with a deposed leader's uncommitted records.

**Cost:** One optional field in the reports of a recovery. Older releases ignore it, and compare as before.

**Test:** `TestSalvageThatLostATermStartSharesTheRecordsAfterIt`, `TestSalvageThatLostATermStartSharesNoUnprovenRecords`.
