# Appends during an unconfirmed deletion are discarded

**Found by:** the developers, who documented it; a model that had not written the code, reproduced it.

**Symptom:** Two cut-off voters acknowledged appends for 20 s after the other nodes had begun to answer 404 for the
topic.

**Cause:** The deletion committed although a group's majority could not learn of it, and the topic counted as absent from
that commit on.

**Fix:** The metadata leader first calls every node. It refuses the deletion if a majority of one of the topic's groups
does not answer, unless all of those nodes refuse connections. Nodes that are being decommissioned do not count. Until a
committed deletion is confirmed, a lookup of the name fails without saying that the topic is absent; that alone, the first
attempt, left the appends lost.

The second attempt took the failure detector's refusals for stopped nodes. On real sockets a reconnection that times out counts as one too, so the
check ended 3 s into a partition; the simulator reports no such refusal. A model that had not written the code found that, testing clients.
Only a refusal of the latest dial counts now (`TestOnlyARefusalOfTheLatestDialShowsAStoppedPeer`).

**Cost:** A deletion takes another round trip, or up to 2 s while a node fails. A topic whose majority has lost power can
be deleted only after `group recover` or `node decommission`.

**Open:** A majority that was stopped during the deletion and starts behind a partition still acknowledges appends, as does
one behind a rejecting firewall, or one that is cut off between the calls and the commit. The command then reports an unknown
outcome. Such a majority observes the same as in an outage of the metadata group, during which it must commit. A final entry
in each group before the deletion would close this, but no topic with a stopped majority could then be deleted.

No rule on the majority's side can help. In one history two voters stop, the topic is deleted, and they start behind a partition; in the other
nobody deletes it. Their disks and messages are equal, and in the second they must acknowledge. Only refusing the deletion is left.
That was tried, by counting stopped nodes as unreachable. It refuses the deletion of the test, but also every deletion with a stopped majority, which
`TestVoterConfirmsADeletionAfterItsRestart` and `TestDeletionIsNotConfirmedWhileAGroupCanCommit` require to commit, and it leaves the window
between the calls and the commit. It was not kept.

**Test:** `TestUnconfirmedDeletionDiscardsNoLaterAppend`, `TestTopicIsNotAbsentBeforeItsDeletionIsConfirmed`.
`TestMajorityThatStartsBehindAPartitionTakesNoAppendToADeletedTopic` is an expected failure.

## The rule that closed it

A deletion now needs an answer from a majority of the voters of each group, and infers nothing from a refused connection. Two more exceptions went with that one.
A decommissioning node may be running, so it counts. A node with a new data directory does not answer for the voter in its previous one, which a second process may still run.
The two tests that required a deletion with a stopped majority now stop it between the calls and the commit. In that window the command still reports an unknown outcome, and the
deletion may be ordered after the appends, so the history stays linearizable. The cost is that a topic whose nodes are lost needs `group recover` before its deletion.

An isolated node still serves the deleted topic to `consistency=local` reads. That is no wrong answer: it cannot tell a deletion from an outage, in which such reads must work, and
they may be of any age (`TestIsolatedNodeServesADeletedTopicOnlyToLocalReads`).
