# An outdated node denied a running decommissioning

**Found by** a model that had not written the code, testing the operator's commands. 0.3.0 has the bug.

**Symptom.** `node decommission 1` exited with 1 and "node 1 is active, and not being decommissioned" when that node restarted. A node that is
cut off, or restarts without its peers, gives that answer every time.

**Cause.** The progress endpoint refused by the local catalog, which can predate the command. The CLI takes 409 as final.

**Fix.** A refusal needs a confirmed catalog. Without one the answer is 503, so the CLI asks another node or waits. Progress is still reported
without a metadata leader.

**Cost.** Without a metadata leader, the question about an active or unknown node gets 503 instead of 409 or 404.

**Test.** `TestOutdatedNodeDeniesNoDecommission`.
