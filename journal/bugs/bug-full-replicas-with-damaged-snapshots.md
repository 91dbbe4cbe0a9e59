# Full replicas did not serve a compacted log that each held in part

**Found by** a model that had not written the code, testing disks.

**Symptom.** All disks had under half of their reserve, and each replica had another damaged span below the compaction point. Reads from the start,
backups and timestamp searches failed, although two replicas held every record.

**Cause.** A replica serves no compacted content before a gap below its compaction point, because a local reader would take it for a complete state. That rule also
bound the members that serve [a full leader's gap](bug-full-leader-keeps-gap.md), and no disk had space for the backfill.

**Fix.** The rule no longer applies to a reader that goes on to the leader's log end or fails: a read or search through a full leader, and a backup (`GetWrittenEnd`). Local reads keep it.

**Rejected.** More of the reserve for the repair. It would not help on a disk with no free byte.

**Cost.** A consumer may now get the records before a range that no replica holds, and then an error.

**Test.** `TestFullReplicasServeACompactedLogThatEachHoldsInPart`. As an expected failure it made a local read, which must still fail; it now also makes the three linearizable requests.
