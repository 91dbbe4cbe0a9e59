# Full replicas do not serve a compacted log that each holds in part

**Found by** a model that had not written the code, testing disks. **Open**; no fix was attempted.

**Symptom.** All disks have under half of their reserve, and each replica has another damaged span below the compaction point. Reads from the start,
backups and timestamp searches fail, although two replicas hold every record.

**Likely cause.** A replica serves no compacted content before a gap below its compaction point, and no disk has space for the backfill.

**Test.** `TestFullReplicasServeACompactedLogThatEachHoldsInPart` is an expected failure.
