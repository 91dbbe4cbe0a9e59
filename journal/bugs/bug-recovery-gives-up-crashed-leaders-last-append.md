# A recovery gives up a crashed leader's last append

**Found by:** a model that had not written the code, testing the fix in [bug-salvage-fills-gap-with-uncommitted-records.md](bug-salvage-fills-gap-with-uncommitted-records.md), which caused it.

**Symptom:** A leader acknowledged an append and crashed. Later one disk was lost, and the other follower's WAL write of the election was damaged.
`group recover` gave up the record, saying that no reachable node held it. Both survivors did.

**Cause:** Neither copy had stored the commit index, and the lost election might have replaced the entry.

**Fix:** If a quorum accepts an entry in the entry's own term, every later leader holds it. A salvage reports the entries that it accepted so before it discarded them, and
the replicas with which it is a quorum. Where no proof exists, the plan names the nodes that hold unconfirmed records.

**Rejected:** Sharing entries whose indexes and offsets fit the gap. A leader's entry followed by a new batch fits it equally well.

**Open:** An intact record is still given up, with that message, if its commit was not stored before the lost election, [no later write](bug-five-voter-recovery-gives-up-last-append.md) names the previous terms, and:

- no second holder makes a quorum with the source, as with one survivor or five voters. Copies are compared in pairs; or
- every copy that has it lost an election after it. Another copy may prove it, but discarded batches are not served, and their producers' state is gone.

**Failed attempt:** For the second case, a salvage kept its discarded batches and their named appends, and reported each one's term and index. The plan took those
that the source's terms confirm. Real processes then kept the record and recognised its retry. It was reverted, because it
[replaced, duplicated and falsely acknowledged records](bug-kept-discarded-batches-give-wrong-answers.md) without a message.

**Cost:** Optional fields in the reports of a recovery. Both nodes need them.

**Tests:** `TestRecoveryKeepsTheLastAppendOfACrashedLeader`, `TestRecoveryFromDamagedWALs`. `TestRecoveryKeepsADiscardedRecordThatTheSourceConfirms` is an expected failure.
