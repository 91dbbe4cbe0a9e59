# An HTTP denial did not wait for its confirmation

**Found by** a model that reused [the confirmation of denials](bug-outdated-node-denies-valid-user.md) for refused appends. No release has it.

**Symptom.** While any node was paused or one link was cut, a refusal that should have been final was 503, although the metadata
leader was reachable. Otherwise it was final without a confirmation.

**Cause.** `confirmAccessRules` made an urgent check without topics, which ends at once. The tests' fake node confirmed such a check.

**Fix.** The check is urgent only if no metadata leader is known. The fake now behaves like the node.

**Cost.** The round trip that the first fix had intended.

**Tests.** `TestRequestWaitsForACommittedUserAndRight`, `TestAppendIsNotRefusedByOutdatedSettings`.
