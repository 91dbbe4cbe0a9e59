# A recovery ignores the term of a copy's segments

**Found by:** a model that had not written the code, with a property test of repeated recoveries. Release 0.3.0 shows it too.

**Symptom:** One survivor had lost the end of its WAL and held acknowledged records in segments. The other was a deposed leader with a longer uncommitted tail, or an abandoned node.
`group recover` restarted from the second, and its records replaced the acknowledged ones without a message.

**Cause:** A copy's last term came only from its WAL, so its segments seemed to continue that term.

**Fix:** A quarantined copy takes the term of its last stored batch if that is higher. It reverts the entries that its salvage has assumed if that batch contradicts them,
and drops WAL records without a base if the batch is of a later generation.

**Cost:** One more block is read per damaged copy. If that block is unreadable or compacted away, the term stays unknown.

**Tests:** `TestRecoveryPrefersSegmentsOfALaterTermToADeposedLeader`, `TestSecondRecoveryPrefersSegmentsToAnAbandonedLog`, `TestSalvageRevertsAssumedBatchesThatItsSegmentsReplace`.
