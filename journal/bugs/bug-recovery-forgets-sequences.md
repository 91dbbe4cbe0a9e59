# A recovery forgets sequences that the log holds

**Found by:** a model that had not written the code, reproducing the limits that the journal and the documents admitted.

**Symptom:** After `group recover`, retries were written twice: at cluster version 2 with a damaged WAL, after the loss
of a producer file, and for a named producer that no WAL held.

**Cause:** The scan of the segments was off at version 2, and did not run for lost files. Segments hold no names.

**Fix:** The scan runs at every version, and covers the whole log if producer files are lost. A group that keeps its leader commits each scanned producer that is newer than its
surviving record, before it gives up the files.

A scan holds at most 200,000 producers, and at first forgot the others. A leader now scans the log once for each range of producer IDs that fits. Any other
recovery whose scan overflows starts with a gap in its producer store, so that it refuses producers, and then continues as such a leader. Cluster version 2
has no store; it keeps as many of the newest producers as its table may hold.

Before it syncs its segments, a replica now saves its named producers in the file `named-producers`, which earlier releases ignore.
A recovery merges that file from its source and from quarantined donors, unless it is from another generation. Names in the blocks would have needed
cluster version 4, and would not survive compaction. If a recovery loses all five remembered appends, a floor refuses every earlier sequence.

No state is left of an idle named producer whose producer files are lost on every node. A full disk may not
save the file. In each case no surviving file has the name.

**Failed attempt:** The segments' sync waited for that file. The survivor then did not become ready while the file could not be written. At best it would have lost
the acknowledged record instead of its producer's name, so a disk that takes the record but not the name leaves no correct choice.

**Cost:** Such a recovery reads the whole log, and again for each further 100,000 to 200,000 producers, while idempotent appends get retriable errors. A scanned producer has no owner until its next append, and 0.2.0 refuses
it after a rollback. A sync that follows a named append rewrites the file with two more syncs, and the replica's segment writes wait
for it. Below a floor, lost appends are refused too, and the producer's lookup gives offset -1.

**Test:** `TestRecoveryFromSegmentsKeepsSequencesBeforeFinalization`, `TestRecoveryRebuildsLostProducerFilesFromTheLog`,
`TestRepairUnderALeaderRebuildsLostProducerFiles`, `TestNamedSnapshotOfAnotherGenerationIsIgnored`,
`TestRecoveryFromSegmentsKeepsNamedProducers`,
`TestRecoveryKeepsANamedAppendThatPrecedesFiveLostOnes`, `TestScanOfTheLogKeepsEveryProducer`. Expected failures: `TestNamedProducerSurvivesTheLossOfAllProducerFiles`,
`TestRecoveryFromSegmentsKeepsNamedProducersThatCouldNotBeSaved`.
