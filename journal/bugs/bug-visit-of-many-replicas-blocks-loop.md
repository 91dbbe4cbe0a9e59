# Each append waited for visits of all active replicas

**Found by** [the limits benchmark](../limits-benchmark.md), which a model had written that had not written the product.

**How it showed.** With 16,000 to 25,000 active replicas, after a restart or in a transaction over as many partitions, the p99 of another topic was 0.3 to 2.8 s.

**Cause.** A tick made about fifteen passes over the active replicas in one task, at 10 to 25 µs per replica in all. No pass dominated the profile. A commit needs several turns of two loops, and each could wait for a whole visit.

**Fix.** The visit is a list of steps (`node/tick.go`). With 512 or more active replicas, it is suspended after 10 ms, and a later tick resumes it (`node/process/visit.go`). All steps see the periods that were due when it began,
and a replica that was activated meanwhile stays active for the next visit.

**Rejected.** Visiting a part of the replicas per tick: most passes compute a total over all. Resuming from a timer: after a pause of the process, a step could run before the tick that notices the pause.

**Found on the way.** The rate of urgent activations counted from the end of the previous visit, which a suspension moves. The simulator's invariant of idle replicas showed that, in a build that suspends every visit. It now counts from the start.

**Cost.** Between 10 and 20 ms of work, a visit ends one tick later. Its share of the loop is unchanged.

**Tests.** `TestSlowVisitYieldsBetweenItsStepsAndMissesNoPeriodicTask`, `TestReplicaThatIsActivatedInASuspendedVisitGetsAllStepsOfTheNext`, `TestSuspendedVisitsMissNoDeadlineOfIdleReplicas`.
