# `finalize-upgrade` succeeded through a node that was not upgraded

**Found by:** the audit's `downgrade` scenario, when the node on release 0.3.0 was the first in the server list.

**Symptom:** The command printed "The cluster version is 3" and exited with 0, so a script took the fixes of version 4 to be active.

**Cause:** The request names no version. The node of 0.3.0 finalized its own release, and the command line accepted any result.

**Fix:** The command fails if the resulting version is below its own release's.

**Cost:** To finalize 0.3.0 with exit code 0, use that release's command line.

**Test:** `TestFinalizationThroughAnEarlierReleaseFails`.
