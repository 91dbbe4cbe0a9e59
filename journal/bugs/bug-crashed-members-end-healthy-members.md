# Crashed members ended the healthy members of a large consumer group

**Found by** a model that had not written the code, testing clients.

**Symptom.** Of 135 Java consumers with subscriptions of 100 kB, 45 crashed and restarted. 4 to 12 of the other 90 got the fatal `GROUP_MAX_SIZE_REACHED`.

**Cause.** Crashed and restarted members together filled the 16 MiB. A healthy member then rejoined with larger metadata, which lists its partitions.
[The retriable refusal](bug-crashed-members-fill-consumer-group.md) applied only to new members.

**Fix.** It applies to every join. In the rerun no consumer failed.

**Cost.** A member that can never fit retries until it is removed, and gets the fatal error as a new member.

**Test.** `TestGrowingMemberOfAFullGroupRetriesUntilACrashedMemberIsRemoved`.
