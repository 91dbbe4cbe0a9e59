# A delayed `revoke-all` deleted later users

**Found by** a model that had not written the code, testing rights and revocations.

**Symptom.** A `POST /users/revoke-all` with `If-Match` waited behind a broken link. The operator repeated it elsewhere and imported the users again. The first request then got 200 and deleted them.

**Cause.** A version is checked against the entities that a command lists, and this one listed none. Nothing forced a new command to list any.

**Fix.** An entity for all users overlaps that of every user, existing or not. `revoke-all` lists it, and writes a tombstone that names it. Each further step of a large
`revoke-all` has the version at which the previous one ended; before, it ran for as long as any user existed, and so also deleted those of a concurrent import. The steps of a restore now list their users, quotas and settings too.
While reading the steps, we found that they deleted ACLs in the order of their users, so with over 50,000 a denial could go before its grant. Denials now go last.

**Rejected.** Listing the existing users misses the ones that are created later, which are the ones at risk.

**Regression.** Another such model showed that 120 grants per second to unrelated users kept the first fix outdated for a whole minute, which is when a leaked password is in use.
After it has refused a `revoke-all` of an admin certificate, the metadata leader now pauses all other changes of users until the repetition, for at most 3 s. Deleting only what existed at the version would have spared a user who keeps changing its own password.

The command also judged by a later catalog whether a step was the last, so a concurrent import made it report a failure. The leader now says so in its reply: `TestRevokeAllReportsItsLastStep`.

**Cost.** That pause, also after a delayed request that nobody repeats. A client whose two requests take longer than about 2 s can still be starved.

**Tests.** `TestEveryCommandHasAVersionThatCoversAllThatItChanges`, which also fails for a new member of `Command` without a sample or a reason; `TestCommandOnAllUsersOrdersEveryUserEvenAnUnknownOne`, `TestDelayedRequestUndoesNoLaterChangeOfUsers`, `TestRefusedRevokeAllPausesOtherChangesOfUsers`, `TestNoStepOfRevokeAllLeavesAGrantWithoutItsDenial`.
