# Quiet groups changed their leader for a difference that hot groups caused

**Found by** a model that had not written the code, running four hot groups beside 2,500 quiet ones.

**How it showed.** Ten seconds after the load began, dozens of quiet groups moved. A rack was killed just then, and 67 of them had two leader changes within a minute.

**Cause.** A group was worth moving if it carried a 32nd of its node's mean. Among thousands of idle groups that mean is tiny, while the difference came from one group that was too busy to move.

**Fix.** A node balances traffic only if the groups that fit any follower together carry over a tenth of its own.
A first version required that of each peer. With 600 nodes no single peer shares that much, and the peak stayed at 1.68 times the mean.

That left 14, 7 and 14 groups that changed twice on real processes, against 55, 41 and 41 on 68409b15. The logged decisions showed a second cause: they moved between the two nodes without a hot group,
which led 180 and 83 kB/s beside nodes with 5,500. Only the ratio of the two had counted. The difference must now also exceed a tenth of the busiest node among a sender and its peers.
The first rule is also applied per group: the quietest groups, which together carry a tenth, no longer move in the same round as a hot one.

In the first 20 s of the scenario, on four cores without throttles, balancing moved 27 and 14 groups before, and none in one run afterward.

**Cost.** A difference of up to a tenth stays. A useful move can still precede a failure, whose forced change is then the second of the minute.

**Test.** `TestQuietGroupsStayIfTheyCannotEvenTheTrafficOfHotOnes`: 465 transfers without the fix, at most 4 with it. `TestQuietGroupsStayOnNodesThatAreAlmostIdleBesideBusyOnes`: 119 and 0. `TestQuietGroupsDoNotMoveTogetherWithAHotOne`.
