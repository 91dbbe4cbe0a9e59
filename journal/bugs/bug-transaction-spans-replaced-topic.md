# A transaction across a restore of its topic committed only its later records

**Found by** a model that had not written the code, testing the operator's tools.

**Symptom.** A transaction wrote to a topic, which was deleted and restored under its name, and then wrote to it again. The commit succeeded, and readers got only the second record.

**Cause.** Under transaction protocol version 2, a batch adds its partition by itself. To the coordinator the two were unrelated groups, and it skips the marker of a deleted one. A created successor had the same effect.

**Fix.** At a commit, the coordinator aborts a transaction that has groups of two topics with one name, of which the later one was restored. If the earlier one is purged, its name is unknown, so any restored topic counts whose name became free after the transaction's start.
The producer gets the error of a timeout.

**Rejected.** Aborting whenever a topic was deleted: Kafka commits the rest, and no reader can see a part of it under that name. Fencing the producers that the backup shows as open: it misses a transaction that starts after the backup.

**Wrong guess.** The first fix also aborted across a recreation. A model that checked a record of requests under random faults saw commits fail within their timeout, in two seeds of two.
A created topic has nothing of the deleted one, so a reader sees no more of a part than after the deletion of any other topic of the transaction.

**Cost.** The commit of a transaction with several partitions waits while the coordinator's catalog lacks one of them, which is for some tens of milliseconds after their creation.

Another model then undid such a recreation before the commit, which left the original with only the earlier records. That aborts too.
After the commit, it is the deletion of a topic with committed records.

**Tests.** `TestTransactionAcrossAnUndoneRecreationOfItsTopicDoesNotCommit`, `TestTransactionAcrossARestoreOfItsTopicDoesNotCommit`, `TestTransactionAcrossARecreationOfItsTopicCommits`, `TestTransactionCommitsAfterTheDeletionOfOneOfItsTopics`.
