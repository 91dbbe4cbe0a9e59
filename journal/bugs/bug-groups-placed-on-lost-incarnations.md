# New groups were placed on lost disks

**Found by.** A model that had not written the code, testing membership changes.

**How it showed.** A topic that was created just after a metadata recovery never had a leader.

**Cause.** A node with a new disk counted as alive while the catalog still had its old incarnation, which became the initial voter.

**Fix.** Placement counts such a node as down until it has registered.

**Cost.** A creation in that interval can be refused for lack of a live majority.

**Test.** `TestNoGroupIsPlacedOnLostIncarnations`.
