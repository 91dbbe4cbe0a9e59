# A wiped sole seed founds a second cluster

**Found by.** The project's own documents admitted it; a model that had not written the code then reproduced it.

**How it showed.** The seed started first, a script repeated `cluster init`, and two clusters served one topic name. Both stayed
ready after they met.

**Cause.** Without `cluster-id`, and while its members are down, the seed has the disk, the flags and the messages of a first
start, at which `cluster init` must succeed. Two processes from a founder's directory that never connect are alike in the same
way. No protocol can prevent either; `cluster-id` or several seeds prevent the first.

**Fix.** Partial. A node fails `/readyz` and reports a problem once at least as many foreign nodes connect to it as its own
cluster has. It keeps serving: stopping would let a retired cluster take down its replacement at the same addresses.

**Tests.** `TestWipedSoleSeedThatStartsFirst` has the founding as an expected failure, and checks the readiness.

**Later.** [Such a seed no longer admits a second node](../founding.md), and the test asserts that.
