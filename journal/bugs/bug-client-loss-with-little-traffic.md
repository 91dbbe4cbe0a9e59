# Packet loss toward producers moved no leader with little traffic, or behind a proxy

**Found by** the model that wrote the detection, and by one that had not, reading the changed tests. **Open in part.**

**Causes.** Three quarters of 32 buckets of hosts must show a loss within 20 s. At 20 appends/s, a bucket has 12 segments in that time. A proxy counted as one host, and three were required.

**Fix.** While the window's total loss exceeds the peers', the node keeps adding up its segments, and judges the buckets by those sums too. A connection counts for the client that a trusted proxy names.
A proxy serves all nodes, so a loss of its own also shows on the peers.

Three monitors with 100 hosts each, 40 seeds of 10 minutes:

| The first node | Its peers | Unfit before | After | Median time |
|---|---|---|---|---|
| 20 responses/s, 5% loss | 20/s, no loss | 5 | 40 | 53 s |
| 20/s, 2% | 100/s, no loss | 0 | 40 | 127 s |
| 100/s, 1% | 100/s, no loss | 1 | 40 | 53 s |
| 20/s, 10 hosts with 50% | 100/s, no loss | 0 | 0 | |
| 20/s, 5% | The same | 0 | 0 | |

The sums count only once they are as old as the window; the table predates that. Earlier they lacked the hosts that send rarely, so three busy lossy hosts of 27 moved all leaders. A model that had not written the code found that
(`TestFewBusyLossyHostsBesideRarelySendingOnesMakeNoNodeUnfit`).

**Rejected by reasoning.** A longer window: a peer's earlier, clean minutes would hide a sudden loss on all nodes.

**What remains.**

- If no peer has producers, a loss on the node's link and one on the clients' links give all nodes the same observations. The first needs a move and the second forbids it (`TestPacketLossOfTheClientsMovesNoLeader`).
- For the same reason, a node without groups cannot tell whether its link is repaired, and gets groups again after its quarantine.
- A lost request is retransmitted by the client, which the node's kernel does not count.
- HTTP needs no detection: its clients are not redirected, so they use the same link after a move.

**Tests.** `TestClientLossWithLittleTrafficIsAttributedOnlyIfMostHostsShareIt`, `TestPacketLossOnLightlyUsedClientLinksMovesTheGroupsToPeersWithClients`, `TestSegmentsToAProxyCountForItsClient`.
Expected failures: `TestPacketLossOnLightlyUsedClientLinksMovesTheGroups`, `TestNodeWithLastingClientLossGetsNoGroupsAgain`.
