# A broken link hides a leader until the upgrade from 0.2.0 is finalized

**Found by:** a model that had not written the code, testing backups and upgrades.

**Symptom:** At cluster version 2, a node without a link to a group's leader reported leader -1 and refused appends,
although every node ran the new release.

**Cause:** Probes through a peer started only at cluster version 3.

**Fix:** They run at every version. They store nothing, and 0.2.0 refuses a call that it does not know. The simulator's
check of broken links no longer exempts version 2.

**Cost:** A node that still runs 0.2.0 can be neither the peer nor the leader of such a route.

**Test:** `TestLeaderBehindABrokenLinkIsVisibleToClients`, at each cluster version.
