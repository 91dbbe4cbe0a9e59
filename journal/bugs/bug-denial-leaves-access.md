# Denials left access, or added some

**Found by** a model that had not written the code, comparing ACLs with Apache Kafka's.

**Symptom.** A user who was denied READ on a consumer group deleted it. One who was denied CREATE or ALL on the cluster created topics, and read the broker settings and log directories.
Denying a revoked name registered it again, so its token worked. A request whose denial was refused for its host stored the grant beside it.

**Cause.** A denial was compared only with the required right, never with the granted one that implied it. Requests that need no right never looked at denials. `CreateAcls` registered the user of every ACL, and judged each entry alone.

**Fix.** A grant of a denied right gives nothing. That one rule covers implied rights, CREATE on the cluster, and the right to a producer ID. What every user may see is withheld by a denial on the cluster, and a backup by a denial of `consume` on its topic.
A denial registers nobody, and waits for its user. A refused denial refuses the grants of its request, and its other denials are stored.

**Rejected.** Letting a denial of READ withhold DESCRIBE whatever its source: `'*' consume pii- --deny` would stop that topic's producers. Letting a denial on the cluster override CREATE on a topic: Kafka does not, and Streams applications rely on it.
Refusing every denial of an unknown user: operators deny before they create.

**Cost.** Unlike in Kafka, a user whose only grant is denied cannot describe the resource. Release 0.5.0 cannot restore a denial without its user, so that needs cluster version 6. The receiving node checks that too: a tester showed that a leader of 0.5.0 still registered the user.
A backup by a user who is denied a topic now fails, and needs the admin certificate.

**Tests.** `TestDenialOrRemovedGrantAllowsNoRefusedRequest` (seeded), `TestDenialCancelsEverythingThatItsGrantImplies`, `TestDenialOfAnUnknownUserAppliesOnceItExistsAndCanBeRestored`,
`TestRefusedDenialRefusesTheGrantsOfItsRequest`, `TestDenialOnTheClusterHidesWhatEveryUserMaySee`, `TestBackupRefusesATopicThatIsDenied`. The property alone would have missed the implied rights, because ignoring a denial adds no access either.
