# Changed tests

## Between 0.2.0 and 0.3.0

A model that wrote none of this release's code compared the tests of 3d63ece with those of 0.3.0. A script matched every function,
constant and table of the tests and their tools by name, across moved files, once for the whole range and once per commit. The second
pass finds tests that were added and then loosened. Where a bound had been widened, the old one was put back and run.

### Weaker, because the product misses the old bound

All of these run in virtual time.

| Test | Old bound | Now | Measured at 1a560b3 |
|---|---|---|---|
| `TestLatencyAloneThrottlesNoGroup`, deleted in 41c1e22 | No append waits after 200 ms are added to each commit, or with a stall of 200 ms per second | Ported for 80 ms, and for stalls of 60 ms in every 100 | Waits of 6.1 s and of 96 ms |
| `TestLatencyWithoutAQueueLimitsNoLoad`, cb2c342 | No queue 6 s after the round trip has risen | 12 s | p99 of 3.2 s after 6 s. The cause is the same: three probes must agree on a higher base latency |
| `TestLargeBatchesGetTheCapacityWithoutRefusals`, deleted in 41c1e22 | 90% of 20 MB/s and of 1 GB/s | Ported for 20 MB/s | 98% and 72%; the latter was 84% before b057ac9 |
| `TestLoadFromIdleIsNotThrottled`, deleted in 41c1e22 | No append waits | Ported with a wait below the latency target | 1 to 6 ms |
| `TestBurstIsWrittenOnceAndFlushedLater`, deleted in 9eb1620 and added again in df731f7 | Goodput of 80% of the disk | 67% | 76% |
| The tests of a quiet group that shares a connection with a busy one, deleted in 41c1e22 | 50 ms, and no refusal in a stall | None | Not measured here. Such a group can wait for seconds |

### Restored

