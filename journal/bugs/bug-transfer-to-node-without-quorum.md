# Balancing hands groups to a node that reaches no majority

**Found by** a model that had not written the code, checking clients' histories under partial partitions.

**Symptom.** With five replicas and a node that reached only one other, a group stopped for 5 s about once a minute, with no further fault.

**Cause.** That node was in step and led nothing, so balancing chose it. It campaigned although it could not win, and its term deposed the leader,
which therefore never recorded a failed transfer.

**Fix.** The target of a transfer campaigns only if it reaches a quorum, counting the leader. A node that follows a leader but reaches no quorum
of that group also reports itself as quarantined, so balancing skips it and other handovers prefer the rest.

**Insufficient attempt.** With the first part alone, each attempt still held the group's appends until the transfer timed out after 0.5 s.

**Cost.** Balancing gives such a node no group at all, even one whose voters it reaches.

**Test.** `TestTransferNeedsATargetThatReachesAQuorum` and `TestBalancingSkipsANodeThatReachesNoQuorum`.
