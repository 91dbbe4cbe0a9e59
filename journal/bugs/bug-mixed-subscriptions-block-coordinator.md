# One join blocked other consumer groups for a minute

**Found by** a model that had not written the code, testing limits.

**Symptom.** 500 members each subscribed to their own topic, and one to a topic of 6,000 partitions. When a second consumer of that topic joined, the offsets partition answered nothing for 35 to 79 s.

**Cause.** For each of the 3,000 moves, the uniform assignor searched all of the donor's partitions for each of the 500 subscriptions, none of which could take one.

**Fix.** A donor remembers the subscriptions that can take none of its partitions, until it gains one. A search also skips runs of one topic. The result is the same assignment, and that join now took 0.03 s.

**Rejected.** Searching by the donor's topics instead: that is as slow for a donor with thousands of topics that most members subscribe to.

**Cost.** One bit for each pair of a donor and a subscription, during an assignment.

**Test.** `TestUniformAssignorSearchesOnceForEachUnrelatedSubscription`, which takes under a second, and before needed about 2·10¹¹ searches.
