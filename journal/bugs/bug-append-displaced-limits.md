# `append-displaced` looped, duplicated resent batches, and refused the largest records

**Status:** fixed, except as listed under Open.

**Found by:** a model that had not written the code, testing the operator's tools (the loop). The others were documented limits of [the exports](../recovery-exports.md).

| Symptom | Cause | Fix |
|---|---|---|
| The command ran for ever beside an open transaction | It compared offsets with committed reads, which made no progress there | It reads uncommitted records |
| A batch that its producer had resent was appended again | It looked only at the original offset | It first reads the log from the batch's term on, and skips a batch whose Kafka producer, epoch, sequence and content are there, or later in the directory |
| A resent batch was appended again once compaction had removed some of its records, so an old value could replace a newer one (found by another such model) | It compared one hash of all records | It also accepts a batch with that sequence and offset count whose remaining records are equal at their offset deltas |
| A record within 65 bytes of 4 MiB could not be appended | The header `pacelog-origin` made it too large for any topic | That record goes without the header. Its named producer still depends on it |
| A record that an application had republished with that header was skipped | The header alone marked a copy | The command's copies have no Kafka producer, so a batch with one is an original |

**Rejected:** Skipping every batch that a later term of the same generation has replaced. That would cover all producers, but it is the inference that the exports were built to avoid: after a rolled-back disk it drops acknowledged records.
Comparing sequences without the content: franz-go reuses the sequence of a failed batch.

**Open:** A resent batch that compaction or retention has removed whole is appended again. A retry of a producer without idempotence cannot be told from a second, equal append. A named HTTP producer's name is not in its batches, so its retries are not recognized either.
A record that is republished without idempotence, with the header and the same timestamp, equals the command's own copy. A record without the header can be appended twice if a second recovery displaces its copy.

**Cost:** The scan ends once each displaced producer has passed its last sequence, or else at the log's end. It uses the requests of a backup; if those fail, the command warns and appends as before.

**Tests:** `TestDisplacedRecordIsAppendedBesideAnOpenTransaction`, `TestDisplacedBatchThatItsProducerHasSentAgainIsSkipped`, `TestDisplacedRecordWithoutRoomForItsOriginIsAppended`,
`TestRecordThatAKafkaProducerHasRepublishedIsNoCopy`, `TestResendIsRecognizedAfterCompaction`.
