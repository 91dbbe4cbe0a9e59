# A recovery forgets sequences that the log holds

**Found by:** a model that had not written the code, reproducing the limits that the journal and the documents admitted.

**Symptom:** After `group recover`, retries were written twice: at cluster version 2 with a damaged WAL, after the loss
of a producer file, and for a named producer that no WAL held.

**Cause:** The scan of the segments was off at version 2, and did not run for lost files. Segments hold no names.

**Fix:** The scan runs at every version, and covers the whole log if producer files are lost. It keeps at least
the newest 100,000 producers. A group that keeps its leader commits each scanned producer that is newer than its
surviving record, before it gives up the files.

Before it syncs its segments, a replica now saves its named producers in the file `named-producers`, which earlier releases ignore.
A recovery merges that file from its source and from quarantined donors, unless it is from another generation. Names in the blocks would have needed
cluster version 4, and would not survive compaction. If a recovery loses all five remembered appends, a floor refuses every earlier sequence.

No state is left of an idle named producer whose producer files are lost on every node. A full disk may not
save the file. In each case no surviving file has the name. Making the segments wait for that file would keep a full
node from releasing its WAL.

**Cost:** Such a recovery reads the whole log. A scanned producer has no owner until its next append, and 0.2.0 refuses
it after a rollback. A sync that follows a named append rewrites the file with two more syncs, and the replica's segment writes wait
for it. Below a floor, lost appends are refused too, and the producer's lookup gives offset -1.

**Test:** `TestRecoveryFromSegmentsKeepsSequencesBeforeFinalization`, `TestRecoveryRebuildsLostProducerFilesFromTheLog`,
`TestRepairUnderALeaderRebuildsLostProducerFiles`, `TestNamedSnapshotOfAnotherGenerationIsIgnored`,
`TestRecoveryFromSegmentsKeepsNamedProducers`,
`TestRecoveryKeepsANamedAppendThatPrecedesFiveLostOnes`. Expected failures: `TestNamedProducerSurvivesTheLossOfAllProducerFiles`,
`TestRecoveryFromSegmentsKeepsNamedProducersThatCouldNotBeSaved`, and `TestScanOfTheLogKeepsEveryProducer` for the scan's limit, which
bounds its memory. Lifting it needs a scan that writes producer files, which was not attempted.
