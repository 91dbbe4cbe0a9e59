# A node whose peers refused connections denied a granted right

**Found by:** a model that had not written the code, testing access control.

**Symptom:** A node missed `acl add`, because a firewall rejected its packets, or because it was down and then started while its
peers were down. It answered that user with 403, which clients do not retry, instead of 503.

**Cause:** An [unconfirmed denial](bug-outdated-node-denies-valid-user.md) was final if every missing node had stopped, and a refused
connection is the evidence of a stop. It does not show that nothing was committed.

**Fix:** A node without a metadata leader may also have missed changes if the voters that it does not reach are a majority, whether or not they
refuse connections. HTTP and Kafka share that condition. On real processes, all 6 trials got 403 before and 503 after.

**Cost:** The survivor of a crashed majority sees the same. Until the majority returns, it answers a wrong password or a missing right with 503,
and over Kafka with a reset or a retriable error. Permitted requests are unaffected.

**Test:** `TestNodeWhosePeersRefuseConnectionsDeniesNoGrantedRight`.
