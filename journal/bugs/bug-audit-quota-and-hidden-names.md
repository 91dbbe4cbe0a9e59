# Gaps in the audit log and the quotas, and revealed names

**Found by** a model that had not written the code, testing rights and the audit log.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An operator's abort of a transaction had no event | Nothing forced a new request to get a rule | A table says for every request whether it is audited | `TestEveryRequestHasAnAuditRule`, `TestEveryAdministrativeChangeIsAudited`, `TestEveryRouteThatCanChangeSomethingIsAudited` |
| A refused recovery was `succeeded` | Its plan has status 200 | A plan with refusals is `failed`, and another has no event | `TestOnlyARecoveryThatHasRunIsAuditedAsASuccess` |
| A half-closed tail evaded its quota | A page was charged only if another followed | It is charged before it is sent | `TestQuotaCountsTheFirstPageOfAHalfClosedTail` |
| A batch's `key` parameter counted once | Only the request's bytes were charged | The records' bytes count if they are more | `TestQuotaCountsTheKeyParameterForEveryRecord` |
| A salt revealed a user | Decoys had 16 bytes, and Java's salts have 25 or 26 | Each name draws one of the forms that clients use | `TestUnknownUsersHaveTheSaltsOfEveryKindOfClient` |
| DescribeGroups named a hidden topic | Only ConsumerGroupDescribe checked | Both refuse a group of the consumer protocol | `TestDescribeGroupsNamesNoHiddenTopic` |
| `/metrics` named denied topics and consumer groups | A scrape had all names or none | It omits the series that the user is denied to describe | `TestMetricsOmitWhatIsDenied` |
| `/readyz` named a topic | It returned the status's reason | With authentication, it names no partition | `TestReadinessNamesNoTopicToAClientWithoutALogin` |

**Rejected.** Copying the form of a real user's salt: a decoy would change whenever the users do, while a real salt stays.

**Cost and limits.** A client that chooses a salt or an iteration count of another form still reveals its user, and in a cluster whose users all have one form, a decoy of another is recognizable.
Most decoys change once with the upgrade. As in Kafka, the description of a classic consumer group names its topics.
