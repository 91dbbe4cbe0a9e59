# aiokafka committed its old position for a recreated or undeleted topic

**Found by** a model that had not written the code, testing the fixes for restored topics.

**Symptom.** The only member of a consumer group had read 100 records. Another topic with 300 records took the name, and the member never got the first 100. Release 0.5.0 has it too.

**Cause.** The coordinator removed the member, which emptied the consumer group. Before it joined again, aiokafka committed its positions once more, without a generation or member ID. An empty group takes that from anyone.

**Fix.** A connection remembers that its member was refused. Until its next JoinGroup, or for a minute, its commits without a generation are refused for topics whose name was used before.
That also holds under a new coordinator, and after a session timeout, where the coordinator has no member left to mark.

**Rejected.** Refusing such commits from everyone for a while: an operator resets the offsets at just that time. Refusing them for all topics: the member would read more records twice after every session timeout.

**Cost.** A consumer that loses its membership and then assigns its own partitions cannot commit for such a topic for a minute.

**Left.** The commit passes if the connection is replaced between the refusal and it.

**Test.** `TestRemovedMemberCannotCommitItsOldPositionWithoutAGeneration`.
