# An abandoned command runs after newer ones

**Found by:** a model that had not written the code, testing the HTTP API.

**Symptom:** After a second of packet loss or a pause, a first DELETE removed the recreated topic, `retention.ms=1000`
returned after `-1` had succeeded, and a removed ACL came back.

**Cause:** A command had no identity or precondition, so a copy in a TCP queue ran whenever it arrived. A node also ran
requests whose connection the client had closed.

**Fix:** The node first gets a ticket from the metadata leader: its term and a unique time. The leader refuses a command
whose ticket is of another term, over 10 s old, or not newer than one that it has decided for the same topic, user, node
or setting. A request that waited over 500 ms for its ticket, or may have waited out a pause, also needs the entity to
be as it was on arrival. No attempt starts for a closed connection, and `topic delete` names the ID of the topic that it
described. A version in each catalog record was the first idea. It needs a new format, and misses a later command that
changes nothing. A model that tested the fix found that a new leader missed such a command too. It now leaves a record,
and a delayed request is refused if its node had not seen the whole log of the earlier terms.

**Cost:** One more round trip per command, and a commit for one without an effect. A delayed command can get
`unavailable` although its client still waits. A client that closes its sending side before the answer is refused. A
metadata leader of release 0.3.0 issues no tickets, so until it is upgraded only the topic ID protects against a copy in
a TCP queue. It also leaves no record of a command without an effect, so a command whose client still waits can then run after
that one; a model that tested mixed releases saw that. A request that is delayed before it reaches the node, and whose close is lost, looks like a new one;
`?topic_id=` covers that for deletions.

**Test:** `TestDelayedCommandUndoesNoLaterOne`, `TestCommandThatWaitedForTheLeaderKeepsARecreatedTopic`,
`TestRequestFromBeforeAPauseKeepsARecreatedTopic`, `TestCommandWithoutEffectSupersedesAcrossALeaderChange`,
`TestAbandonedCommandDoesNotStart`, `TestDeletionOfRecordsDoesNotStartForAClosedConnection`, and the simulator's check
"command order".