| Test | Loosened to | Now |
|---|---|---|
| `TestFetchesOfManyGroupsFindTheirReadAheadsInAnyOrder`, 914ab99 | 20 groups and 512 MiB | Also 2 of 40 fetches with 40 groups and 64 MiB again; see [read-ahead](read-ahead.md#many-groups-and-little-memory) |
| `TestLoadFromIdleHasNoSlowStart`, 147088f | 500 MB/s | 1 GB/s again |
| Three flood tests, deleted in 41c1e22 | A quiet p99 of 100 ms, in the first 1 or 2 s only | 50 ms in every 5 s again, in `TestQuietProducersKeepTheLatencyTargetBesideAFlood`. See below |
| `TestBacklogOfAColdStartDrains`, b057ac9 | A warm-up of 1 s | None again |
| Deleted admission tests of jitter, the end of an overload and a long stall | Nothing | Ported with their bounds, in `disturbance_test.go` |
| Four scenarios' rates and the one-core variant (522cc87), the 90 s outage with a default producer (691d25e), the placement property's random seed (d9633a3) | | Restored in 878a219, and compared with the originals. The ten-minute scenarios were not run for this review |
| The p99 ratios of background work (a32792a) | 1.3 and 3 | 1.2 and 2.5 since db72f2d |

The flood tests used a model of the old mechanism, so one test of whole nodes was run on each commit: ten quiet groups of 150 appends/s
beside a flood, on disks of 20 MB/s. On 3d63ece a flooding connection paused for 20 ms after each batch once it had been refused.

| Commit | Flood in another group: worst p99 of each 5 s, and its goodput | Flood in the quiet groups |
|---|---|---|
| 3d63ece | 30 to 34 ms, 6.4 to 6.9 MB/s | 28 to 32 ms, 5.7 to 6.2 MB/s |
| 310716a | 40 to 41 ms, 6.9 to 7.3 MB/s | 33 to 50 ms, 7.2 to 7.9 MB/s |
| cacaa47 | 56 to 96 ms | 75 to 149 ms |
| b057ac9 | 40 to 42 ms, 7.0 to 7.3 MB/s | 32 to 35 ms, 7.1 to 7.3 MB/s |

With 0326201 the window grew with the base latency and the jitter. The flush delayed the probes, so the base climbed from 3 to 42 ms,
and no remaining test noticed. b057ac9 fixed that.

### Accepted

| Change | Reason |
|---|---|
| The simulator ignores "duplicate" answers to abandoned batches | Their connection is closed, so no client reads them. A false acknowledgement or a second commit still fails. 600 seeds also pass without the exemption |
| It skips a lasting loss of large packets before finalization | The fault is new, and its remedy needs the new messages |
| It checks readiness after the batch | The same virtual instant, with a current model |
| Damage to a quarantined segment may explain damage in that group's current store | Such files can now move there. Records are still compared |
| Every seed's workload | Faults, operations and checks were added, and none was removed. Only the scale runs skip the invariants |
| A planted bug may take 5,000 seeds instead of 1,000 | It bounds the search and not the product, and CI now runs it. All 40 earlier bugs remain |
| F03 forces its compactions | The assertions are unchanged, and the transfer meets more compactions. |
| The audit checks the erasure deadline in segments, and the WAL only after the congestion | The manual promises it for reads and segment files. Its first form also covered the WAL |
| The scheduler's weights are tested with deletion instead of compaction | Compaction now yields to backfill, which has its own test |
| `TestStalledHTTPReadersDoNotStopAppends` does not await its probe's body | The probe is setup. The refusal, the append and the final read are checked as before |
| `TestLargeGroupIsCompactedInShortPasses` waits for a sample | It also requires that the pass is still running |
| Audit: `limits`, `data-loss`, `racks` | New valid settings; a destroyed identity is a wipe; trying the nodes in turn removes only chance |
| The failover benchmark warms up for 10 s instead of 7 | This measures a franz-go client that has not refreshed its metadata lately, which is usual and its best case. It is no gain of the server. The manual states the other case, a wait of up to 5 s |
| `TestRetryContinuesTheWaitOfARefusedAppend` sends 50 kB instead of 100 | Three batches of 100 kB are a whole fair share of an ideal disk. That passed at cacaa47, and got two a few commits later |
| `TestSizeIsNearEntropy` has 1,600 records instead of 2,000 | The codec's input limit fell. The bound per record is the same, so it is stricter |
| `TestSamplerResumesFromItsFile` compares samples | The estimate now has a peak that is kept only in memory |
| A wiped initial voter gets 2 s instead of 1 | A node first listens for an existing cluster |
| `placement.yaml` has 800 keys instead of 8,000; `repair.yaml` a longer append timeout | Fewer keys are more uneven; the timeout is for the preload |
| F19, the audit's producer limit and expiry, and their unit tests | Producers are no longer refused or forgotten, and the tests require that |
| `TestDiskThatStaysFullLosesItsGroupsWithinTheMinute` | A full leader now commits through its followers; three simulator tests cover that |
| Tests of 0.1.0 peers, the connection backoff, decompression slots, the source latency limit, conditional WAL compression and experiments | Deleted with their mechanisms |
| Refusals of gzip bodies, two replicas, `LogAppendTime` and some settings | These are now valid, and other invalid values took their place |
| The expected failure of a renamed aiokafka in a cut-off rack | Its replacement is weaker, as a second reader noted: the topic stays hidden during the partition, because its partitions may be those of a deleted one. The omission for 5 minutes afterwards is gone with the real client |
| The expected failure of a rack consumer on a follower without a leader | The server's answer is unchanged. Only KafkaJS stayed there, and it is no longer sent to followers; seven libraries resumed within 12 s |

The other missing tests were renamed. Stricter than before: disks that fill in turn, safe-to-stop with a gap, the compaction bound, recovery in the
audit without waiting, and a backup during congestion.

## Between 0.4.0 and 0.5.0

Checked by a second model. A script matched the test functions of 3c06bf10 with those of 0.5.0 by name: of 2,004, 117 are gone or renamed, and about 160 have another body,
mostly for a new signature. Test helper functions, the simulator's checks and the audit were compared too. Every test that was added in between still exists.

### Weaker

| Test | What it no longer shows | Why |
|---|---|---|
| `TestRecoveryFromDamagedWALs`, `TestRepeatedRecoveriesFromDamagedWALs` | That a quorum proves a discarded tail; that a record in a survivor's segments always stays at its offset; that one lost write after an earlier recovery leaves every record proven | Those inferences are deleted. In return, a loss needs a refusal instead of a message, and every acknowledged record that is intact anywhere must be kept or exported |
| Six directed tests of damaged WALs, such as `TestRecoveryKeepsTheLastAppendOfACrashedLeader` | That the records stay without a choice | The same. They stay with `--unproven keep` |
| `TestRecoveryKeepsADiscardedRecordThatTheSourceConfirms`, an expected failure, now `TestRecoveryExportsARecordThatALostElectionHides` | It demanded the record at its offset, and now requires a refusal and its export | The intact writes cannot decide it |
| `TestRecoveryKeepsSegmentsBelowAForkAfterSkippedEntries` | Perhaps its original history | It is a seed of the model, which has changed |
| `TestRecoveryFromSegmentsKeepsNamedProducersThatCouldNotBeSaved`, an expected failure, now `TestCopyReportsNamedProducersThatCouldNotBeSaved`; `TestRecoverySoonAfterAnUpgradeKeepsNamedProducers` | The retry after the recovery. One test checks the copy's report, and another the refusal for such a report | The state does not exist, so the recovery can only refuse |
| `TestLeaderAbandonsNoRangeWhoseReadHangsOnAFollower`, removed | That the source refuses if a follower's read stalls after the plan | The source no longer asks its peers again. The plan's refusal, the follower's report and the source's own stalled read have tests |
| `TestSalvageDropsAnAbandonedRecoveryThatALaterStoreReplaced`, removed | A whole node with two independent recoveries in one WAL | Only 0.4.0 can write that. The models in `internal/admin` cover such disks |
| `TestSenderAndLeaderThatMissedARecoveryWriteARetryOnce`, now `TestAbsentNodeTakesNoPartInAGroupThatKeptItsMajority` | An HTTP retry. It shows that an absent node gets no peer, entry or leader | Such a node is fenced. A participant that leads with the old catalog is not covered; that was neither reproduced nor excluded |
| `TestShortAndNumberedPasswordLabelsArePossibleHeaders`, `TestLaterRowWithASecretLabelIsAPossibleHeader`, `TestImportRefusesARowThatMayNotBeAUser` | That a later row such as `Column1,Column2`, or labels in another language, is refused | The guesses are deleted. `TestImportRefusesTheHeaderOfAnotherExport` keeps the English labels |
| Seven tests of delayed commands, such as `TestCommandThatWaitedForTheLeaderKeepsARecreatedTopic`. `TestOnlyAConflictingCommandSupersedesADelayedOne` is now `TestLaterCommandOnTheSameEntityRefusesADelayedOne` | That a command without a version yields to a later one | Their commands now carry a version. One without can delete no records |
| `TestDeletionDoesNotStartIfTheCloseFollowsItByARoundTrip`, `TestOnlyCommandsAndFirstStaticJoinsWaitForAClose`, removed | That DeleteGroups, OffsetDelete and a static join wait for a delayed close | They now run, as in Kafka. Requests that can delete records have `TestRequestThatCanDeleteRecordsNeedsAConnectionFromAfterTheLastChange` |
| The simulator's upgrade profile | Logs of versions 2 and 3 under random faults | No node runs at those versions. Their apply rules keep only the fixtures and directed tests |
| The audit's `forgotten` | That the groups resume without `group recover`. Elections during those recoveries, and for 15 s after, are excused | The other two nodes are fenced. It passes `--accept-loss`, but the checker still requires every acknowledged record |

### Reversed

These demanded an order or an answer that is now documented as its opposite. The new tests assert that result exactly, so they protect against less than the old names promised.

| Old | New | Reason |
|---|---|---|
| `TestCommitsDelayedByAProxyDoNotReplaceALaterCommit`, `TestUnreadCommitOfAClosedConnectionDoesNotReplaceALaterCommit`, `TestCommitBehindAnotherRequestOfAClosedConnectionYieldsOnlyToALaterCommit`, `TestPipelinedCommitsOfAClosedConnectionDoNotReplaceALaterCommit`, `TestPipelinedCommitsOfAClosedConnectionDoNotUndoALaterDeletion`, `TestPipelinedCommitsOfAClosedConnectionDoNotRecreateADeletedGroup` | The same scenarios, named `...IsStored...` or `...AreStored...` | Every commit that is read is stored. Skipping some lost the last commit of a closing consumer |
| `TestRetransmittedCommitsDoNotUndoALaterChange`, `TestRetransmittedCommitBehindAnotherRequestDoesNotLowerALaterCommit`, `TestRetransmittedCommitBehindAnotherRequestDoesNotUndoARewind`, `TestCommitOfAnOpenConnectionIsStoredAndWaitsOnlyAfterAConflict`, `TestEvictedDeletionSupersedesOnlyEarlierCommits` | `TestRewindThatIsFollowedByACloseIsStored` | The same |
| `TestDeletionOfSeveralGroupsOnAnOpenConnectionPrecedesALaterCommit` | `...DeletesAConcurrentCommit` | The deletion was unanswered, so either order is linearizable |
| `TestEqualEventWithoutStableTimestampsIsWritten`, `TestResendInANewEpochIsWrittenOnce`, `TestRetryWithANewSequenceIsWrittenOnce`, `TestResendDoesNotOvertakeAFirstBatchThatAnotherNodeRefused`, `TestRestoreAtClusterVersion3ImpliesNoLoss`, `TestBatchInTransitAtTheEndOfTheGracePeriodIsStoredOrCounted`, `TestFirstAcksZeroBatchBehindARevokedUploadIsStoredOrCounted` | `...IsTakenForARetry`, `TestEqualBatchInANewEpochIsWritten`, `TestEqualBatchWithANewSequenceIsWritten`, `TestOvertakenFirstBatchIsNeitherAcknowledgedNorWritten`, `TestAppendsBeforeClusterVersion5MayBeLost`, `TestWritesWithAcksZeroFailAfterTheGracePeriod`, `TestRevokedUploadResetsAConnectionBeforeItsFirstAcksZeroBatch` | Expected failures that became [limits](../docs/guarantees.md#limits-of-deduplication). The behaviour has not changed |
| `TestIsolatedNodeServesNoDeletedTopic`, `TestSnapshotWithoutAReachableHolderDoesNotVote` | `TestIsolatedNodeServesADeletedTopicOnlyToLocalReads`, `TestSnapshotThatNoReachableNodeContradictsMayVote` | Expected failures that became limits too |
| `TestLargeRetryOfADeletedBatchSucceedsForAnyClient`, `TestBatchAfterALostOneIsNotWrittenAgainInANewEpoch`, `TestRetryOfARemovedBatchHasAnUnknownOutcome` | `TestLargeRetryOfADeletedBatchIsUnverifiable`, `TestLostBatchBeforeAKeptOneIsUnverifiable`, `TestAnswerToAnUnverifiableRetryDependsOnTheSoftwareName`, and `TestUnverifiableRetryFailsWithoutADuplicate` with six real clients | An unverifiable retry gets a final error, and writes nothing |
| `TestRestoreOfAVersion3BackupImpliesNoLoss`, `TestFirstBaseOfARestoredVersion3BackupImpliesNoLoss` | `TestRestoreImpliesNoLoss`, at version 5 | Version 3 did not record losses |
| `TestFranzGoWithItsOwnClientIDHasStableTimestamps` | Its cases are in `TestUnidentifiedClientWithFranzGoEncodingMayChangeItsTimestamps` | A client is no longer guessed from its encoding |
| `TestExpiredProducerIsForgottenOnlyWhenItsTableFills`, `TestRefusedBatchThatMayBeStoredAndForgottenBlocksNoResend` | `TestExpiredProducerIsNotForgottenWhenItsTableFills`, `TestRefusedBatchBlocksAResendUnlessARecoveryMayHaveLostIt` | Forgetting is opt-in |
| `TestStartingNodeAdmitsLoginsIfItsPeersAreStopped`, `TestNodeThatStartedIsolatedAdmitsOnlyDiagnosis` | `TestStartingNodeAdmitsNoLoginUntilALeaderConfirmsIt`, `TestNodeThatStartedIsolatedAdmitsNoPassword` | An unconfirmed catalog admits no password. `TestLoginWhileTheMetadataGroupIsDown` changed likewise |
| `TestRestartedReplicasDoNotCompactUnderTheDeletePolicy`, `TestCompactedReplicaThatReturnsAfterTheChangeCausesNoPass`, `TestSoleCompactedReplicaRegainsTheValuesOfACancelledCompaction` | `TestRestartedReplicasFinishACompactionBeforeTheDeletePolicySucceeds`, `TestSoleCompactedReplicaReturnsToPeersWithTheSameValues` | A compaction cannot be cancelled. Six other tests now store a cancellation in the form of 0.4.0 |
| `TestDeletionDoesNotWaitForDecommissionedVoters` | `TestDeletionNeedsAnAnswerFromAMajorityOfVoters` | Such voters may still run |
| `TestBackupReportsAGroupWhoseHolderARecoveryForgot`, `TestBackupReportsAForgottenNodeThatAPeerKnows` | `TestHolderThatARecoveryForgotIsFenced` | The backup succeeds, because that holder is outside the cluster. The next one after its return reports the group |

### Replaced by a test that is as strict

| Old | New |
|---|---|
| `TestThirdRecoveryOfADayOutlastsASecondThatNoLiveNodeSaw`, `TestEmptyRecoveryOutlastsAnEarlierOneThatNoLiveNodeSaw` | `TestLaterRecoveryOutlastsOneThatNoLiveNodeSaw`, `TestDataRecoveryNeedsAMetadataLeader` |
| `TestTwoRecoveriesOfOneTermAssignDifferentGroupIDs`, `TestRetentionOfAnAbandonedCatalogSurvivesALaterTopicRecord` | `TestSettingsOfAnAbandonedCatalogReachNoOtherNode`: the IDs are equal, but the sides never connect |
| `TestRecoveryOutlastsAnEarlierOneFromAnotherSurvivor` | `TestDivergedLineagesRefuseEachOther` |
| `TestTwoRecoveriesOfOneGenerationAssignDifferentGroupIDs` | `TestRecoveredCatalogAssignsNoIDOfAnEarlierGeneration` |
| `TestDisplacedCatalogShowsALostRevocation` | `TestFencedCatalogShowsALostRevocation` |
| `TestRecoveryFromAnAbsentSurvivorKeepsARevocation`, `TestReturningNodeRestoresALostRevocation` | `TestResetAfterARecoveryFromAnAbsentSurvivorKeepsARevocation`, `TestResetRepeatsEveryLostRevocation`, `TestRecoveryWithAResetAdmitsNoLoginBeforeIt`. With `--credentials keep`, the revocation stays lost |
| `TestOnlyAPrefixOfTheRecoveredLogIsRedundant` | `TestOnlyAReplicaThatMustExportIsRedundant`, `TestRecoveryExportsWhatItsSourceLacks` |
| `TestSourceFillsNoGapWithItsOwnDiscardedBatch` | `TestKeptUnprovenBatchHasItsNamedProducer`: a forgotten producer was the reason for the old rule |
| `TestSalvageKeepsAnEntryBeforeATermWithoutALeader` | `TestSalvageOfAnOldWALTakesALaterOffsetForADisproof` |
| `TestCommandDoesNotRunIfItsCloseIsLost`, `TestCommandDoesNotRunIfItsStreamResetIsParsedLate`, `TestCommandDoesNotRunIfTheCloseFollowsItByARoundTrip` | `TestDelayedCommandOnAnOpenConnectionKeepsARecreatedTopic`, on processes |
| `TestRecentCommandsExcludeAnEntityOnlyByCompleteRecords`, `TestEvictedDecisionsSupersedeOnlyOldTickets` | `TestVersionIsOutdatedIfTheLogCannotShowOtherwise` |
| `TestImportRefusesSwappedColumnsThatLookAlike`, `TestImportRefusesPasswordsInTheFirstColumn`, `TestImportComparesColumnsByAClearMajority`, `TestFirstRowWithoutADigitNeedsAHeader` | `TestImportRefusesACSVFileWithoutAHeader` |
| `TestLibrdkafkaConsumerGetsNoLowerEpochForARecreatedTopic` | `TestRecreatedTopicStartsAboveTheTermsOfItsPredecessor`, `TestRunningConsumerReadsAllOfARecreatedTopic` |
| `TestCompactionPointWithoutStoredSettingsIsCancelledByTheDeletePolicy` | `TestOnlyARestoreWithoutTheCompactPolicyCancelsACompaction`, `TestRestoreResumesNoCancelledCompaction` |
| `TestBulkChangesOverlapAcrossTopicsAndKeepTheirOrderWithinOne` | `TestBulkChangesOverlapAcrossTopics`, `TestRepeatedTopicOfAChangeIsRefusedWithoutAnEffect` |
| `TestOfferWithoutReplicaIDCountsOnlyFromAVoter` | `TestOfferCountsOnlyFromTheNamedReplica` |
| `TestRollbackFinishesDuringEarlierMaintenance`, `TestRollbackDuringEarlierMaintenanceDoesNotStopTheNextRun` | `TestEarlierMaintenanceOutlastsRollingRestarts` |
| `TestEntriesAreCompressedOnlyAfterFinalization`, `TestFingerprintsAreStoredFromTheFinalizationOn` | `TestEntriesAreCompressedOnlyAfterAnUpgradeFromVersion2`, `TestFingerprintsAreStoredAfterAnUpgradeFromVersion2` |
| `TestNewTopicSettingsNeedTheFinalizedUpgrade`, `TestLargeZstdWindowNeedsAFinalizedUpgrade` | `TestMinimumCompactionLagAboveTheMaximumIsRefused`, `TestLargeZstdWindowIsAccepted`, without the halves at version 2 |
| `TestBackupOfClusterVersion4Restores` | `TestEveryBackupRestores` |

### Deleted with their mechanism

| Mechanism | Tests |
|---|---|
| Peers of 0.3.0 or earlier | `TestSimultaneousRunsExcludeEachOtherUnderAnOldLeader`, `TestRunThatBeginsDuringThePlanningIsNoticedUnderAnOldLeader`, `TestLogStartIsKnownWhileAnOldReleaseLeads`, `TestTopicNamesAreUnconfirmedWhileANodeMayRunThePreviousRelease`, `TestChangeOfAccessAwaitsNoNodeBehindThePreviousRelease`, `TestShorterRetentionFromThePreviousReleaseAppliesAfterASecondGeneration`, `TestOriginChecksACommandForALeaderWithoutTickets`, `TestRevertedChangeSupersedesUnderThePreviousRelease`, `TestUnrelatedCommandSupersedesNothingUnderThePreviousRelease`, `TestCommandWithoutEffectSupersedesUnderThePreviousRelease` |
| Running below cluster version 4 | `TestRestoreNeedsNewNodesButNoFinalization`, `TestRevocationReleasesNothingBeforeFinalization`, `TestEventIDIsAnOffsetBeforeFinalization`, `TestProducerLimitRefusesOnlyNewProducers`, `TestDelayedCopyOfAnAbandonedBatchIsNotWrittenAtClusterVersion2`, `TestChangeOfPolicyWaitsForAFollowersCancelledPass`, `TestQueuedPassEndsWithTheCompactPolicyBeforeFinalization`, `TestFinalizationResumesNoPassOfAnEndedCompactPolicy`, and the planted bug `defer-before-upgrade` |
| Older releases in a recovery | `TestOlderDonorSharesProducersAfterALostElection`, `TestOlderDonorSharesNoReplacedAppendAfterALostElection`, `TestSourceOfAnOlderReleaseTakesNoDiscardedBatchOfADeposedLeader`, `TestCopyThatJoinsTwoGenerationsSharesNoReusedOffset` |
| Merging an abandoned catalog | `TestVersionsOfAnAbandonedCatalogOutrankNoLaterChange`, `TestGroupsOfAnAbandonedCatalogAreForgottenWithoutACommand`, `TestRetentionOfAnAbandonedCatalogSurvivesALongerCatalog`, `TestNodeWithoutAMetadataLeaderCopiesNoAbandonedCatalog`, `TestSettingsChangeReplacesAVersionThatNoCatalogHas`, `TestRecoveryOutranksAGenerationThatAnElectionStarted`, `TestRetentionOfAnUndetectedAbandonedCatalogSurvives` |
| Terms from the clock | `TestClockTermIgnoresAWallTimeOutOfRange`, `TestClockTermIncreasesAndLeavesRoomForElections` |
| A backup's search for unregistered peers | `TestCreateReportsUnregisteredPeersOnlyAfterAMetadataRecovery`, `TestCreateFailsIfTheReportOfAListedNodeIsNotFound` |
| The wait for a delayed close | `TestPipelinedCommandsShareTheWaitForAClose`, `TestReadsAndBackupTransfersDoNotWaitForAClose` |
| The search for embedded checksums | `TestEmbeddedChecksumIsFoundAtAnyPosition` |

### Restored or strengthened by the check

| Test | What had happened |
|---|---|
| `TestCauseOfAStepDownLabelsOnlyOneElection` | 78478fa7 overwrote its file by accident |
| `TestRecoveryKeepsCommittedRecordsOfADeposedLeaderOfAnOlderRelease` | It was deleted with the older donors, although one half covered an old WAL beside a current donor. That half is `TestRecoveryOfAnOldWALKeepsCommittedRecordsOfADeposedLeader` |
| `TestFingerprintsAreStoredAfterAnUpgradeFromVersion2` | Its first append had got a fingerprint, so the comparison with the log no longer ran |
| The tests of a reset of the credentials | They sent the reset themselves, which hid a bug: logins were admitted before it |
| `TestExpiredProducerIsNotForgottenWhenItsTableFills` | It no longer required that the table overflowed |
| `TestSoleCompactedReplicaReturnsToPeersWithTheSameValues` | It compared the replicas only with each other |
| `TestOldCatalogAdmitsOnlyDiagnosisAndRecovery` | It checked the admitted paths only on their predicate, once no password was admitted. It now authenticates each request |
| The two models of damaged WALs | They excused another record at an unproven offset even without `--unproven keep` |
| `TestWipedSoleSeedThatStartsFirst` | It accepted any failure of `cluster init` |

### Accepted changes of assertions and setups

| Change | Reason |
|---|---|
| The node tests' `recoverGroup` recovers `metadata` first, and gives the stopped nodes its lineage | That equals participants that failed afterwards. `recoverAndFence` covers absent nodes. Expected generations rose accordingly |
| `TestFencedCopyOfAnotherRecoveryIsNoSource` expects an unordered copy instead of none | The plan must name it as a risk. The node still refuses it, and `TestUnorderedFencedCopyIsARiskAndNoSource` checks the plan |
| The audit's revocations accept an unknown outcome that names a node | After a success, it now also requires that the faulty node denies access |
| The audit and the Kafka tests expect `UNKNOWN_SERVER_ERROR` for a removed batch | The checker still counts it as an unknown outcome |
| Recovery tests pass `--accept-loss`, `--forget-producers`, `--credentials` or `--fenced-source` | Those flags are now required. `TestForgottenGroupsAreAdoptedOrDeleted` lost its check of the listed log end, which a fenced copy does not show |
| The administration check of `test/kafka` expects one closed connection before a deletion | Its connection is older than the topic's last change |
| `TestDemotionOfAMetadataVoterStartsNoGeneration`, `TestGroupOfALaterGenerationIsNotRetained`, `TestLeaderReplacesAGroupCountThatTheConfirmedCatalogLacks` | They lost a last step that used the merging of catalogs or its terms |
| `TestLiveNodeDoesNotConfirmADeposedLeader` blocks its route earlier; two setups sync a file | Vote requests leave earlier, and the store's marker shifts the random draws of a power loss. The assertions are unchanged |
| The tests of re-created users pass the user's name | The catalog's index supplied it only for nodes before 0.4.0. The expected results are the same |
| 605 simulated tests run in parallel | They use virtual time |

## With the device scheduler, shards and transactions

Each author listed its changes, and a second model compared them with the code of 59f1f94a. The scheduler's last adjustments of its own new tests, and
the two fixtures below that gained a miss share, had no second reader.

| Test | Change | Verdict |
|---|---|---|
| `TestPacingUsesSpareBandwidthWithinTheLatencyTarget` | It ignored the first 3 s, and allowed more for a throttle | **Weaker, and hid a regression:** p99 and p99.9 are 35 and 93 ms on an unknown throttle, against limits of 12 and 40. The limits are restored for other devices, and are the expected failure `TestUnknownThrottleKeepsTheLatencyTarget` |
| `TestDelayFromOtherProgramsDoesNotStarveBackgroundWork` | Two cases require more rate, and allow 1.7 and 3.3 times the p99 instead of 1.2 and 2.5; it measures for 2 minutes | **Weaker in latency.** The old limits are the expected failure `TestBackfillAddsLittleToTheDelayOfASharedOrThrottledDisk` |
| `TestLongBacklogWaitsInTheClientsAndDrainsInOrder` | It disabled the deferral | Weaker; it now runs both ways |
| `TestTransactionsAreRefused`, `TestLibrdkafkaReportsThatTransactionsAreUnsupported` | Transactions exist | The refusals before `finalize-upgrade` are in `TestTransactionsAreRefusedBeforeTheUpgradeIsFinalized` |
| `TestBackfillPausesAreBoundedAndEndWithTheLateCommits`, `TestBackfillDoesNotPauseForALoadThatMissedTheTargetBeforeIt`, `TestDelayFromBackgroundWorkIsNotTakenForAmbientDelay`, `TestUnusedRateIsForgotten` | Removed with the duty cycle and the rate search | `TestLateCommitsLowerBackfillToItsGuaranteedShare` and `TestIdleDeviceThatHasSlowedGetsASmallWindow` cover the outcomes |
| `TestWALLeavesItsDelayBudgetToARunningBackfillRead`, `TestOperationsAreSplitOnlyOnASlowDeviceWithBulkWork`, `TestUnpacedJobsWaitDuringABackfillUntilTheFlushLags` | Renamed, for the rules of device time | As strict |
| `TestBypassSavesACheckpointInPlaceOfCommittedEntries` | Now `TestBypassAcknowledgesCommittedEntriesWithoutAWrite` | Stricter |
| The deferral's policy tests | They feed the new rule, and count no probes | Stricter in time |
| `TestEquallySlowSourcesAreTriedOnceAndThenRarely` | A larger gap keeps the transfer above its 60 s | As strict |
| Memory tests, the audit and the catch-up model | They pass the former default of 512 MiB, and expect the smaller pool of appends | As strict |
| The clients' admin and transaction calls | They expect results instead of refusals | As strict |
| `TestStoppedVoterIsGivenUpOnlyByNameAndKeepsItsRecords` | Its deletion has `--purge` | As strict |
| Two fixtures of `leadership/stepdown_test.go` | An overloaded node also has a miss share | Otherwise the cases without a transfer could not fail |
| The simulator's checks | They skip the transaction coordinator's groups, and know markers and aborted records | No limit changed. The coordinator's availability is checked on real processes only |
| `TestNewestPartitionsAreThoseThatNoOtherReplaces` | Two cases expected an answer although another partition may have removed a newer record | They expect a refusal. The answer after a growth is kept for a named partitioner |
| `TestRemovedStoreIsDeletedAfterItsLastUse` | It uses a real scheduler, because a store now has that of its disk | The same assertions |
| `TestMalformedRequestClosesItsConnectionAndWritesNothing`, `TestNewerAPIVersionsGetsTheSupportedRange`, `TestProducersContinueAtAReusedSequence`, the audit's batch producer | Produce 13 and ApiVersions 5 are served | As strict: the unsupported version is 14, and a hand-built Produce has the topic ID or stays at version 12 |
| `TestPacketLossOnClientLinksAloneMovesTheGroups` | It was an expected failure with 200 appends from 200 clients, all to one node. It now sends 600 appends/s to all nodes | Ten losses cannot be told from ten bad clients. The loss and the 10 s are the same, and the target must hold afterwards |
| `TestTimestampLookupDoesNotSkipADamagedRange` | A read finds the damage. A purge did, by accident, because a follower's status took up to a second to reach the leader | The same assertions |
| `TestGapFromWALDamageIsFilledByAnotherSurvivor` | It saves a base first, because a periodic one could repeat the entry that it damages | The same assertions |
| `TestRefusedCommandsChangeNothing` | Its topic beyond the limit of replicas per node is five times as large, like that limit | As strict |
| `TestLongBacklogWaitsInTheClientsAndDrainsInOrder` | Its p99.9 had to be below 1.2 times its own drain, which failed a drain of 7.5 instead of 9.8 s although the p99.9 fell too. The limits are now 11.5 and 17 s, and its disk reports the time of a write | The old ones came to 11.7 and 17.6 s. Without the order by age it still fails, at 12.3 and 18.2 s |
| `TestLittleWorkWakesNoThread` | The least parallel work gets two threads instead of four | It follows [the new threshold](cycle-length.md) |
| `TestRetainedPayloadsSurviveErrorsAndCrashes` | Appends, errors and crashes also fall between the steps that add files | Stricter |
| `TestRestartedMajorityDoesNotWaitForALostLongerLog` | It blocks the bulk lane too, over which the [planned leader](elections.md#a-planned-leader-after-a-restart) would fetch the longer log and so lose its vote floor | The same assertions; a second model checked it |
| `TestLongPollOfASessionEndsForAnUnreadPartition` | It first reads a record of every partition. Under load, the client's first fetch had a fifth of the partitions, and waited for those | The same rounds and timeout |
| The jitter, priority and replay tests of `internal/catchup` | They follow new signatures | The same assertions |
| `TestMapOrderReachesNoRun` | `controller.canLeaveRack` joins the functions that may iterate over a map | It returns whether any rack qualifies, which no order changes |
| `TestSlowDiskLeadsNoGroupAfterARestartOfAllNodes` | It is no longer an expected failure | The same case, and also the longest logs and writes of 850 ms |
| `bench/scenarios/leadership/hot-groups.yaml` | It sends random bytes. Leaders compressed its telemetry, so it no longer filled the link | The same rates and limits; [harder](stepdown-flapping.md#each-remaining-detector-switched-off) |
| The simulator's check that referenced WAL files exist | It compared the path without its data directory, so seed 910482 failed with the file on a second disk | It compares the path by which the node knows the file. Both planted deletions of WAL files are still caught |

## Between 0.5.0 and 0.6.0

A model that had not written the changes read every difference from 68409b15 in the tests and their tools, up to 3cea2ba9. Two test functions were removed, and both have a replacement.

### Strictness restored

All pass in the restored form.

| Test | What it had lost |
|---|---|
| `TestGroupsThatGetNoAppendLeaveAnOverloadedLeaderAfterItsMinute` | Its predecessor, `...WithinItsMinute`, demanded a breach of the one-minute rule. The replacement counted only the final leaders. It checks each group's changes and their reasons again |
| `TestLostPageOfAbortedTransactionsIsRebuilt` | A read before the gap now succeeds, and could end anywhere. It must end at the gap |
| `TestUndeletionNeedsAFreeNameAndTakesTheLastTopic` | It ignored the two new fields, and with them the groups' generations. It compares those again |

### Accepted

| Change | Verdict |
|---|---|
| `TestBackupNamesTheTransactionsThatItMaySplit` is removed | It asserted the bug. `TestBackupRestoresWholeTransactionsWithTheirConsumerOffsets` requires whole transactions, and `TestBackupWithoutACutIsNotRestorableWhole` keeps the naming |
| `TestVolumeIsRefusedAfterADeletionWithoutIt` | It asserted the bug: the deleted group had already replaced the volume. The refusal is now required for a sole replica, and a new test requires the return otherwise |
| `TestKafkaSequences`, `TestGetReturnsNoReplacedValueOfAKeyWithTwoPartitioners`, `checkTransactionTimeout` | Each asserted a wrong answer, and asserts the right one exactly. A second user is still refused, and the timed-out records stay hidden |
| `TestGetFollowsTombstonesTransactionsGrowthAndDeletion`, `TestDivergedLineagesRefuseEachOther`, `TestFailedMetadataRecoveryFencesNoNode`, `TestErasureDeletesAFileThatWasReplacedInPart`, `TestRollingUpgradeFromTheRelease` | Stricter |
| `TestFollowerWithASaturatedDiskDelaysNoOtherGroup`, `TestSlowDiskLeadsNoGroupAfterARestartOfAllNodes` | No longer expected failures |
| `TestTransactionsAreRefusedBeforeTheUpgradeIsFinalized` | Its catalog was finalized, against its name. The assertions are the same |
| The data directory's tests report damage twice | One report no longer quarantines, which `TestDamageThatPassesStartsNoIncarnation` requires |
| The segment model releases skipped files before it requires an empty directory | The node does so once the replica is in step |
| `TestIdleFollowersNoticeALostResignation` postpones the former leader's election | Otherwise its pre-vote would pass the test without the digest |
| `TestF08RestartDoesNotReadRetainedData` bounds its first round | The sizes and assertions are the same. Only an overshoot on a slow host is removed |
| The simulator has two more faults, and a file that they have hit may be reported as damaged | That excuses the log line, for the rest of the run, and no lost record. Every seed's history changes |
| The simulator starts a fifth of its runs at version 4 and a fifth at 5, instead of two fifths at 4 | Both upgrades exist |
| The codecs' tests no longer compare with the assembly | It is removed. The round trips remain |
| Cluster version 6, signatures, fakes, two planted bugs' patterns, new names of Kafka requests and settings | They follow the API |

### Tests that were loosened before 0.5.0

| Test | Verdict |
|---|---|
| `TestPacingUsesSpareBandwidthWithinTheLatencyTarget` | Four of its six throttles had their old limits nowhere. All four miss them, with a p99 of 33 to 67 ms against 12 to 35. They join the expected failure `TestUnknownThrottleKeepsTheLatencyTarget` |
| `TestDelayFromOtherProgramsDoesNotStarveBackgroundWork` | Its two old ratios are already an expected failure, with the old values |
| `TestPacketLossOnClientLinksAloneMovesTheGroups` | The old workload of 20 appends/s still moves no group. It is the expected failure `TestPacketLossOnLightlyUsedClientLinksMovesTheGroups` |
| The import's header cases | Restored in `TestImportRefusesALaterRowThatMayNotBeAUser`. The row `0,1` became a user, which is fixed |
| The simulator skips the coordinators' availability | `TestTransactionCommitsWhileItsCoordinatorStaysFaulty` runs each of the 15 lasting faults with the same timeout, and passes. The random runs still skip these groups |
| The simulator writes no logs of versions 2 and 3 | Not restored: no node runs at those versions |
| Delayed offset commits | A commit that the network delays has the same bytes and times as a rewind before a close, so those tests demanded the impossible. One that waits unread in the node's kernel differs: it is the expected failure `TestUnreadCommitOfAClosedConnectionDoesNotReplaceALaterCommit`. The tests of delayed deletions of consumer groups, and the nine expected failures that became limits, were not reviewed again |
| The models of damaged WALs | Not restored. They still require a record at its offset wherever the intact writes prove it, and otherwise a refusal and an export. `TestIntactWritesDoNotShowWhetherALostLeaderKeptARecord` has two histories that the old rule could not both satisfy, with five voters |
| The audit's `forgotten` | Unchanged. Without the excuse, one run had four second changes within a minute, all `no leader at startup` during the recoveries, which need an election. `--accept-loss` is needed because the scenario may name the shorter fenced copy; with either copy as the source, that run recovered every group without it |

### New tests that depended on the schedule

The new process tests ran 4 times on three loaded cores, 3 times with the race detector, and once with 6 s before each command and 12 s before each kill.
The new tests of `kafka`, `httpapi`, `auth`, `backup`, `admin` and `loop` ran 15 times with the race detector, and those of the first two at least 50 times without.

| Test | Cause | Fix |
|---|---|---|
| `TestBackupReportsAForgottenNodeThatAPeerKnows` | [A bug of the node](bugs/bug-reopened-node-finds-its-port-in-use.md) | There |
| `TestDelayedRequestUndoesNoLaterChangeOfUsers` | A connection without a first request is closed after 10 s | It sends a read first |
| `checkTransactionTimeout` | Its second transaction had to commit within 3 s. Found by reading | It is repeated only if it has taken longer than that |

## From 3cea2ba9 to 6c2fbbce

A model that had not written the changes read every changed or removed line of the tests and their tools, for the whole range and for each commit.

### Strictness restored

All pass in the restored form.

| Test | What it had lost |
|---|---|
| `TestLoadedOffsetsFitTheMemoryLimit` | It stopped being an expected failure with ten times the consumer groups. The old 100 run again, with 1 MiB for the server's own memory |
| `TestRecoveryThatLosesAMarkerKeepsTheOutcomeOfEachTransaction`, `TestRecoveryHidesNoIntactRecordOfAnOpenTransactionThatCommits` | They waited for the final output, so an aborted record could show meanwhile. Every output must be a prefix of the final one |
| `TestFullIndexOfAnUnrelatedPartitionFailsNoLookup` | It was replaced by a test without a full index. It is back, for keys that belong to the partition. With misplaced keys it had demanded [a wrong answer](bugs/bug-get-skips-partitions-that-cannot-answer.md) |
| `TestWithheldOffsetRemovesOnlyAMemberThatAwaitsIt` | It was removed with its mechanism, and with it seven histories of rebalances. `TestMemberGetsTheOffsetOfItsDeletedTopicAfterAnyRebalance` has them |
| `TestWriteOutlastsTheSendBufferOfAVerySlowLink` | It passes with a faked progress of the socket. `TestSocketReportsItsBacklogAndItsAcknowledgedBytes` checks the real one |
| `TestPipelinedCommitsOfAClosedConnectionDoNotUndoALaterDeletion`, `...DoNotRecreateADeletedGroup` | They were reversed before 0.5.0. Restored, they failed, which [is fixed](bugs/bug-unread-commit-replaces-later-one.md#deletions). Their deletion now follows the commit by more than the kernel clock's tolerance |

### Accepted

| Change | Verdict |
|---|---|
| `TestStatusStaysHealthyWhileReplicasMove` starts its nodes in maintenance mode | The old test was wrong: a voter that has not loaded the catalog is a problem. The assertion still covers every move. The old form passed 9 of 9 runs since the status awaits new replicas |
| `TestStatusWarnsOfExpiringAndInvalidCertificates` waits for a healthy status | Its subject is the warning. A loaded host makes a node report overload |
| `TestStalledTailYieldsItsMemoryToARead` lets a read fail after a pause of 250 ms | That is the product's rule, and such a revocation does not count for the tail |
| `TestStalledLoopBoundsBothEndsAndBuffersShrink` | The bulk lane's bound rose to 4 MiB on purpose. It also counts a third buffer |
| `TestStalledProbeIsAFailureUnlessItsFileSystemWrites` has a backlog | Without one, a stall now counts after 10 s, which a new test bounds on both sides |
| The scheduler's saturated backfill reports a wait | The engine does. The limits are the same |
| `TestFullGroupRefusesRetriablyUntilItsMembersHaveRejoined` | The final refusal needs a round of heartbeats since that consumer's first attempt. The old one was the bug of a crashed member |
| `TestUnrepeatableEndTxnCommitsAtANewCoordinator` asserts a refusal that was an expected failure | The front end now prevents that request after two seconds. The remainder is a known issue |
| The member that was assigned a deleted topic is no longer removed at the undeletion | It gets its offset instead, and a successor still removes it |
| An abandoned secondary keeps the incarnation, and a volume returns after a deletion | Reversed with their fixes. The simulator now excuses only gaps for the first, and the second must acknowledge no outdated append |
| Two simulated tests enter their joint membership directly | The node no longer enters one before its leader may hand over. The assertions are the same |
| `TestSplitCommitsOnlyTheRecordsBeforeEveryLostRange` | A range before the transaction no longer hides it. A recovery lowers the first offset instead, which the process tests cover |
| `TestWipedServerActivatesABoundedNumberOfItsPeersReplicas` is skipped by `-short` | CI's long step runs it |
| The catch-up model's producer window and scheduling delay | Only a benchmark sets them |
| The batch's second poll, and its test, are removed | Together |
| The other expected failures became ordinary tests | Their limits are the same or stricter, except as above |

Of the tests that were reversed before 0.5.0, these were still unreviewed. A deletion that is unanswered is concurrent with a later commit, so either order is linearizable, and one whose close has arrived is cancelled.
A command without a version that arrives late has the bytes of a new one. The nine former expected failures each demand opposite answers to equal requests, except three: two need a report that `acks=0` does not promise, and one the losses that version 3 did not store.

### New tests that had not been seen to fail

Each fails with its fix disabled: the four tests of bypass, visits, detached members and a wiped server, the one of an idle group with a gap, both of the placement's totals, and those of the shortlist,
of idle replicas' memory (both halves), of the WAL's target and of the first elections. Two reductions of allocations had no test, and now have `TestSmallBufferIsReused` and `TestPlanAllocatesNothingForEachHeldGroup`.

## From 6c2fbbce to 4b27112f

The same model read the changes of the other authors. No limit, timeout or seed was loosened, and no existing test moved behind `-short`.

| Change | Verdict |
|---|---|
| `TestCoordinatorKnowsItsLatestRunOfCommits` is now `...RunsOfCommits` | It asserted the bug, that a committed transaction before an abort counts as aborted |
| `TestNextTransactionOpensOnlyAfterTheCompletionOfTheMarkersIsStored` is removed | With its mechanism, which cost a commit per transaction. Two tests cover the successor, and the process test stays |
| `TestRepeatedMarkerCoversNoRecordOfTheNextTransaction` tries its commit after the recovery's outcome shows | It must still fail, and there is a third case |
| `TestNewClientStartsBeforeTheNewerRetriesOfOthers` has four retries instead of two | **A weaker workload,** since a client passes only one with four times its connections. In return, the retries are seconds newer. Its case with one address is an expected failure |
| Two expected failures became ordinary tests, each beside a new one for what remains | As strict |
| Moved setups, signatures and an undoable deletion in a lease test | The same assertions |

That model's own changes had no second reader. `TestIsolatedNodeServesAnAppliedMinOffset` now passes the `topic_id`, and requires the refusal without it.
`TestRemovedMemberCannotCommitItsOldPositionOnANewConnection` now sends ApiVersions as aiokafka does, and also changes the coordinator.

A model that wrote none of them then read those two and the start queue's test, and ran each with parts of its fix disabled.

| Test | Verdict |
|---|---|
| `TestIsolatedNodeServesAnAppliedMinOffset` | Accepted. The old request, without `topic_id`, is still refused: it needs opposite answers in two histories that the node cannot tell apart. The test fails both if the ID is ignored and if no read is confirmed |
| `TestRemovedMemberCannotCommitItsOldPositionOnANewConnection` | Accepted. It fails without the trait, and if the trait applies to all clients. The old client, which sent no ApiVersions, can still commit, but aiokafka 0.15.0 sends one on every connection |
| `TestNewClientStartsBeforeTheNewerRetriesOfOthers` | **Not as strict.** The old workload fails now: a new client does not pass one with two or three connections. The test follows that deliberate change of an unreleased rule, and fails both without the priority and with the old limit of 250 ms. A ratio of 2 passes it too, but has not been measured under load |
