# `append-displaced` looped, duplicated resent batches, and refused the largest records

**Status:** fixed, except as listed under Open.

**Found by:** a model that had not written the code, testing the operator's tools (the loop). The others were documented limits of [the exports](../recovery-exports.md).

| Symptom | Cause | Fix |
|---|---|---|
| The command ran for ever beside an open transaction | It compared offsets with committed reads, which made no progress there | It reads uncommitted records |
| A batch that its producer had resent was appended again | It looked only at the original offset | It first reads the log from the batch's term on, and skips a batch whose Kafka producer, epoch, sequence and content are there, or later in the directory |
| A resent batch was appended again once compaction had removed some of its records, so an old value could replace a newer one (found by another such model) | It compared one hash of all records | It also accepts a batch with that sequence and offset count whose remaining records are equal at their offset deltas |
| A resent value was skipped although the command had just appended an older one of its key (found by another such model) | The skip ignored the key's order | Such a record is appended again. Only the command's own copies count: the first fix also counted other resends, and so reordered two that had arrived in reverse |
| A record within 65 bytes of 4 MiB could not be appended | The header `pacelog-origin` made it too large for any topic | That record goes without the header. Its named producer still depends on it |
| A record that an application had republished with that header was skipped | The header alone marked a copy | The command's copies have no Kafka producer, so a batch with one is an original |

**Rejected:** Skipping every batch that a later term of the same generation has replaced. That would cover all producers, but it is the inference that the exports were built to avoid: after a rolled-back disk it drops acknowledged records.
Comparing sequences without the content: franz-go reuses the sequence of a failed batch.

Asking the partition for a named producer's sequences: it knows only the last five, and a recovery may have forgotten them.

**Open after a failed attempt.** Both were built and undone, because a model that had not written them found worse bugs.

| Bug | Attempt | Why it was undone |
|---|---|---|
| The retry of a named HTTP producer is appended again, because its name is in the WAL but not in its batches | a5dea6b4: the batch's producer ID is a negative hash of the name, sequence and content | The hash took 10 to 13 bytes of every batch, so small single records needed 2.2 to 2.5 times the space, for a command that follows only a recovery. A hash of the name alone, beside a counting sequence, is untried |
| The records of committed transactions are omitted, with a warning | ed1e6c2d: a commit marker in the directory vouches for its producer's batches of the same term | If the recovered log had the transaction's start, which the recovery aborts, the command published only the rest, without a warning. It must append a transaction whole, including the aborted part in the log |

`TestDisplacedAppendThatItsNamedProducerHasSentAgainIsSkipped` and `TestDisplacedTransactionIsAppendedOnlyIfItHasCommitted` are their expected failures.

**Open, and no fix is possible.** In each row, both histories leave the same log and the same directory.

| The displaced batch must be skipped | It must be appended |
|---|---|
| A producer without idempotence has resent it | The producer has sent an equal record twice, and both were acknowledged |
| Its resend was stored, and compaction or retention has removed that whole | A batch with other content had those offsets, and was removed |
| It is the command's own copy of a record | An application without idempotence has republished that record with the header and the same timestamp |

The command appends in the first two rows, because a duplicate is the lesser harm. A record without the header can also be appended twice if a second recovery displaces its copy.
`TestDisplacedRetryOfAProducerWithoutIdempotenceIsSkipped`

**Cost:** The scan ends once each displaced producer has passed its last sequence, or else at the log's end. It uses the requests of a backup; if those fail, the command warns and appends as before.

**Tests:** `TestDisplacedRecordIsAppendedBesideAnOpenTransaction`, `TestDisplacedBatchThatItsProducerHasSentAgainIsSkipped`, `TestResendsInAnotherOrderKeepTheLatestValueOfTheLog`, `TestResentValueStaysTheLatestAfterAnOlderDisplacedOneIsAppended`, `TestDisplacedRecordWithoutRoomForItsOriginIsAppended`,
`TestRecordThatAKafkaProducerHasRepublishedIsNoCopy`, `TestResendIsRecognizedAfterCompaction`.
