# DESCRIBE gave empty lists, and a change of one's own password reported failure

**Found by** a model that had not written the code, comparing Kafka's tools on both systems.

**Symptom.** A lag monitor with the rights that Kafka asks for saw no offsets, consumer groups or log directories, and no error. `kafka-configs` failed after it had changed its own user's password. `acl add USER describe ''` was refused against its help, and an ACL could not name a transactional ID above 255 bytes.

**Cause.** Reading an offset needed `consume` on its topic, and listings ignored the right on the cluster. The watch of the revoked login closed the connection before the answer. An ACL on everything has only three rights, and one limit served two kinds of names.

**Fix.** Reading an offset needs `describe`. That right on the cluster lists whatever is not denied. The caller's own change runs last in its request, and the connection closes after the answer.
The command line adds one ACL for each type that has the right. Each type has its coordinator's limit.

**Cost.** A user with any right on a topic, and `describe` on a consumer group, now sees those offsets, as in Kafka. Names above 255 bytes need cluster version 6.

**Tests.** `TestDescribeRightsSufficeToMonitor`, `TestChangeOfOnesOwnPasswordIsAnsweredBeforeTheConnectionCloses`, `TestEveryRightCanBeGrantedOnEverything`, `TestACLTakesTheLongestTransactionalID`.
