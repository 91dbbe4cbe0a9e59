# A repeated recovery gives up records that a quarantined donor holds

**Found by:** a model that had not written the code, testing recoveries. Release 0.3.0 has it too.

**Symptom:** An attempt of `group recover` took a record from a quarantined donor's WAL, and then ended with "repeat the command". The next plan saw none of
that donor's segments, said "no reachable node holds them", and gave up six records that were intact there.

**Cause:** For a range that the segments lack, `ReadQuarantined` also looks in the current incarnation's directory, to which an interrupted recovery may have
moved the store. `segment.Open` created an empty store there. `findQuarantined` then took it for the moved store, and ignored the real one.

**Fix:** `ReadQuarantined` opens a store only if it can list its directory. An older binary may already have created the empty one, so `findQuarantined`
skips an empty directory if an earlier incarnation has a store of that name. A recovery from that copy removes the directory before it moves the store there.

**Cost:** One more directory listing for each incarnation that a read tries. If an unfinished recovery under an older binary has also written into that directory,
it counts as the moved store, and the plan names the offsets that it lacks.

**Test:** `TestFillFromAQuarantinedWALKeepsTheSegmentsInTheNextPlan`, `TestEmptyDirectoryHidesNoQuarantinedStore`.
