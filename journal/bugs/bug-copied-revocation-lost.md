# A restart undid a revocation that was copied from a peer

**Found by:** a model that had not written the code, testing the fixes of outdated catalogs.

**Symptom:** A node without a link to the metadata leader refused a revoked user. After a stop of all nodes it started
first, and accepted that user's appends.

**Cause:** The copied catalog is only in memory, and a node whose peers are stopped trusts its stored one.

**Fix:** The identity file keeps the copy's version. Without a metadata leader, an older catalog admits no login.

**Cost and limits:** Such a node refuses all logins until a peer with that version runs, even if the copy changed no
user. The version is written just after the copy takes effect, so that a failing disk delays no revocation. A power
loss during that write loses it, as does a disk that refuses it. The disk is then the same as without the copy.

**Test:** `TestRestartUndoesNoRevocationThatWasCopiedFromAPeer`. Expected failure: `TestRestartUndoesNoCopiedRevocationWhoseVersionWasNotStored`.
`TestRestartUndoesNoRevocationThatAStalledDiskMissed` is one too, and `TestFailedDiskStopsNoNewUserOrRight` covers the attempt below.

**Failed attempt:** Changes to users were confirmed only once each node had stored the version. A model that had not written that change showed that one
failed disk then made every such command fail: `user rotate` discarded the generated password, and `user import` stopped. That takes one ordinary fault,
and the lost revocation takes three, so the change was undone.

**Variant:** That model also showed that a follower whose disk stalls applies a revocation from memory, and confirms it. After a power loss it is like
a node that was down. Release 0.3.0 does the same. Waiting for its disk would fail commands as that attempt did.

**Since then:** [Access fails closed](../access-fails-closed.md) replaces this behaviour.
