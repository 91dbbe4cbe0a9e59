# After a metadata recovery, a grown topic refuses a named producer's retry

**Found by:** a model that had not written the code, testing recoveries. Release 0.3.0 has it too.

**Symptom:** On a topic that had grown, a producer with several keys sent sequence 1 to the new partition and stored sequence 2 in the
old one. After `group recover metadata`, sequence 1 got 409 `sequence_too_old` with the outcome `unwritten`, whether it was stored or not.

**Cause:** The old partition commits the unchanged group count again for the new catalog generation. That entry
[bounds the previous mapping](bug-reordered-append-refused-after-growth.md), so every append since the growth counts as one from before it.

**Failed attempt:** The leader proposed no entry if only the generation differed. That ended the refusal. But a recovered catalog can
forget a growth, map keys with the lower count, and grow to the same count again. The retry of such an append was then taken for a new one,
which would store it twice. The replicated state does not say with which count an append was mapped, so a leader cannot distinguish
the two cases. Applying the entry differently has the same fault, and would make replicas of different releases diverge.

**Second failed attempt:** Every replica kept the bounds from cluster version 4. A leader of an earlier build commits no lower count, so the retry of an append
that it took between two recoveries was written again. Requiring consecutive generations would not suffice, because two recoveries can reach the same one.

**Fix:** The entry remains, but the bounds outlast it if the topic's last group has an ID from the replaced count's generation or earlier.
A repeated growth assigns a later ID. A second recovery can also restore a forgotten growth, so a leader commits the lower count before it takes an append
that was mapped with it, which discards the bounds. It declares that by a trailing byte in its count entries and in the first entry of its term, which earlier
builds ignore. A replica keeps the bounds only if every leader since the replaced count has done so.

**Limits:** The refusal returns after [a checkpoint or an eviction](bug-reordered-append-refused-after-growth.md), after a leader of an earlier build,
and if a restart replays the new generation's entry, because no catalog is loaded then.

**Cost:** One more entry per group after a forgotten growth.

**Tests:** `TestNewGenerationWithAnUnchangedGroupCountKeepsTheSequenceBound`, `TestAppendWithAForgottenGroupCountDiscardsTheSequenceBounds`,
`TestGroupOfALaterGenerationIsNotRetained`. `TestRetryIsADuplicateAfterAForgottenGrowthIsRepeated` fails with the first attempt,
and `TestAppendOfAnEarlierLeaderWithAForgottenGroupCountIsNotNew` with the second. `TestAppendMayStayUnansweredDuringARecoveryAfterALeaderChange` covers elections.
