# A coordinator that starts behind a partition serves a deleted topic's offset

**Found by:** a model that had not written the code, testing clients and connectors.

**Symptom:** OffsetFetch returned the deleted topic's offset, and an acknowledged commit for its successor later read -1.

**Cause:** Only a peer that had answered this process could be silent, so after a restart all cut-off nodes counted as
stopped. With every missing node stopped, an offline topic needed no confirmation, which bypassed
[the check of topic names](bug-offline-topic-blocks-offsets.md). That check also took a peer without a heartbeat for an
upgraded one.

**Fix:** The offsets of an offline topic always need that check, because stopped nodes can know of a recreation too.
Before finalization, a peer without a heartbeat may run 0.3.0. HTTP and the health probe take a missing node for stopped
only if its host refuses connections.

**Cost:** Before finalization, while the metadata group is down, a restarted coordinator refuses an offline topic's
offsets retriably until it has heard from every node.

**Tests:** `TestOfflineTopicHasNoOffsetsWithoutConfirmedNames`, `TestTopicNamesAreUnconfirmedWhileANodeMayRunThePreviousRelease`,
`TestNodeThatStartsBehindAPartitionTakesNoPeerForStopped`, `TestVoterThatLostACopiedCatalogConfirmsNoTopicNames`.

**Limit.** A metadata leader of debff7f has cluster version 4 but reserves no name for the offsets groups, so the bug lasts until that node is upgraded. Another such model showed that.
