# Idle connections took the descriptors that storage needs

**Found by.** A model that had not written the code, testing limits.

**How it showed.** With 4,096 open files, 3,000 Kafka and 1,200 HTTP connections made segment writes fail with EMFILE.

**Cause.** Each protocol alone could take seven eighths of the limit.

**Fix.** Each one's bound subtracts the other's connections. It never falls below a 64th of the limit, so that Kafka clients cannot lock out an operator.

**Rejected.** A fixed split, which would lower the documented limit of one protocol.

**Cost.** An accepted HTTP connection takes the Kafka server's mutex once. Up to 64 more are accepted only to be refused, as before.

**Test.** `TestBothProtocolsTogetherLeaveDescriptorsForStorage`.
