# A restart undid a revocation that was copied from a peer

**Found by:** a model that had not written the code, testing the fixes of outdated catalogs.

**Symptom:** A node without a link to the metadata leader refused a revoked user. After a stop of all nodes it started
first, and accepted that user's appends.

**Cause:** The copied catalog is only in memory, and a node whose peers are stopped trusts its stored one.

**Fix:** The identity file keeps the copy's version. Without a metadata leader, an older catalog admits no login.
The removal of a user, an ACL or admin certificates is confirmed only once that version is durable.

**Cost and limits:** Such a node refuses all logins until a peer with that version runs, even if the copy changed no
user. The version is written just after the copy takes effect, so that a failing disk delays no revocation. While the
write fails, the command reports that the node has not applied the change. The node's disk is then the same as if it had
been down, so the known issue of a node that missed a revocation applies.

**Failed attempt:** The first fix confirmed a revocation before that write, so a failing disk or a power loss undid a
confirmed one. Withholding the whole reply until the write would also have failed the coordinators' check of topic names,
which uses the same call.

**Regression:** At first every change to users waited for that write. A model that had not written the fix showed that one failed disk then made
`user rotate` and `user create` discard the generated password, and stopped `user import`. New passwords and rights no longer wait, so such a
node may accept a replaced password after a restart without its peers.

**Open:** That model also showed that a follower whose disk stalls applies a revocation from memory, and confirms it. After a power loss it is like
a node that was down. Release 0.3.0 does the same. Requiring a synced replica was not tried: any stalled or full disk would then fail every
revocation. `TestRestartUndoesNoRevocationThatAStalledDiskMissed` is an expected failure.

**Tests:** `TestFailedDiskStopsNoNewUserOrRight`, `TestRestartUndoesNoRevocationThatWasCopiedFromAPeer`, `TestRestartUndoesNoCopiedRevocationWhoseVersionWasNotStored`.
