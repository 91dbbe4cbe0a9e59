# An erasure deadline that was set after a compaction erased nothing

**Found by** a model that had not written the code, testing retention.

**Symptom.** A deleted value stayed in three segment files for 30 times `max.compaction.lag.ms`.

**Cause.** A pass that ends inside a file leaves the replaced records in it. Only a later pass with a deadline rewrites the rest, and none starts on a partition that is fully compacted.

**Fix.** With a deadline, a partly replaced file below the compaction point makes a pass necessary by itself. Each replica decides that from its own files.

**Rejected.** A new compaction point from the leader: it cannot rise above the log's end, and the leader does not know the files of the others.

**Cost.** One pass when the deadline is set.

**Test.** `TestErasureDeletesAFileThatWasReplacedInPart`.
