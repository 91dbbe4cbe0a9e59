# Java's pattern consumers never read an undeleted topic again

**Found by** a model that had not written the code, testing clients.

**Symptom.** With the consumer protocol, 4 and 1 of 12 members held a partition of a topic named "" after an undeletion, and read nothing of it.

**Cause.** Java asks for Metadata by topic ID with the name "". An entry with an error repeated that name, and Java cached it for the ID.

**Fix.** Such an entry has a null name, as in Apache Kafka.

**Cost.** None.

**Test.** `TestMetadataHasNoNameForAnUnknownTopicID`.
