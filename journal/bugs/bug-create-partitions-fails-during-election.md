# CreatePartitions failed during an election of the metadata leader

**Found by** a model that had not written the code, testing bulk topic changes under faults.

**Symptom.** When the metadata leader was killed or paused, librdkafka got `REQUEST_TIMED_OUT` for 8 to 184 of 200 topics, within 4 s of a timeout of 20 s.
Release 0.3.0 grew all of them after a kill.

**Cause.** The request compares the count with a confirmed catalog, and asked for the confirmation once. Without a metadata leader, that fails at once.
DeleteTopics resolved a topic ID in the same way.

**Fix.** Both repeat the confirmation until the request's timeout, or until the client closes. A topic that is deleted meanwhile still gets the retriable error,
so that the delayed request does not grow its successor. In six reruns no confirmation failed. In two of them, 4 and 5 commands had an unknown outcome.

**Cost.** Without a metadata leader, the error takes the whole timeout.

**Tests.** `TestTopicChangesWaitForAMetadataElection`, `TestCreatePartitionsGrowsNoTopicThatWasRecreatedDuringItsWait`.
