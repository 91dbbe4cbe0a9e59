# A cut-off or resuming node gives a valid user a final denial

**Found by:** a model that had not written the code, testing clients.

**Symptom:** `user import` and `acl add` succeeded while one of three nodes was cut off or paused. That node answered the new user
with 401, and an old user's new right with 403, which clients do not retry. After a pause, 22 of 24 Kafka PLAIN logins that had
waited in the socket got `SASL_AUTHENTICATION_FAILED`.

**Cause:** The [fix for cut-off racks](bug-cut-off-rack-denies-new-user.md) covered only Kafka. Its condition was also false after a
pause, because only a tick without a metadata leader set it.

**Fix:** Before HTTP denies a password or a right, it has the metadata leader confirm the catalog, and checks again. Without a
confirmation the answer is 503, unless every missing node has stopped. Its message still names the wrong password or the missing
right. The dashboard's page keeps 401, so that a browser asks for the password again. For Kafka, a node may have missed changes from
500 ms after its last tick until a leader has confirmed its catalog, or it knows no leader and the rule for partitions applies.
On real processes, none of 36 HTTP requests and none of those 24 logins was denied afterwards.

**Cost:** An HTTP denial takes a round trip to the metadata leader, and up to 2 s when that has just failed. On a cut-off node the
command line reports a wrong password only after 5 s of retries.

**Test:** `TestUnconfirmedDenialIsRetriable`, `TestRequestWaitsForACommittedUserAndRight`, `TestDenialIsFinalIfEveryMissingNodeHasStopped`,
`TestReplacedPasswordGainsNoRightFromTheConfirmedCatalog`, `TestResumedNodeMayHaveMissedChangesUntilItsCatalogHasCaughtUp`.
