# A cached token kept the producer owner of a revoked user

**Found by** a model that had not written the code, testing rights and revocations.

**Symptom.** A user was revoked and registered again, and kept its token. Its appends through one node were unknown to another, which stored their retries twice.

**Cause.** The cache kept a login while the user's record was unchanged. A user without a password has the same record each time, but another owner. The password cache had the same flaw for an imported verifier.

**Fix.** Both caches drop a login whose owner is revoked.

**Rejected.** Ending such a login altogether. A restore adds revoked owners, and would disconnect the operator who runs it.

**Cost.** One map lookup per HTTP request.

**Test.** `TestCachedLoginGetsTheOwnerOfARecreatedUser`.
