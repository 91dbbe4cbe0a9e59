# A node behind a rejecting firewall admits a revoked user (open)

**Found by:** a model that had not written the code, testing the fixes of outdated catalogs.

**Symptom:** A node that was down during a revocation starts while a firewall rejects its peer connections. After 3 s
it accepts that user's appends to its topics with one replica.

**Cause:** Refused connections count as stopped peers.

**Fix:** None. The node's disk and all that it observes are the same as when its peers are stopped and nobody was
revoked, and logins must work then. An earlier fix refused both, which broke that promise.

**Test:** `TestNodeBehindARejectingFirewallAdmitsNoRevokedUser`, an expected failure.

**Since then:** [Access fails closed](../access-fails-closed.md) replaces this behaviour.
