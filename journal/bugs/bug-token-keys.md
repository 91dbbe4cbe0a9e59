# Signing keys outlived their withdrawal, or were missing

**Found by** a model that had not written the code, testing logins by token.

**Symptom.** An empty key set kept the last key valid. A node that restarted while the issuer hung was ready and led partitions, but refused every token. A token with a new key got the final 401 if a slow load was already running.

**Cause.** A set without keys counted as a failed load. Keys lived only in memory. A token joined whichever load was running, although that had begun before the key was published.

**Fix.** A document with a `keys` member is valid whatever it holds, and a withdrawn key ends its logins. An emptied `client-ca.crt` had the same flaw, and now trusts nobody once a second read confirms it. A node whose loads fail takes the most recently fetched keys of its peers. A node that loads a different set tells its peers to fetch it; a tester had shown that it otherwise took a withdrawn key back from them after a restart. A refusal needs a load that began after the token arrived.

**Rejected.** A copy on disk could hold a key that was withdrawn while the node was down. Making the node unready would take it from clients with passwords, and stop rolling restarts for as long as the issuer is down.

**Cost.** An issuer that publishes an empty set by mistake disconnects every token client until the next load. If all nodes restart during the issuer's outage, none has keys.

**Tests.** `TestWithdrawnKeyEndsItsLoginsEvenIfNoKeyRemains`, `TestWithdrawalThatOneNodeLoadsReachesItsPeer`, `TestNodeWithoutKeysTakesTheNewestOfItsPeers`, `TestNodeThatRestartsWhileTheIssuerIsDownAdmitsTokens`, `TestTokenIsNotRefusedByALoadThatBeganBeforeIt`.
