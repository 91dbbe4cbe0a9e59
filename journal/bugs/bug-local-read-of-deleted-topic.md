# An isolated node serves a deleted topic to local reads

**Found by:** the developers, who documented it; a model that had not written the code, reproduced it.

**Symptom:** A read with `min_offset` from the recreated topic returned the deleted topic's records.

**Cause:** The node had not heard of the deletion.

**Fix:** Partial. A read with `min_offset` needs a confirmation of the topic, and a node learns of a deletion from any
peer. A plain local read on a node that reaches no informed peer stays wrong: the node receives the same messages with
and without a deletion. Either local reads would need a leader, or one dead replica would block every deletion, and both
are promised otherwise.

**Cost:** A local read with `min_offset` takes a read round. Without any leader it is refused while a node is silent,
and served unconfirmed if the missing nodes have stopped.

**Why that stays:** An isolated node has one state whether or not the topic was recreated, so it must give one answer. A plain local read may be of any age, so it gets the records.
A `min_offset` may come from the successor, so it gets the refusal.

**A `min_offset` with its `topic_id`** has no such second history, but was refused too, and an append did not return that ID. It now does, and such a read needs no confirmation.
Like any local read, it can return the records of its topic after a deletion that the node has missed. Each append's response has 46 more bytes.

**Tests:** `TestUnconfirmedTopicHasNoDescriptionAndNoMinOffset`, `TestIsolatedNodeServesADeletedTopicOnlyToLocalReads`, `TestIsolatedNodeServesAnAppliedMinOffset`.
