# Nodes whose disks failed together exchanged their leaderships

**Found by** a model that had not written the code, testing the core under faults. 0.3.0 has the bug.

**Symptom.** When three nodes ran out of file descriptors at once, a group changed its leader up to seven times within a second.

**Cause.** A node transferred its groups in the tick that detected its failure, but reported the failure only with the next heartbeat, up to
100 ms later. Until then, a successor that had failed too took it for healthy and handed the groups back.

**Fix.** A node sends heartbeats as soon as it has failed, before any transfer, as it already did for a shutdown. In two runs, the same fault
changed each of six groups' leaders at most twice. A group can still move to a node that has not detected its own failure yet.

**Cost.** One more heartbeat to each peer per failure.

**Test.** `TestLeadershipDoesNotReturnToANodeWhoseDiskHasJustFailed`.
