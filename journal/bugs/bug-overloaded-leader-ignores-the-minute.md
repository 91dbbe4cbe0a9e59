# An overloaded leader ignored the one-minute rule

**Found by.** The audit's `moving-slow-disk`, and a model that had not written the code, testing limits.

**How it showed.** With a slow disk that moved between the nodes under a flood, a partition changed its leader every 10 s.

**Cause.** A group that had got no append for 2 s left its overloaded leader at once, logged as `commits stalled`. That leader still committed all that it admitted, so nothing forced the change.

**Fix.** The waiver is removed. Such a group moves as `overload` or `appends failing` once its minute has passed, and the leader refuses the excess until then.

**Rejected.** A waiver only after a change for a stopped node or by an operator (b8ad004e). It ends the flapping under a moving fault, but still allows two changes within seconds.

**Cost.** [retry-storms.md](../retry-storms.md#it-made-groups-flap) has both rules, in the column "Never". If a node with a slow disk wins an election, 15 to 32% of a flood's appends waited over 2 s instead of 5 to 11%, in virtual time.

**Test.** `TestGroupsThatGetNoAppendLeaveAnOverloadedLeaderAfterItsMinute` replaces `TestGroupsThatGetNoAppendLeaveAnOverloadedLeaderWithinItsMinute`, which demanded the second change. It has the same flood, and still requires that most groups leave.
