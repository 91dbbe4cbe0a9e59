# The status was healthy while a recovered group still needed its source

**Found by.** One run of `TestRecordThatTwoRecoveriesOmitIsAppendedOnce`, which killed the source once the status was healthy. The group elected no leader.

**Cause.** To stay healthy during moves, the status had begun to excuse a node that only waits to
become a voter. That also covered the joint change from a recovery's sole voter to three, in which the view lists three voters but every commit needs the first.

**Fix.** A node is not excused while one of its groups has fewer voters than placed, and none to spare.

**Test.** `TestGroupLacksASpareVoterUntilItsJointChangeHasEnded` covers the rule. `TestRecoveredGroupSurvivesItsSourceOnceEveryNodeIsReadyOrExcused` reproduces the race in virtual time: without the rule, the group elects no leader.
