# An older donor omits producers after a lost election

**Found by:** a model that had not written the code, testing recoveries.

**Symptom:** The source's WAL writes of an election and of a named append were damaged, and the other survivor still ran an older release.
`group recover` kept the record, but its retry was written again. Release 0.3.0 gives the record up instead.

**Cause:** The older donor takes the missing term start for a fork, and shares no producer beyond it.

**Attempt:** Correcting the history in the source's request fixes this only if the election is intact; see
[bug-recovery-gives-up-records-of-older-deposed-leader.md](bug-recovery-gives-up-records-of-older-deposed-leader.md). The donor compares starts exactly, and the source does not know the index of a lost one.

**Rejected:** Omitting the earlier terms from the request. A deposed leader would then share uncommitted appends, whose retries would be acknowledged without a record.

**Fix:** The source's node reads the donors' reports and computes the shared end itself. An older donor gets a history with only the start of a later generation
at that offset, below which every release shares its producers.

**Cost:** A recovery from a quarantined copy asks each donor for its report once more. The plan still names the older node, because the source may run an older build too.

**Tests:** `TestOlderDonorSharesProducersAfterALostElection`, `TestOlderDonorSharesNoReplacedAppendAfterALostElection`.
