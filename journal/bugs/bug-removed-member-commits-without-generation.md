# aiokafka committed its old position for a recreated or undeleted topic

**Found by** a model that had not written the code, testing the fixes for restored topics.

**Symptom.** The only member of a consumer group had read 100 records. Another topic with 300 records took the name, and the member never got the first 100. Release 0.5.0 has it too.

**Cause.** The coordinator removed the member, which emptied the consumer group. Before it joined again, aiokafka committed its positions once more, without a generation or member ID. An empty group takes that from anyone.

**Fix.** A connection remembers that its member was refused. Until its next JoinGroup, or for a minute, its commits without a generation are refused for topics whose name was used before.
That also holds under a new coordinator, and after a session timeout, where the coordinator has no member left to mark.

**Rejected.** Refusing such commits from everyone for a while: an operator resets the offsets at just that time. Refusing them for all topics: the member would read more records twice after every session timeout.

**Cost.** A consumer that loses its membership and then assigns its own partitions cannot commit for such a topic for a minute.

**On a new connection** the commit still passed, for example after a move of the coordinator. aiokafka sends ApiVersions without a software name, which the tools of Java, librdkafka and franz-go all declare.
The commits of such clients to an empty consumer group are now judged [like a transactional one without a member](bug-transaction-commits-position-of-deleted-topic.md), from stored state alone.
So for five minutes after the last member has left, a tool without a name cannot set the first offset of a partition whose topic has a reused name. Remembering the client ID and host instead would not survive the coordinator's move.

**A regression,** found by a model that had not written that change: after 65 deletions of any topics, every name counts as reused, so valid commits were refused for topics that were never deleted.
The rule now applies only to a topic that took its name after a former member was last checked.

That left new topics, a coordinator's move, the consumer protocol and the rule for a connection. A consumer group now also keeps checksums of up to 256 names that its former classic members held or subscribed to,
and stores them with that point in the tagged field 10004 (`coordinator/former_members.go`). Unless the catalog still has the name's own release, only those names are refused. Beyond 256 names, and for a record without the field, any may be.
Comparing the evicted time with the members' joins was rejected: it depends on clocks, and would still refuse after a long-lived member. The cost is up to 1 KB of memory and 3 KB per state record.

**Tests.** `TestUnrelatedDeletionsRefuseNoCommit*`, `TestFormerHolderOfADeletedTopicCannotCommitAfterTheEvictionOfItsName`, `TestCommitWithoutAMemberPassesForATopicThatIsOlderThanTheFormerMembers`, `TestLaterMemberDoesNotHideAFormerHolderOfADeletedTopic`, `TestRemovedMemberCannotCommitItsOldPositionWithoutAGeneration`, `TestRemovedMemberCannotCommitItsOldPositionOnANewConnection`.
