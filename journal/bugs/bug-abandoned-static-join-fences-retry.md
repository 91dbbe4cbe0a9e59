# An abandoned JoinGroup of a static member fenced its retry

**Found by:** a model that had not written the code, reading the coordinator. Another reproduced it on real processes.

**Symptom:** During a pause of the coordinator, a static member sent its first JoinGroup, closed the connection, and repeated it on another.
In 17 of 20 trials it then got the fatal `FENCED_INSTANCE_ID`.

**Cause:** Each JoinGroup without a member ID replaces the instance's member, and the two connections are served in any order.

**Fix:** A request of a connection that its client has closed replaces no static member, and gets a retriable error. None of 20 trials was fenced.

**Cost and limits:** One poll of the socket per restart of a static member. A request whose close has not arrived cannot be told from that of a second process
with the same instance ID, which must fence the first.

**Test:** `TestStaticJoinOfAClosedConnectionDoesNotFenceItsRetry`.
