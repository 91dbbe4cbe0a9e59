# `consume --key` printed nothing in the copy of a grown topic

**Found by:** a model that had not written the code, copying topics.

**Symptom:** The copy held the key, and the command succeeded without output.

**Cause:** The copy keeps each record's partition, but not the earlier partition counts from which the key's partitions are computed.

**Fix:** The command searches all other partitions once, and then reads or follows those that the key maps to. In a copy, that is the order of the records.
If an unrelated partition is unavailable, the key's own are still printed, and the exit code is 1.

**Failed attempt:** The first fix read the others only if the key's partitions had no match, and not with `--from` or `--follow`. A key with records from before and after the growth still lost the former.

**Rejected:** The partitions of the key under every smaller count are about half of all. Following all partitions would poll each four times a second for the sake of records that a copy no longer gets; `--all-groups` does that.

**Cost:** The server scans the whole topic, which takes as many times longer as it has partitions. `--mapped-groups` is the earlier, fast behaviour.

**Test:** `TestConsumeFindsAKeyInTheCopyOfAGrownTopic`.
