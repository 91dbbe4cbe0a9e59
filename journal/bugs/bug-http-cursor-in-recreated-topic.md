# An HTTP reader continues at its old offset in a recreated topic

**Found by:** a model that had not written the code, testing clients.

**Symptom:** After a topic was deleted and created again, a filtered `pacelog consume` and an `EventSource` that
reconnected skipped the new topic's first records, without an error.

**Cause:** Every request looked the topic up by name. Pages and event IDs had only an offset, so neither side could notice.

**Fix:** Pages, position events and topic descriptions have `topic_id`. A read or tail with that parameter gets 404 from
another topic of the name, once the catalog is confirmed. An `EventSource` cannot change its URL, so its event IDs are
`OFFSET@TOPIC_ID`. `consume` compares the IDs itself, because older nodes refuse the parameter.

**Rejected:** The new IDs for every tail: the OpenAPI description had called them integers, and clients parse them. They are
sent only for `Accept: text/event-stream`. An extra `id` line after each event: a connection can break before it, and some
libraries ignore an ID without data.

**Cost:** An `EventSource` program that needs the offset takes it from the record. The new IDs start at cluster version 4,
because release 0.3.0 answers them with 400, as do earlier builds of 0.4.0. A bare offset still cannot be checked.

**Tests:** `TestEventSourceDoesNotResumeInARecreatedTopic`, `TestCursorWithATopicIDReadsOnlyThatTopic`,
`TestFilteredConsumeFailsAfterItsTopicIsRecreated`.
