# `safe-to-stop` missed topics

**Found by** a model that had not written the code, testing maintenance with broken links and full disks.

**Symptom.** A node without a link to the metadata leader answered YES, although the stop took the only replica of a newer topic.

**Cause.** The groups to check came from that node's own catalog and routes.

**Fix.** The node confirms its catalog first, and answers NO if it cannot. Every leader reports its members, so an old route hides no group.

**Cost.** One confirmation, and a report of all leaders, per check.

**Test.** `TestSafeToStopNeedsAConfirmedCatalog`.
