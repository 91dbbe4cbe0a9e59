# A topic's deletion was refused just after one link broke

**Found by:** a model that had not written the code, reading it after [the same mistake in access changes](bug-access-change-skips-broken-link.md).

**Symptom:** About 0.6 s after the link between the metadata leader and a topic's only replica broke, 23 of 24 deletions got 409 "unreachable",
although a third node reached both.

**Cause:** The probe before a deletion made one call, over the broken link or before the periodic probes had found another route.

**Failed attempt:** Only searching for a route left 21 of 24, because that starts once the link counts as down.

**Fix:** The probe also repeats a failed direct call for up to 2 s. On real processes, every deletion then succeeded.

**Cost:** One call per live peer for each node that is down, and a deletion or its refusal can take up to 2 s longer when a node has just failed.

**Test:** `TestTopicDeletionReachesANodeWhoseLinkHasJustBroken`.
