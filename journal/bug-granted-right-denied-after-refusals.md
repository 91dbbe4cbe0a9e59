# A node whose peers refuse connections denies a granted right (open)

**Found by:** a model that had not written the code, testing access control.

**Symptom:** A node missed `acl add`, because a firewall rejected its packets, or because it was down and then started while its
peers were down. It answers that user with 403, which clients do not retry, instead of 503.

**Cause:** An [unconfirmed denial](bug-outdated-node-denies-valid-user.md) is final if every missing node has stopped, and a refused
connection is the evidence of a stop. It does not show that nothing was committed.

**Why it is open:** The node sees the same as the survivor of two crashes that missed nothing. Without the exception, that survivor
would answer every wrong password and missing right with 503 until the majority returns, which
`TestDenialIsFinalIfEveryMissingNodeHasStopped` forbids. No other fix was tried.

**Test:** `TestNodeWhosePeersRefuseConnectionsDeniesNoGrantedRight` is an expected failure.
