# A revocation under a leader of release 0.4.0 skipped unreachable nodes

**Found by** a model that had not written the code, reading the manual's exceptions.

**How it showed.** During an upgrade from 0.4.0, a revocation reported success beside a cut-off node, which kept admitting the user.

**Cause.** Only the metadata leader asked the nodes whether they had the change, and that release asks only those that it reaches.

**Fix.** Below cluster version 5, the node that has received a revocation asks all nodes itself before it reports success (`completeCommand` in `node/metadata/command_request.go`).

**Rejected.** Refusing revocations until the leader is upgraded: they are urgent, and do hold on the nodes that are reached.

**Cost.** One more round of calls per revocation until the finalization. Beside a stopped node the outcome is unknown, as under a new leader at that version.

**Left.** A revocation that is sent to a node of 0.4.0 under such a leader runs no new code, so no change of this release can fix it. An upgraded follower could only withhold its vote, and the leader commits without it.
`TestRevocationAtANodeOfRelease4NamesAnUnreachableNode`. The same holds for `If-Match` at such a node (`TestNodeOfRelease4RefusesAnOutdatedVersion`), and for a compaction that such a leader cancels: its followers must apply what it commits, or their logs would differ from its own.

**Test.** `TestRevocationUnderAnEarlierLeaderNamesAnUnreachableNode`.
