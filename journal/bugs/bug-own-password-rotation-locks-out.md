# Rotating one's own password locked the operator out

**Found by:** a model that had not written the code, testing the operator's commands.

**Symptom:** `user rotate` failed with EOF after it had replaced the password, and never printed the new one.

**Cause:** The rotation closed the caller's connection before the response, and the command dropped a generated password after any error.

**Fix:** A connection whose only request changes users or cluster settings closes after that response. The metadata leader
already refuses such a command from a revoked caller, and later requests fail authentication. `user create` and `user rotate` also print
a generated password whose outcome is unknown, and still exit with 1.

**Cost:** That connection stays open for up to 15 s. An HTTP/2 connection with other requests in flight still closes at once.

**Test:** `TestOnlyAChangeOfCredentialsIsAnsweredAfterItsCallerIsRevoked`, `TestGeneratedPasswordIsPrintedIfItMayBeStored`.
