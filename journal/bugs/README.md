# Bugs

One file per bug: who found it, its cause, its fix and its test. [The open ones](../../docs/known-issues.md) are in the manual.

## Backup and restore

- [One broken link failed backups and restores](bug-backup-broken-link.md)
- [A backup of many users took a node above its memory limit](bug-backup-catalog-exceeds-memory-limit.md)
- [A backup copied another cluster's records](bug-backup-copies-other-cluster.md)
- [A periodic backup deleted the only copy of lost records](bug-backup-deletes-only-copy.md)
- [A backup deleted the only copy of a range that a recovery had given up](bug-backup-drops-abandoned-range.md)
- [Every backup failed after a change from compact to delete](bug-backup-fails-after-policy-change.md)
- [A topic's deletion failed a running backup](bug-backup-fails-at-deleted-topic.md)
- [A backup with a gap verified as intact](bug-backup-gap-after-recovery.md)
- [A backup hung on a paused leader](bug-backup-hangs-on-paused-node.md)
- [A backup kept records that a recovery had given up, and restored aborted ones as committed](bug-backup-keeps-discarded-records.md)
- [A small group's backup kept erased values](bug-backup-keeps-erased-values.md)
- [A restored Kafka Streams application lost the records that it had purged during the backup](bug-backup-loses-purged-records.md)
- [A backup silently lacked a group whose holder's registration was forgotten](bug-backup-misses-forgotten-node.md)
- [A backup silently lacked a forgotten group whose holders were unreachable](bug-backup-misses-unreachable-forgotten-group.md)
- [A backup of an unfinished restore lacked users and ACLs](bug-backup-of-unfinished-restore.md)
- [A new backup silently lacked forgotten groups](bug-backup-omits-forgotten-groups.md)
- [A backup that retention outran replaced a complete one](bug-backup-outrun-by-retention.md)
- [Each backup copied a full leader's group again](bug-backup-recopies-gap.md)
- [A restore committed a part of a transaction](bug-backup-splits-transaction.md)
- [A backup and a verification took quadratic time](bug-backup-time-is-quadratic.md)
- [A response that ended early failed a backup at once](bug-cut-response-ends-backup.md)
- [A delayed grant followed its removal](bug-delayed-grant-restores-access.md)
- [A backup from a distant host stalled all commits, and failed KafkaJS producers](bug-distant-backup-fails-commits.md)
- [Fallback offsets were omitted when the coordinator had no room](bug-fallback-offsets-without-room.md)
- [A backup that could not be restored whole verified as intact](bug-incomplete-backup-verifies.md)
- [A lost range behind an open transaction failed every backup](bug-lost-range-fails-backup.md)
- [A not-found report skipped a backup's check for forgotten groups](bug-not-found-report-skips-forgotten-group-check.md)
- [`group recover` was advised for a group that is being restored](bug-recovery-advised-during-restore.md)
- [A repeated restore ignored other flags](bug-repeated-restore-ignores-flags.md)
- [A restart after a restore refused true retries](bug-restart-after-restore-refuses-retries.md)
- [A setting of the offsets topic blocked a restore to one node](bug-restore-blocked-by-offsets-setting.md)
- [A restore deleted live keys of a compacted topic with a size limit](bug-restore-deletes-live-keys.md)
- [A restore deleted the records that a lost setting protected](bug-restore-drops-lost-setting.md)
- [A restore over a slow uplink never finished](bug-restore-fails-on-slow-uplink.md)
- [With one replica, a restore and the decommissioning of a full node wait for each other (open)](bug-restore-of-sole-replica-on-full-leaving-node.md)
- [A restore was refused before finalization](bug-restore-refused-before-finalization.md)
- [A restore exited with 0 while records were missing](bug-restore-succeeds-while-incomplete.md)
- [A restore succeeded while one replica held the data](bug-restore-trusts-outdated-list.md)
- [A restore ended before a voter had synced its records](bug-restore-unsynced-voter.md)
- [A restore could not finish after a node died](bug-restore-waits-for-dead-node.md)
- [A restore with the delete policy waited for a compaction](bug-restore-waits-for-disabled-compaction.md)
- [A restore waited silently for a follower with a failed disk](bug-restore-waits-for-failed-disk.md)
- [A restore and the decommissioning of a full node waited for each other](bug-restore-waits-for-full-leaving-node.md)
- [A restore waited silently for a full node without a usable replacement](bug-restore-waits-for-unusable-replacement.md)
- [A restore waited silently for a follower with a full disk](bug-restore-waits-on-full-follower.md)
- [A restore waited for a powered-off node one group at a time](bug-restore-waits-serially-for-unreachable-node.md)
- [A restored consumer skipped records](bug-restored-consumer-skips-records.md)
- [A restored consumer without a commit skipped records](bug-restored-consumer-without-commit.md)
- [A restored copy had the sequences of its original](bug-restored-copy-has-the-sequences-of-its-original.md)
- [After a restore, an offline partition stops a consumer's other topics](bug-restored-offset-of-offline-partition.md)
- [Offsets from an old backup expire at once](bug-restored-offsets-expire.md)
- [Restored offsets were refused while release 0.3.0 led a group](bug-restored-offsets-in-mixed-cluster.md)
- [Restored tombstones displaced live keys](bug-restored-tombstones-count.md)
- [A restored or undeleted topic missed the checks of a created one](bug-restored-topic-is-not-treated-as-new.md)
- [The restore of one topic kept `/readyz` at 503](bug-topic-restore-fails-readiness.md)

## Recovery and copied disks

- [The settings of an abandoned catalog outrank the surviving one](bug-abandoned-catalog-outranks-settings.md)
- [Abandoning one disk stopped the sole replicas on the others](bug-abandoned-disk-stops-intact-replicas.md)
- [An abandoned node deleted the only copy of acknowledged records](bug-abandoned-node-deletes-quarantine.md)
- [The groups of an abandoned recovery are not listed as forgotten](bug-abandoned-recovery-hides-groups.md)
- [An adopted topic took an old retention from a later recovery](bug-adopted-topic-loses-setting.md)
- [`append-displaced` looped, duplicated resent batches, and refused the largest records](bug-append-displaced-limits.md)
- [A backup is refused after a salvage that lost nothing](bug-backup-refused-after-lossless-salvage.md)
- [A bad sector in a quarantined source blocks every recovery](bug-bad-sector-blocks-recovery-from-quarantine.md)
- [A bad sector in a quarantined donor blocks every recovery (open)](bug-bad-sector-in-quarantined-donor.md)
- [Mounting a volume hid appends that the node had acknowledged without it](bug-bare-mount-point-hides-acknowledged-appends.md)
- [A recovery added a gap to the catalog after it had checked for gaps](bug-catalog-extended-after-gap-check.md)
- [A checkpoint commits the batches that a salvage has only assumed](bug-checkpoint-commits-assumed-batches.md)
- [A restored copy led alone a group that had grown since](bug-copy-of-sole-voter-leads.md)
- [A restored copy led a partition whose longest log had just been deleted](bug-copy-outvotes-deleted-replica.md)
- [A once-demoted metadata voter copied no catalog from a peer](bug-demoted-voter-copies-no-catalog.md)
- [The demotion of a metadata voter started a catalog generation](bug-demoted-voter-starts-generation.md)
- [One damaged block kept its neighbours out of a displaced copy](bug-displaced-copy-skips-extent.md)
- [`group print-displaced` printed group -1](bug-displaced-records-group.md)
- [Two recovered sides both acknowledged appends after they had met](bug-diverged-sides-both-acknowledge.md)
- [A donor that lost a term start is taken for a fork](bug-donor-with-lost-term-start-taken-for-fork.md)
- [An abandoned replica displaced the recovered one](bug-empty-recovery-reuses-generation.md)
- [A damaged compacted copy outranked an intact one](bug-extended-copy-outranks-intact-one.md)
- [After a recovery, the next transaction's commit revealed an aborted one](bug-fence-commits-aborted-transaction.md)
- [A recovery of five voters gives up a crashed leader's last append (partly fixed)](bug-five-voter-recovery-gives-up-last-append.md)
- [Decommissioning and `safe-to-stop` ignored forgotten groups](bug-forgotten-groups-ignored.md)
- [A fork after skipped entries hides a survivor's segments](bug-fork-after-skipped-entries-hides-segments.md)
- [New groups were placed on lost disks](bug-groups-placed-on-lost-incarnations.md)
- [The status was healthy while a recovered group still needed its source](bug-healthy-during-the-joint-change-after-a-recovery.md)
- [An independent recovery fills the gaps of a source without a WAL](bug-independent-recovery-fills-source-without-wal.md)
- [A recovery that kept discarded batches gave wrong answers](bug-kept-discarded-batches-give-wrong-answers.md)
- [One later abort hid a committed transaction whose marker was lost](bug-later-abort-hides-commit-with-lost-marker.md)
- [A recovery lost intact batches with their dictionary](bug-lost-dictionary-hides-intact-batches.md)
- [A recovery that lost a commit marker hid the transaction's intact records](bug-lost-marker-hides-committed-transaction.md)
- [After a lost abort marker, the next transaction committed without its intact records](bug-lost-marker-splits-next-transaction.md)
- [A recovery that lost an undeletion purged the topic](bug-lost-undeletion-purges-topic.md)
- [A power loss after a move lost old records](bug-moved-directory-not-synced.md)
- [After a lost marker, a transaction's offsets took the outcome of the next one](bug-offsets-take-the-outcome-of-the-next-transaction.md)
- [An older donor omits producers after a lost election](bug-older-donor-omits-producers-after-lost-election.md)
- [Term 65,536 counts as a recovery](bug-ordinary-term-counts-as-recovery.md)
- [A recovery's plan called expired offsets lost](bug-plan-names-expired-offsets.md)
- [A replica that was removed and added again gives up committed records](bug-readded-replica-gives-up-committed-records.md)
- [A recovery from a freshly rebuilt replica forgot named producers](bug-rebuilt-replica-without-named-producers.md)
- [A recovered log ends below the compaction point of its segments](bug-recovered-log-ends-below-compaction-point.md)
- [A recovery committed half of a transaction that was never committed](bug-recovery-commits-forgotten-transaction.md)
- [Recoveries exposed aborted records, and unfenced a producer](bug-recovery-exposes-aborted-records.md)
- [A recovery forgets sequences that the log holds](bug-recovery-forgets-sequences.md)
- [A recovery gives up a crashed leader's last append](bug-recovery-gives-up-crashed-leaders-last-append.md)
- [A recovery gives up a deposed leader's committed records after an upgrade](bug-recovery-gives-up-records-of-older-deposed-leader.md)
- [A recovery gave up records whose reads were only slow](bug-recovery-gives-up-slow-file.md)
- [A recovery gave up a voter that was only restarting](bug-recovery-gives-up-stopped-voter.md)
- [A recovery ignores the term of a copy's segments](bug-recovery-ignores-term-of-segments.md)
- [A group with a live leader was recovered](bug-recovery-of-group-with-leader.md)
- [A participant of a recovery wrote a named retry twice](bug-recovery-participant-writes-retry-twice.md)
- [A leaderless group in a joint membership needed "no recovery"](bug-recovery-refused-in-joint-membership.md)
- [A recovery reports the sequence of a replaced append](bug-recovery-reports-sequence-of-replaced-append.md)
- [A recovery brought deleted keys back](bug-recovery-restores-deleted-keys.md)
- [A recovery took a read error for absence](bug-recovery-takes-read-error-for-absence.md)
- [A group without any copy could not be recovered](bug-recovery-without-copy.md)
- [A recreated `__transaction_state` committed a transaction of the forgotten one](bug-recreated-coordinator-repeats-serials.md)
- [A node that reopened found its own port in use](bug-reopened-node-finds-its-port-in-use.md)
- [A recovery that repeated a generation gave new records the age of lost ones](bug-repeated-generation-inherits-ages.md)
- [A repeated marker covered the records of the next transaction](bug-repeated-marker-covers-next-transaction.md)
- [A voter that had missed a membership change never voted](bug-returning-voter-never-votes.md)
- [A restored snapshot on a full disk was accepted after 128 restarts](bug-rollback-accepted-after-128-restarts.md)
- [A recovery dropped an intact entry before a skipped term](bug-salvage-drops-entry-before-skipped-term.md)
- [A salvage fills its gap with a deposed leader's uncommitted records](bug-salvage-fills-gap-with-uncommitted-records.md)
- [A salvage joins two independent recoveries (partly open)](bug-salvage-joins-independent-recoveries.md)
- [A salvage joins an abandoned replica to its successor](bug-salvage-joins-two-generations.md)
- [A recovery read nothing from a WAL without its manifest](bug-salvage-needs-wal-manifest.md)
- [A salvage reports its uncommitted tail as committed](bug-salvage-reports-uncommitted-tail-as-committed.md)
- [A recovery stopped at the first unreadable WAL sector](bug-salvage-stops-at-io-error.md)
- [A salvage takes a lost term start for a fork](bug-salvage-takes-lost-term-start-for-fork.md)
- [A salvage takes a replica for the sole voter after others were added](bug-salvage-trusts-outdated-sole-voter.md)
- [A wiped sole seed founds a second cluster](bug-second-cluster.md)
- [A second recovery misreads a copy whose base is damaged](bug-second-recovery-misreads-copy-without-base.md)
- [A secondary data directory that returned to its last second went unnoticed](bug-secondary-loses-its-last-second.md)
- [A recovery from segments of release 0.3.0 forgets named producers](bug-segments-of-older-release-lack-named-producers.md)
- [The segments of a recovered or restored group count as abandoned](bug-segments-of-recovered-group-count-as-abandoned.md)
- [A snapshot of a sole voter led before its witnesses had connected](bug-snapshot-of-sole-voter.md)
- [A restored snapshot voted before a distant witness had connected](bug-snapshot-outruns-distant-witness.md)
- [A recovered sole replica moved onto an empty directory](bug-sole-replica-moves-to-an-empty-directory.md)
- [Balancing moved sole replicas onto an empty mount point](bug-sole-replicas-moved-to-empty-mount-point.md)
- [A source without a base takes records of an abandoned generation](bug-source-without-base-takes-abandoned-records.md)
- [Intact volumes need a recovery after one start without them](bug-start-on-empty-mount-points.md)
- [A store that is displaced twice loses its later records](bug-store-displaced-twice.md)
- [Two directories that moved at once never voted again](bug-two-moved-directories.md)
- [Two recoveries of the metadata group assign the same group ID](bug-two-recoveries-assign-one-group-id.md)
- [An uncommitted group count crashed the donor of a recovery](bug-uncommitted-group-count-crashes-donor.md)
- [A vote floor left a healthy majority without a leader](bug-vote-floor-blocks-majority.md)
- [A restored snapshot elected a log that it knew to be shorter](bug-vote-floor-expires.md)
- [A repeated recovery gives up records that a quarantined donor holds](bug-wal-fill-hides-donor-segments.md)

## Logins and rights

- [Access outlasts its removal](bug-access-after-removal.md)
- [A change of access does not wait for a node whose link has just broken](bug-access-change-skips-broken-link.md)
- [Access outlived a revocation during a wait](bug-access-outlives-wait.md)
- [An ACL without `topic_prefix` applies to everything](bug-acl-without-prefix.md)
- [A trailing space or a title became a new password](bug-ambiguous-password-file.md)
- [Gaps in the audit log and the quotas, and revealed names](bug-audit-quota-and-hidden-names.md)
- [A cached token kept the producer owner of a revoked user](bug-cached-login-keeps-revoked-owner.md)
- [A node behind a gap in the catalog admitted a revoked user](bug-catalog-behind-gap.md)
- [A node that missed a large user import refused logins for a minute](bug-catalog-transfer-doubles-users.md)
- [A cutoff at the current time locks out new certificates](bug-certificate-cutoff-lockout.md)
- [The certificate cutoff fell, or revoked the only administrator](bug-certificate-cutoff-moves.md)
- [`cert create` synced no file](bug-certificates-not-synced.md)
- [A restart undid a revocation that was copied from a peer](bug-copied-revocation-lost.md)
- [A crash lost the audit events of committed changes](bug-crash-loses-audit-event.md)
- [A cut-off rack gives a new user a fatal error](bug-cut-off-rack-denies-new-user.md)
- [A delayed `revoke-all` deleted later users](bug-delayed-revoke-all.md)
- [DeleteGroups deletes offsets of forbidden topics](bug-delete-groups-without-topic-right.md)
- [An HTTP denial did not wait for its confirmation](bug-denial-awaits-no-confirmation.md)
- [Denials left access, or added some](bug-denial-leaves-access.md)
- [DESCRIBE gave empty lists, and a change of one's own password reported failure](bug-describe-right-lists-nothing.md)
- [A node whose peers refused connections denied a granted right](bug-granted-right-denied-after-refusals.md)
- [A repeated import failed a SCRAM login in progress](bug-import-fails-scram-login.md)
- [`user import` made a login of a header row](bug-import-header-becomes-user.md)
- [`user import` made a login of a later header in other words](bug-import-later-header.md)
- [`user import` made logins of placeholders and footers](bug-import-placeholders.md)
- [`user import` stopped after it had replaced its caller's password](bug-import-replaces-callers-password.md)
- [`user import` makes logins of headers with short labels](bug-import-short-password-labels.md)
- [`user import` made user names of passwords](bug-import-swapped-columns.md)
- [An open Kafka connection outlived the login lease](bug-kafka-connection-outlives-login-lease.md)
- [New tokens were refused after the rotation of a key without an ID](bug-key-without-id-is-not-reloaded.md)
- [The login lease locked users out after a deletion, and missed tails and replaced leaders](bug-login-lease-gaps.md)
- [A revocation succeeded beside a replaced server whose only replica was moving](bug-moving-sole-replica-keeps-login-lease.md)
- [An outdated catalog took the next generation, and admitted a revoked user](bug-outdated-catalog-takes-next-generation.md)
- [A cut-off or resuming node gives a valid user a final denial](bug-outdated-node-denies-valid-user.md)
- [Rotating one's own password locked the operator out](bug-own-password-rotation-locks-out.md)
- [With `--server`, `produce` and `consume` needed the admin right](bug-produce-and-consume-need-admin.md)
- [A removed node that ran behind a partition admitted revoked users](bug-removed-node-admits-revoked-users.md)
- [A recovery or restore undoes a revocation](bug-revocation-lost-in-recovery.md)
- [A revocation under a leader of release 0.4.0 skipped unreachable nodes](bug-revocation-under-earlier-leader.md)
- [A revoked certificate could fence the nodes that had revoked it](bug-revoked-certificate-fences-nodes.md)
- [Revoked credentials work on a node that starts without a metadata leader](bug-revoked-login-after-restart.md)
- [A node behind a rejecting firewall admits a revoked user (open)](bug-revoked-login-behind-firewall.md)
- [A revoked operator changes the catalog](bug-revoked-operator-commands.md)
- [A shared HTTP/2 connection watches only its latest user](bug-shared-connection-revocation.md)
- [Signing keys outlived their withdrawal, or were missing](bug-token-keys.md)

## Status, alerts and maintenance

- [Added nodes received no replica from full disks](bug-added-nodes-get-no-replica-from-full-disks.md)
- [The authority's expiry fired no alert](bug-authority-expiry-alert.md)
- [Cancelling a decommissioning ended an earlier drain](bug-cancel-drops-drain.md)
- [Cancelling a decommissioning brought back the drain of an ended rolling restart](bug-cancel-revives-aborted-drain.md)
- [`helm upgrade` could stop a second node](bug-chart-update-stops-second-node.md)
- [Two rolling restarts stopped two racks](bug-concurrent-rolling-restarts.md)
- [A damaged segment header was not counted](bug-damaged-header-uncounted.md)
- [The dashboard showed an empty backlog, a deleted topic and old errors](bug-dashboard-figures-in-an-outage.md)
- [The dashboard suggested lost data after an ordinary restart](bug-dashboard-keeps-an-error-from-a-start.md)
- [An outdated consumer group looked current](bug-dashboard-outdated-detail.md)
- [Catch-up progress ran backwards](bug-dashboard-progress.md)
- [The tables stopped updating on a slow link](bug-dashboard-slow-link.md)
- [A decommission that a lost range blocked gave no reason](bug-decommission-silent-on-lost-range.md)
- [`node drain` printed "Drained" when no leader had answered](bug-drain-without-leader-report.md)
- [`PacelogRecordsDropped` fired again without a drop](bug-dropped-records-alert-repeats.md)
- [Records dropped by a node's stop fired no alert](bug-drops-at-stop-uncounted.md)
- [A restarted peer accepted a duplicate node ID](bug-duplicate-node-id-forgotten.md)
- [A new server with a member's ID replaced it](bug-duplicate-node-id.md)
- [`finalize-upgrade` succeeded through a node that was not upgraded](bug-finalization-through-earlier-release.md)
- [Finalization makes a node with a failed disk ignore its peers while it counts as alive](bug-finalization-with-failed-disk.md)
- [The full-disk guard blocked the moves that end an outage](bug-full-disk-guard-blocks-safe-moves.md)
- [The full-disk guard takes a drained leader for a full one](bug-full-disk-guard-misses-drained-leader.md)
- [One full disk stopped the rebalancing of idle groups in other racks](bug-full-disk-stops-rebalancing-in-other-racks.md)
- [The latency alert was wrong for a target inside a bucket](bug-latency-alert-interpolation.md)
- [The leadership alert missed the first changes of each reason](bug-leader-changes-undercounted.md)
- [A survivor was listed as in step without a leader](bug-leaderless-group-in-step.md)
- [`PacelogLeadershipUnstable` divided by zero](bug-leadership-alert-division.md)
- [`/readyz` ignored a metadata learner that was behind](bug-learner-readiness.md)
- [`/healthz` failed at the connection limit](bug-liveness-at-connection-limit.md)
- [A lower replica count kept the full disks, and stopped appends](bug-lower-replica-count-keeps-full-disks.md)
- [A move hid an unready node](bug-move-hides-unready-node.md)
- [A new topic was placed on full disks](bug-new-topic-on-full-disks.md)
- [No alert fires when the running nodes have no cluster](bug-no-alert-without-cluster.md)
- [`node list` called every node down, and the failed test reported a data race](bug-node-list-calls-slow-nodes-down.md)
- [No critical alert fired when all replicas were down](bug-offline-group-alert.md)
- [An outdated node denied a running decommissioning](bug-outdated-node-denies-decommission.md)
- [A rack held a majority during moves](bug-rack-majority-during-move.md)
- [Added nodes relieved no full disk after another topic was created](bug-rebalancing-skips-less-loaded-full-disks.md)
- [A repair chose a full disk as its receiver](bug-repair-chooses-full-disk.md)
- [A repair ignored the rack limit](bug-repair-ignores-rack-limit.md)
- [`safe-to-stop` checked only the last `--rack`](bug-repeated-rack-flag.md)
- [Replicas never moved over slow links](bug-replicas-never-move-over-slow-links.md)
- [The lock of a rollback stopped the next upgrade](bug-restart-lock-after-rollback.md)
- [A power loss emptied the rolling restart's state file](bug-restart-state-not-synced.md)
- [A rolling restart could not end during a decommissioning](bug-rolling-restart-during-decommission.md)
- [`rolling-restart` undrained a node that an operator had drained meanwhile](bug-rolling-restart-undoes-later-drain.md)
- [`safe-to-stop` counted voters that could not reach each other](bug-safe-to-stop-broken-link.md)
- [`safe-to-stop` counted a voter that was shutting down](bug-safe-to-stop-counts-stopping-node.md)
- [`safe-to-stop` counted a voter with a full disk](bug-safe-to-stop-full-disk.md)
- [`safe-to-stop` missed topics](bug-safe-to-stop-outdated-catalog.md)
- [A silent leader's groups had size 0](bug-silent-leader-size.md)
- [The status hid two faults of a store](bug-silent-store-faults.md)
- [A slow link to the metadata leader kept a node unready and its replicas in place](bug-slow-metadata-link-keeps-node-unready.md)
- [The status counted moves to a full disk that never start](bug-status-counts-moves-to-full-disk.md)
- [`cluster status` was unhealthy just after a topic's creation](bug-status-unhealthy-after-creation.md)
- [`cluster status --wait` could fail at once](bug-status-wait-discards-healthy-answer.md)
- [`--groups 010` means 8, and `--replicas 1` asks no question](bug-topic-count-flags.md)
- [A power loss counted as a damaged header](bug-torn-slots-count-as-damage.md)

## Producers and retries

- [A recovery from freshly backfilled segments forgot named producers](bug-backfill-without-named-producers.md)
- [A delayed copy of an abandoned batch is written again](bug-delayed-abandoned-batch.md)
- [A refused batch makes Java write the previous one twice](bug-duplicate-after-final-error.md)
- [A leader acknowledges a retry without a majority](bug-duplicate-without-majority.md)
- [Active producers were evicted beside idle groups](bug-equal-producer-quota.md)
- [Values that end with their own CRC-32C are taken for retries](bug-fingerprint-collision.md)
- [An event that differs only in its timestamp is taken for a retry](bug-fingerprint-timestamps.md)
- [A new producer's second batch overtakes its first](bug-first-batch-overtaken.md)
- [The retry of a stored HTTP append was refused as invalid](bug-http-retry-refused-by-settings.md)
- [The retry of an intact batch is refused](bug-intact-old-retry-refused.md)
- [A lower size limit makes Java store records twice](bug-kafka-retry-refused-by-settings.md)
- [KafkaJS's overlapping sends are stored twice after a leader change](bug-kafkajs-renumbered-retry.md)
- [librdkafka ignores the leaders of a recreated topic](bug-librdkafka-cached-epochs.md)
- [A producer's lookup named an append that a recovery had given up](bug-lookup-names-lost-append.md)
- [An append lost before finalization is acknowledged after it](bug-lost-append-after-finalization.md)
- [After a recovery, an old retry of a stored batch is reported as invalid](bug-old-retry-before-lost-sequences.md)
- [Only the start of an old retry is compared](bug-old-retry-partial-match.md)
- [aiokafka fails every record after a refusal and a leader change](bug-permanent-gap-after-leader-change.md)
- [A producer hangs after one failed message](bug-permanent-sequence-gap.md)
- [A previous partition acknowledged an append that a recovery had lost](bug-previous-partition-acknowledges-lost-append.md)
- [Producers hang in a cluster that is founded anew](bug-producer-in-new-cluster.md)
- [A producer never learns that a topic is unknown](bug-producer-misses-unknown-topic.md)
- [Every batch is refused once after two cancelled bursts](bug-refusals-after-abandoned-batches.md)
- [A replacement device's first append is taken for a retry](bug-released-name-false-duplicate.md)
- [An old retry of a removed batch is reported as an invalid record](bug-removed-retry-reported-invalid.md)
- [A refused retry of a lost batch can duplicate the next one](bug-renumbering-after-lost-append.md)
- [A new HTTP append was refused as too old after a topic grew](bug-reordered-append-refused-after-growth.md)
- [The resend of a lost append crashed each leader in turn](bug-resend-after-growth-crashes.md)
- [librdkafka's resend in a new epoch is stored twice](bug-resend-in-new-epoch.md)
- [A forgotten producer's retry is written twice](bug-retry-after-expiry.md)
- [A recent HTTP retry got 409 after its key returned to a partition](bug-retry-after-key-returns.md)
- [A retry is written twice after a revocation and a topic's growth](bug-retry-after-revocation-and-growth.md)
- [A retry is written twice after its user is revoked](bug-retry-after-revocation.md)
- [A restarted leader took a compacted batch for a lost one](bug-retry-at-restarted-leader.md)
- [A retry is acknowledged with an offset that a recovery has given up](bug-retry-of-lost-append.md)
- [A retry with new timestamps is written twice](bug-retry-with-new-timestamps.md)
- [Searches for old retries time out](bug-slow-old-retry.md)
- [A group with evicted producers keeps the start of every term](bug-term-starts-with-evicted-producers.md)
- [An equal event of KafkaJS or a renamed franz-go is taken for a retry](bug-timestamps-of-unnamed-clients.md)
- [The retry of an append whose loss left no record is acknowledged](bug-unrecorded-loss.md)
- [A batch that cannot be compared is acknowledged](bug-unverified-retry.md)
- [A named retry was never acknowledged on a slow disk](bug-named-retry-waits-for-slow-read.md)
- [A restored leader took a compacted batch for a lost one](bug-retry-after-backup-during-compaction.md)
- [A second recovery without a WAL prefers an outdated producer file](bug-second-recovery-prefers-old-producer-file.md)
- [A true retry is refused after a restore at cluster version 3 (open)](bug-retry-refused-after-version-3-restore.md)
- [Thousands of simultaneous Kafka retries stall a node](bug-simultaneous-retries-stall-the-loop.md)
- [Simultaneous Kafka retries each read the same span](bug-simultaneous-retries-repeat-reads.md)
- [A new catalog generation accepted an outdated group count](bug-new-generation-accepts-stale-group-count.md)
- [After a metadata recovery, a grown topic refuses a named producer's retry](bug-new-generation-moves-sequence-bound.md)
- [The retry of a removed batch with a field above 64 KiB is refused (open)](bug-large-retry-of-removed-batch.md)
- [A resend overtakes a producer's refused first batch (partly open)](bug-resend-overtakes-refused-first-batch.md)
- [An equal event from franz-go 1.22.0 or 1.22.1 is taken for a retry](bug-franz-go-1-22-reuses-sequences.md)
- [The final refusal of a stored HTTP append says `unwritten`](bug-unwritten-outcome-of-stored-append.md)
- [After a forgotten growth, a partition refused every keyed append](bug-forgotten-group-count-refuses-appends.md)
- [Retries were written twice after a forgotten growth was repeated](bug-cached-bound-outlives-forgotten-growth.md)
- [An append that waited during a recovery was written twice](bug-waiting-append-outlives-its-bound.md)
- [A delayed EndTxn commits half of the next transaction after a new term](bug-delayed-end-after-new-term.md)
- [Many open transactions stop all appends](bug-open-transactions-stop-appends.md)
- [A producer cannot abort and continue after a timeout](bug-producer-stops-after-timeout.md)
- [A transactional ID that was used under a lone slow clock expires at once](bug-slow-clock-expires-transactional-id.md)
- [A transaction across a restore of its topic committed only its later records](bug-transaction-spans-replaced-topic.md)

## Kafka clients and consumer groups

- [An abandoned offset commit replaced a later one](bug-abandoned-commit-replaces-later-one.md)
- [An abandoned JoinGroup of a static member fenced its retry](bug-abandoned-static-join-fences-retry.md)
- [A committed read behind many aborted batches overflows the stack](bug-aborted-batches-overflow-stack.md)
- [Records with acks=0 behind another revoked request were dropped uncounted](bug-acks-zero-input-behind-revoked-request.md)
- [aiokafka failed to fetch offsets under a new right](bug-aiokafka-fails-on-unconfirmed-right.md)
- [A group's second assignor is refused after a change of coordinator](bug-assignor-after-failover.md)
- [A rule for backlogged commits refused those of live clients](bug-backlog-rule-refuses-live-commits.md)
- [Behind the proxy, a dead consumer's commits replace its successor's (open)](bug-commit-backlog-behind-proxy-replaces-later-one.md)
- [A closed connection's commit behind another request replaced a later one](bug-commit-behind-other-request-replaces-later-one.md)
- [A commit with leader epoch 0 rewinds a Java consumer](bug-commit-with-epoch-zero.md)
- [A Java consumer group stays stuck on a recreated topic](bug-committed-epoch-of-deleted-topic.md)
- [Committed readers stop at transactions](bug-committed-readers-stop.md)
- [kafka-go spins on the tail of a compacted batch](bug-compacted-batch-spin.md)
- [A consumer that asked for its offset during a deletion skipped records after the undeletion](bug-consumer-gets-no-offset-during-deletion.md)
- [Consumers stay on a follower that refuses them](bug-consumer-stays-on-refusing-follower.md)
- [A new coordinator exceeds the memory limit](bug-coordinator-memory.md)
- [Crashed members ended the healthy members of a large consumer group](bug-crashed-members-end-healthy-members.md)
- [Crashed members fill a consumer group and end Java consumers](bug-crashed-members-fill-consumer-group.md)
- [A cut-off rack passes the health check and keeps its clients](bug-cut-off-rack-keeps-clients.md)
- [A cut-off rack stops Streams with a pattern, and aiokafka](bug-cut-off-rack-stops-consumers.md)
- [A restarted coordinator reported no offset for a deleted topic](bug-deleted-offset-needs-a-term.md)
- [A deletion of several consumer groups deleted a later commit](bug-deletion-of-several-groups-deletes-later-commit.md)
- [A deposed coordinator fences the current static member](bug-deposed-coordinator-fences-current-member.md)
- [librdkafka reports a record as too large after ten aborted transactions](bug-empty-batch-fails-librdkafka.md)
- [Empty consumer groups fill a coordinator](bug-empty-groups-fill-coordinator.md)
- [A failure notice leaves a rack consumer with a wrong address](bug-failure-notice-wrong-address.md)
- [A fetch quota starved its consumers for good](bug-fetch-quota-starves-consumers.md)
- [`acks=0` input was discarded uncounted on a new or mixed connection](bug-first-or-mixed-acks-zero-input-discarded.md)
- [A follower never reports an offset as out of range](bug-follower-offset-out-of-range.md)
- [Full disks stopped consumer groups](bug-full-disks-stop-consumer-groups.md)
- [A grant during OffsetFetch hides a committed offset](bug-grant-hides-committed-offset.md)
- [A node at its memory limit fails the proxy's check](bug-health-probe-refused-at-limit.md)
- [One late heartbeat response left a partition without a consumer](bug-heartbeat-timeout-loses-assignment.md)
- [An isolated leader discarded `acks=0` input uncounted](bug-isolation-discards-unacknowledged-input.md)
- [One transaction over many partitions stalled other topics](bug-joins-of-wide-transaction-are-unbounded.md)
- [kafka-go with a long wait rereads a compacted partition](bug-kafka-go-rewind.md)
- [kafka-python's commit hangs after its coordinator has stopped (open)](bug-kafka-python-commit-after-coordinator-crash.md)
- [A kafka-python consumer with TLS ends while a node is cut off (open)](bug-kafka-python-consumer-ends-at-reset.md)
- [kafka-python skipped records of a recreated topic](bug-kafka-python-keeps-position-in-rejoin.md)
- [Four uses of Kafka's tools failed](bug-kafka-tools-fail.md)
- [A KafkaJS rack consumer stalls when a new leader crashes](bug-kafkajs-prefers-dead-leader.md)
- [librdkafka's admin client fails after a coordinator moves (partly open)](bug-librdkafka-admin-coordinator-move.md)
- [A running librdkafka consumer reads nothing from a recreated topic (open)](bug-librdkafka-consumer-stalls-in-recreated-topic.md)
- [librdkafka hangs while it sends offsets after a rolling restart (open)](bug-librdkafka-hangs-in-send-offsets.md)
- [librdkafka stops after OffsetFetch reaches a former coordinator](bug-librdkafka-offset-fetch.md)
- [A full consumer group reused its check for crashed members (partly open)](bug-liveness-check-reused-after-crash.md)
- [Loaded offsets exceeded the memory limit](bug-loaded-offsets-exceed-memory.md)
- [A coordinator that starts alone with a wrong clock deletes consumer offsets](bug-lone-coordinator-expires-offsets.md)
- [Metadata delays its connection's appends (open)](bug-metadata-delays-appends.md)
- [Java's pattern consumers never read an undeleted topic again](bug-metadata-echoes-empty-name.md)
- [A refused Metadata request discarded `acks=0` input uncounted](bug-metadata-reset-discards-unacknowledged-input.md)
- [MirrorMaker cannot copy a topic with `compaction.retain.bytes`](bug-mirrormaker-own-setting.md)
- [One join blocked other consumer groups for a minute](bug-mixed-subscriptions-block-coordinator.md)
- [An offline topic keeps a consumer from joining its group](bug-offline-topic-blocks-join.md)
- [An offline topic stops a consumer's other topics](bug-offline-topic-blocks-offsets.md)
- [An offset query during a deletion made a running member skip records](bug-offset-query-removes-running-member.md)
- [A coordinator that starts behind a partition serves a deleted topic's offset](bug-offsets-after-restart-behind-partition.md)
- [One slow clock expires consumer offsets](bug-offsets-dated-by-slow-clock.md)
- [A coordinator with an old catalog mixes up a recreated topic](bug-offsets-of-recreated-topic.md)
- [Partitions lost their consumer, or had two](bug-partitions-lose-their-consumer.md)
- [Pipelined commits of a closed connection replaced a later one](bug-pipelined-commits-replace-later-one.md)
- [Pipelined commits of a closed connection undid a later deletion](bug-pipelined-commits-undo-deletion.md)
- [The proxy marked healthy nodes down on a saturated link](bug-proxy-checks-fail-on-saturated-link.md)
- [After a reload, the proxy keeps a hung node's connections](bug-proxy-reload-stops-checks.md)
- [A rack consumer stalls when its follower fails or returns](bug-rack-consumer-lacks-its-follower.md)
- [A rebalance deadlocks on request memory](bug-rebalance-memory-deadlock.md)
- [A refused member stalled the rebalance of a full consumer group](bug-refused-member-stalls-rebalance.md)
- [aiokafka committed its old position for a recreated or undeleted topic](bug-removed-member-commits-without-generation.md)
- [A request after a dropped `acks=0` batch discards later batches](bug-request-after-dropped-batch.md)
- [A restarted coordinator left a subscribed topic unassigned](bug-restart-forgets-omitted-topic.md)
- [After a restart of its static leader, a consumer group never read partitions added later](bug-restarted-static-leader-ignores-later-partitions.md)
- [A retransmitted commit of a closed connection replaced a later one](bug-retransmitted-commit-replaces-later-one.md)
- [A revoked `acks=0` upload was not counted as dropped](bug-revoked-acks-zero-upload-uncounted.md)
- [A revoked transfer discarded `acks=0` input uncounted](bug-revoked-transfer-discards-acks-zero-input.md)
- [A revoked upload kept its memory behind an unread response](bug-revoked-upload-behind-unread-response.md)
- [A shard reloaded in the same term misses a write](bug-shard-reloaded-in-same-term.md)
- [Without the proxy, clients wait for a silent node](bug-silent-node-without-proxy.md)
- [A static librdkafka consumer is fenced after a long outage](bug-static-consumer-fenced-after-outage.md)
- [A group of static consumers never reads an added partition](bug-static-group-misses-added-partition.md)
- [A change of coordinator fences a static member](bug-static-member-fenced.md)
- [A restart of many static consumers exceeds the memory limit](bug-static-restart-exceeds-memory-limit.md)
- [An unrelated offline topic stops Streams with a pattern](bug-streams-pattern-stalls.md)
- [Kafka Streams shuts down after a partition](bug-streams-stops-after-partition.md)
- [Concurrent timestamp searches exceed the memory limit](bug-timestamp-search-memory.md)
- [A transaction of KafkaJS or aiokafka committed a position in a deleted topic](bug-transaction-commits-position-of-deleted-topic.md)
- [A closing connection discards `acks=0` records uncounted](bug-unacknowledged-records-discarded.md)
- [An asynchronous commit is skipped if its consumer closes at once](bug-unanswered-commit-skipped-at-close.md)
- [An undeletion after a recovery of the metadata group made members skip records](bug-undeletion-after-a-recovery-skips-records.md)
- [An undeletion made running members skip records, also of other topics](bug-undeletion-makes-members-skip-records.md)
- [An unread commit of a closed connection replaced a later one](bug-unread-commit-replaces-later-one.md)

## Compaction, retention and disks

- [An abandoned range stopped retention for a period](bug-abandoned-range-stops-retention.md)
- [An allowed compaction point inside a batch stopped a replica's compaction](bug-allowed-point-inside-batch.md)
- [An estimate refused a group's appends for good](bug-appends-refused-by-estimate.md)
- [A backfill of many groups overshoots a small disk's reserve](bug-backfill-overshoots-reserve.md)
- [Backfill retries of a hung page stalled the reads of other topics](bug-backfill-rereads-hung-page.md)
- [One bad sector was never repaired, and could stop a node](bug-bad-sectors.md)
- [A cancelled compaction ran when the compact policy returned](bug-cancelled-compaction-resumes.md)
- [`topic compact` uses the previous retained size](bug-compact-by-previous-setting.md)
- [Compaction by the previous settings after a change had succeeded](bug-compaction-by-previous-settings.md)
- [A read that a compaction passes misses a key that always existed](bug-compaction-overtakes-read.md)
- [Compaction postponed retention by age](bug-compaction-postpones-retention.md)
- [A log of compressed batches with mixed record sizes was never compacted](bug-compressed-log-never-compacted.md)
- [Idle connections took the descriptors that storage needs](bug-connections-take-storage-descriptors.md)
- [A node with a damaged WAL and a full disk exits at startup (open)](bug-damaged-wal-on-full-disk.md)
- [Erased values stayed in WAL files that were retained after an overload](bug-erased-values-stay-in-retained-wal-files.md)
- [Erased values stayed in the WAL of a quiet node](bug-erased-values-stay-in-wal.md)
- [Erased values stayed in a segment below the log start](bug-erasure-below-log-start.md)
- [An erasure deadline that was set after a compaction erased nothing](bug-erasure-deadline-after-compaction.md)
- [Erased values stayed in retained WAL files during an overload](bug-erasure-in-retained-wal-files.md)
- [A failed header repair turned a readable segment into a gap](bug-failed-header-repair-suspends-file.md)
- [The fast clock of the only live peer suspends retention](bug-fast-clock-of-only-peer.md)
- [One entry from a fast clock stopped retention, erasure and compaction](bug-fast-clock-stops-retention.md)
- [Finalization resumed the compaction of a topic with the delete policy](bug-finalization-resumes-compaction.md)
- [A full follower with a gap never compacted](bug-full-follower-cannot-compact.md)
- [A full follower ignored a shorter retention](bug-full-follower-ignores-retention.md)
- [A full leader kept a gap, and neither served it nor compacted](bug-full-leader-keeps-gap.md)
- [A full node never learned of a topic's deletion](bug-full-node-misses-catalog.md)
- [Full replicas do not serve a compacted log that each holds in part (open)](bug-full-replicas-with-damaged-snapshots.md)
- [A hung read of a compaction was never noticed](bug-hung-compaction-read.md)
- [A compaction that hung in a write kept its slot](bug-hung-compaction-write.md)
- [One hung read blocked the reads of other topics](bug-hung-read.md)
- [Large batches near the memory limit make the collector run continuously](bug-large-batches-cause-continuous-collection.md)
- [Retention was late by almost a period after a burst](bug-late-retention-after-burst.md)
- [A leader change restarted the erasure deadline of a record from a fast clock](bug-leader-change-restarts-erasure-deadline.md)
- [A leader with a hung read never compacted while its followers had one too](bug-leader-with-hung-read-never-compacts.md)
- [One wrong clock at startup deleted a single replica's new records](bug-lone-clock-deletes-records.md)
- [Batches with many headers exceeded the memory limit](bug-many-headers-exceed-memory-limit.md)
- [A passing misread after a power loss deleted a synced segment](bug-misread-slot-deletes-new-segment.md)
- [The flush was deferred at a quarter of the disk's bandwidth](bug-needless-deferral.md)
- [A disk fault that passed destroyed intact data](bug-passing-disk-fault-destroys-data.md)
- [Retried transfers of a hung producer file stalled the reads of other topics](bug-producer-transfer-rereads-hung-page.md)
- [Deleted keys returned from the replaced half of a segment](bug-purged-keys-from-replaced-range.md)
- [Deleted keys returned from the WAL](bug-purged-keys-from-wal.md)
- [An upgraded follower compacted after 0.3.0 had confirmed the delete policy](bug-queued-pass-in-mixed-cluster.md)
- [Random I/O errors were taken for a bad sector](bug-random-errors-taken-for-bad-sector.md)
- [Reads from disk wait for seconds while the flush lags](bug-reads-wait-on-a-congested-disk.md)
- [An erased value stayed in the WAL if its topic was purged before a restart](bug-restart-forgets-pending-wal-erasure.md)
- [A restarted leader confirms the delete policy before its followers' passes end](bug-restarted-leader-confirms-policy.md)
- [A restarted replica never finished a compaction under the delete policy](bug-restarted-replica-skips-compaction.md)
- [Retention deleted records that only an unread header slot listed](bug-retention-deletes-partly-read-segment.md)
- [A retry ended the backfill of a file whose read hung](bug-retry-ends-backfill-of-hung-file.md)
- [Replicas without a quorum kept the disk busy](bug-rewrites-without-quorum.md)
- [A shorter retention freed no space on full disks](bug-shorter-retention-frees-no-space.md)
- [A slow clock shortened the wait for a purge](bug-slow-clock-purges-tombstone.md)
- [A slow link to the metadata leader stops retention and compaction](bug-slow-metadata-link-stops-retention.md)
- [A slow read made compaction start again for ever](bug-slow-read-restarts-compaction.md)
- [Groups without a quorum rewrote their bases without end](bug-stalled-bases-rewritten-without-end.md)
- [Each sync made the next one due](bug-syncs-lower-the-wal-target.md)
- [A tombstone could be purged just after a late replica had served its key](bug-tombstone-purged-after-late-replica.md)
- [A follower's log had no bound while commits needed it and it had a gap](bug-unbounded-follower-log.md)
- [A leader that had not compacted yet deleted live keys by size](bug-uncompacted-leader-deletes-live-keys.md)
- [An unreadable spill file marked the disk as failed](bug-unreadable-spill-fails-disk.md)
- [A segment stayed after its first write and its removal had failed](bug-unused-segment-after-failed-removal.md)
- [An unwritable segment header stopped a group's purge, unreported](bug-unwritable-header-blocks-purge.md)
- [The WAL could exceed its limit during a deferred flush](bug-wal-exceeds-limit-while-deferring.md)
- [The limits allowed a WAL payload over 2 GiB](bug-wal-payload-limit.md)
- [The wrong clock of the only live peer suspends the compaction lags](bug-wrong-clock-suspends-erasure.md)
- [One wrong read of a new WAL ended the start](bug-wrong-read-of-new-wal-ends-start.md)

## HTTP and the command line

- [The admin API ignores unknown query parameters](bug-admin-query-ignored.md)
- [`produce` blamed the address for a wrong password](bug-cli-blames-address-for-wrong-password.md)
- [`produce` and `consume` made no progress over a slow link](bug-cli-requests-exceed-slow-link.md)
- [`consume --key` failed on a topic with active retention](bug-consume-key-fails-under-retention.md)
- [`consume --key` printed nothing in the copy of a grown topic](bug-consume-key-in-a-copy.md)
- [`consume` omitted live keys and exited with 0](bug-consume-omits-compacted-keys.md)
- [The documented copy of a topic changed its records](bug-copy-changes-records.md)
- [`produce --format records` refused records that a topic can hold](bug-copy-refuses-stored-records.md)
- [A filtered `consume` misses deleted records and succeeds](bug-filtered-consume-misses-deletions.md)
- [`consume --from TIME --follow` could skip its first record](bug-follow-from-time-skips-record.md)
- [`consume --key --follow` reported deletions that it had not missed](bug-follow-key-reports-old-deletions.md)
- [`consume --follow` never read added groups](bug-follow-misses-added-groups.md)
- [Forwarded HTTP records delayed Raft's messages](bug-forwarded-records-delay-raft.md)
- [A node without a replica judged HTTP appends by its old catalog](bug-forwarding-node-applies-old-settings.md)
- [`get` misses an acknowledged commit, and appends behind an open transaction](bug-get-misses-acknowledged-records.md)
- [`get` ignores partitions that the key's hash does not select](bug-get-misses-keys-in-other-partitions.md)
- [`get` returned a replaced value if it did not ask a partition](bug-get-skips-partitions-that-cannot-answer.md)
- [HTTP reads failed after a half-close](bug-half-closed-http-read-refused.md)
- [An HTTP reader continues at its old offset in a recreated topic](bug-http-cursor-in-recreated-topic.md)
- [HTTP requests that only wait block other topics' clients](bug-idle-requests-fill-budgets.md)
- [Idle tails made a leader refuse its peers' calls](bug-idle-tails-exhaust-peer-calls.md)
- [The index of keys keeps records that the log has lost or removed](bug-key-index-keeps-removed-records.md)
- [One tenant could take all memory for requests or for key indexes](bug-one-tenant-takes-all-memory.md)
- [`produce` built batches that no node accepts](bug-produce-builds-oversized-batches.md)
- [`produce` could report a written line as refused](bug-produce-calls-written-line-refused.md)
- [`produce` failed on a slow link behind a TCP proxy](bug-produce-fails-behind-proxy-on-slow-link.md)
- [`pacelog produce` defeats the nodes' compression](bug-produce-sends-snappy.md)
- [`produce` was much slower than in 0.3.0 on a slow link](bug-produce-uncompressed-on-slow-link.md)
- [`produce` uploaded 8 MB of padding for a small input](bug-produce-uploads-padding.md)
- [`produce` waited for minutes on a connection that was lost beyond a proxy](bug-produce-waits-on-connection-lost-beyond-proxy.md)
- [`produce` gave up while only some groups were unavailable](bug-produce-window-blocks-healthy-groups.md)
- [`offset=start` got 416](bug-read-from-start-out-of-range.md)
- [`--server A,B` never tried B if A was isolated](bug-server-list-stops-at-isolated-node.md)
- [Slow but steady HTTP transfers were ended as stalled](bug-slow-http-transfer-ended.md)
- [A tail hung after its topic was recreated](bug-tail-hangs-after-recreation.md)

## The catalog and topics

- [Appends during an unconfirmed deletion are discarded](bug-append-during-unconfirmed-deletion.md)
- [Bulk topic changes timed out half applied](bug-bulk-topic-changes-time-out.md)
- [A cancelled HTTP/2 command runs after a later one](bug-cancelled-http2-command-runs-late.md)
- [A node behind a slow link could not confirm its catalog](bug-catalog-check-ends-early.md)
- [A stream of commands starved replica moves](bug-commands-starve-reconciliation.md)
- [Concurrent commands on one user or topic superseded each other](bug-concurrent-commands-supersede-each-other.md)
- [CreatePartitions failed during an election of the metadata leader](bug-create-partitions-fails-during-election.md)
- [A node gave definite answers from an old catalog](bug-definite-answers-from-an-old-catalog.md)
- [A delayed command overrides one that a 0.3.0 leader answered (partly open)](bug-delayed-command-under-previous-release.md)
- [An abandoned command runs after newer ones](bug-delayed-commands.md)
- [A delayed setting applied after a later change of a dependent one](bug-delayed-setting-overrides-dependent-one.md)
- [`topic delete` says that an existing topic does not exist](bug-delete-denies-existing-topic.md)
- [A deleted topic's name stays reserved](bug-deleted-name-stays-reserved.md)
- [A deleted topic was purged without need](bug-deleted-topic-purged-needlessly.md)
- [Deleted topics kept their metric labels](bug-deleted-topics-keep-metric-labels.md)
- [A topic takes appends after its deletion, during a move](bug-deletion-in-joint-membership.md)
- [A topic's deletion was refused just after one link broke](bug-deletion-refused-after-link-break.md)
- [A command that took effect answers 404 or 409](bug-error-after-change.md)
- [A node answers 404 for an existing topic](bug-existing-topic-not-found.md)
- [A stop left a follower read unanswered](bug-follower-read-outlives-stop.md)
- [A full command queue failed deletions that had committed](bug-full-command-queue-fails-deletions.md)
- [A waiting growth kept a rebuilt voter from voting](bug-growth-blocks-replacement.md)
- [AlterConfigs drops the implied compact policy](bug-implied-policy-dropped.md)
- [A transfer of the metadata leadership failed deletions that had committed](bug-leader-transfer-fails-deletions.md)
- [A node led groups of topics that it did not know](bug-leader-without-its-topic.md)
- [APPEND restores an earlier cleanup policy](bug-list-change-from-old-catalog.md)
- [An isolated node serves a deleted topic to local reads](bug-local-read-of-deleted-topic.md)
- [A compacted topic accepted keyless records after a recovery](bug-lost-policy-accepts-keyless-records.md)
- [A starting node went back to a peer's older catalog](bug-older-peer-catalog.md)
- [`consume` omits added groups](bug-outdated-group-count.md)
- [Pipelined Kafka commands each waited for a close](bug-pipelined-commands-each-wait-for-a-close.md)
- [A recreated topic blocks producers before finalization](bug-recreated-topic-before-finalization.md)
- [AlterConfigs did not end a lost setting](bug-replaced-configuration-keeps-lost-setting.md)
- [A retransmitted command runs after a later one](bug-retransmitted-command-precedes-its-close.md)
- [A recovered catalog brings an old retention back](bug-settings-after-metadata-recovery.md)
- [A leader with an old catalog undoes membership changes](bug-stale-placement.md)
- [Creating topics took quadratic time](bug-topic-creation-is-quadratic.md)
- [Repeating an unconfirmed deletion by ID says that the topic is gone](bug-unconfirmed-deletion-by-id.md)
- [A failover refuses commands that nothing has superseded (open)](bug-unrelated-command-supersedes.md)
- [A decommission ends on an old announcement](bug-vacated-by-old-announcement.md)
- [One wrong clock purged a deleted topic, or selected another](bug-wrong-clock-purges-deleted-topic.md)

## Test tools

- [The audit's compression check fails on a busy host](bug-audit-compression-under-overload.md)
- [Four tests that failed now and then](bug-intermittent-tests.md)
- [A paused node still answered a test's request](bug-pause-returns-early.md)
- [A planted bug with two edits in one file got only the second](bug-planted-bug-lost-an-edit.md)
- [The simulator took the election after its own stop for flapping](bug-simulator-records-stop-late.md)

## Leadership, catch-up and overload

- [Abandoned Produce requests delayed their own retries](bug-abandoned-produce-requests.md)
- [Many replaying consumers get nothing, and the disk reads for nobody](bug-abandoned-reads-starve-consumers.md)
- [Timed-out backfill requests filled the receiver's cap](bug-abandoned-requests-fill-the-cap.md)
- [Quiet groups changed their leader for a difference that hot groups caused](bug-balancer-moves-quiet-groups.md)
- [A firewall stopped backfill while its node counted as up](bug-blocked-inbound-lane.md)
- [A secondary data directory that stalled for 3 s moved all leaders](bug-brief-stall-of-secondary-moves-leaders.md)
- [A broken link hides a leader until the upgrade from 0.2.0 is finalized](bug-broken-link-before-finalization.md)
- [Catch-up exceeded its cap on a slow link](bug-catch-up-exceeds-cap.md)
- [Catch-up on slow disks pushes the p99 past 50 ms](bug-catch-up-misses-latency-target.md)
- [Packet loss toward producers moved no leader with little traffic, or behind a proxy](bug-client-loss-with-little-traffic.md)
- [An idle node discarded a Produce request that it had not delayed](bug-client-pause-counts-as-server-delay.md)
- [One slow write changed leaders](bug-common-disk-stall.md)
- [The collector ran continuously after a burst](bug-continuous-collection.md)
- [The start of a deferred flush stalled the WAL](bug-deferral-start-stalls-wal.md)
- [A returning node crashed near the end of its catch-up](bug-early-flush-indexes-past-its-replicas.md)
- [Load caused elections, and repeated them](bug-elections-under-load.md)
- [Leaders moved for an overload that had ended](bug-ended-overload-moves-leaders.md)
- [An expired append got no answer, and its connection hung](bug-expired-append-gets-no-answer.md)
- [Nodes whose disks failed together exchanged their leaderships](bug-failed-nodes-exchange-leadership.md)
- [A follower is in step with a leader that has not committed yet](bug-follower-in-step-with-new-leader.md)
- [A follower that missed a transfer serves old reads](bug-follower-of-former-leader.md)
- [A range without a source blocked all later backfill](bug-gap-without-source-blocks-backfill.md)
- [Noise on a saturated host moved a group to an idle peer](bug-host-noise-moves-groups-to-idle-peer.md)
- [An idle node does not notice that it was paused](bug-idle-node-misses-pause.md)
- [Fast producers of large batches took a node past its memory limit](bug-large-batches-exceed-memory.md)
- [A catch-up of large batches from slow disks stalled for minutes](bug-large-batches-stall-catch-up-from-slow-disk.md)
- [Appends waited 6 s after commits became 200 ms slower](bug-latency-rise-stalls-appends.md)
- [A leader's message without a sender crashed a follower](bug-leader-message-without-sender.md)
- [Followers kept a leader that had stepped down](bug-lost-resignation-blocks-elections.md)
- [Some memory is outside the budgets](bug-memory-outside-budgets.md)
- [A new client waited behind the retries of others on a starved leader](bug-new-client-waits-behind-retries.md)
- [An overloaded leader ignored the one-minute rule](bug-overloaded-leader-ignores-the-minute.md)
- [A partition got no acknowledgement for over 20 s while others were served](bug-partition-starves-under-large-batches.md)
- [A stalling leader stayed for 30 s if its peers had missed the target before](bug-past-misses-keep-a-stalling-leader.md)
- [A preload of small records runs into timeouts](bug-preload-timeouts.md)
- [Waiting Produce requests held their batches twice](bug-produce-frame-retained.md)
- [A quiet group waits behind a busy one on its connection (open)](bug-quiet-group-on-shared-connection.md)
- [Quiet replicas stayed active once their batches filled half of the memory](bug-quiet-replicas-stay-active.md)
- [A recovered panic left the node running without its loop](bug-recovered-panic-stops-the-loop.md)
- [A failed transfer was repeated every second](bug-repeated-failed-transfer.md)
- [A replay's responses grew until they filled the link](bug-replay-queue-becomes-baseline.md)
- [Many replicas took a node past its memory limit](bug-replicas-outside-memory-budgets.md)
- [Replicas stayed active while they waited for a merge of evicted producers](bug-replicas-wait-actively-for-producer-merges.md)
- [A resumed follower is in step by old messages](bug-resumed-follower-in-step.md)
- [A returning node stayed unready until the load ended](bug-returning-node-stays-unready-under-load.md)
- [A burst from many producers drains slowly (open)](bug-slow-drain-after-burst.md)
- [Partitions with recent appends were the last to elect a leader](bug-slow-failover-of-busy-partitions.md)
- [A slow node won elections against a node that had only restarted](bug-slow-node-wins-against-restarted-one.md)
- [Slow reads changed leaders many times a minute](bug-slow-reads-flap-leaders.md)
- [Small entries kept whole network frames in memory](bug-small-entries-retain-frames.md)
- [A moving sole replica depends on two nodes for a minute (open)](bug-sole-replica-moves-for-a-minute.md)
- [A decoded backfill message could not be encoded again](bug-split-offset-without-replica.md)
- [A follower behind a slow link counts itself in step](bug-stale-follower-reads.md)
- [A leader stayed while its appends failed](bug-stepdown-needs-a-known-cause.md)
- [Terms can overflow Kafka's leader epoch](bug-term-overflow.md)
- [Balancing hands groups to a node that reaches no majority](bug-transfer-to-node-without-quorum.md)
- [Uncommitted entries of many groups exceeded the memory limit](bug-uncommitted-entries-exceed-memory.md)
- [Producer files bypassed the catch-up cap](bug-unpaced-producer-files.md)
- [Each append waited for visits of all active replicas](bug-visit-of-many-replicas-blocks-loop.md)
- [A wiped node left thousands of idle partitions without a leader](bug-wiped-node-stalls-idle-partitions.md)
