# A read that a compaction passes misses a key that always existed

**Found by** a model that had not written the code, testing transactions and retention with a slow disk.

**Symptom.** While a read waited for the disk, its key got a new value and compaction removed the old one. `get` answered 404, an HTTP page reached `stable_end` without the key, and a timestamp search answered "none".

**Cause.** A read takes its position first. A cold read raised the log end if compaction had passed it, but not the stable end, which transactions had added later. Searches checked nothing.

**Fix.** Every read and search calls `advanceOvertakenPosition` before it answers. If the compaction point has passed the stable end, both ends move to the present ones.
A read without batches goes on within the request, a read with batches returns them under the new position, and a search starts again unless it has found a first match.
A read that retention has passed gets the error of a new one, instead of an empty answer. All repetitions end with a retriable error after 20 s.

**Rejected.** Restarting every overtaken read: with a compaction lag below the disk's delay, none would finish.

**Cost.** A search for the largest timestamp fails after 20 s if every attempt is overtaken.

**Test.** `TestCommittedReadFindsAKeyThatIsReplacedAndCompactedDuringItsWait`, `TestTimestampSearchIsRepeatedAfterACompactionHasPassedIt` and `TestReadThatRetentionOvertakesIsOutOfRange`.
