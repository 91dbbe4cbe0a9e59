# Each backup copied a full leader's group again

**Found by** a model that had not written the code, testing disks.

**Symptom.** While a full leader had a large gap, a repeated backup copied 60 of 60 MiB without any change.

**Cause.** A backup discards its chunks at twice the size of the group. The snapshot's size omitted the gap, which the backup copies from other replicas.

**Fix.** A leader with a gap extrapolates the size from its stored offsets.

**Failed attempt.** Dividing by the offsets outside the gaps gave too little, because some of those are only in memory.

**Limit.** It is an estimate. A leader that stores no offset, or only much smaller ones, still causes a full copy.

**Test.** `TestSnapshotSizeIncludesTheGapOfAFullLeader`.
