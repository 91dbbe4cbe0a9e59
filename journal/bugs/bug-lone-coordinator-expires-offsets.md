# A coordinator that starts alone with a wrong clock deletes consumer offsets

**Found by** a model that had not written the code, checking clients' histories under wrong clocks.

**Symptom.** With one replica of `__consumer_offsets`, a coordinator that started before its peers, with a clock 30 days fast, deleted acknowledged offsets.

**Cause.** The cluster's time is a node's own until a peer answers. Retention waited for that answer. The coordinator only skipped its sweeps while
the node counted as isolated, which it does not in its first 1.2 s, and the first sweep follows the load at once.

**Fix.** `peers.Table.IsClockConfirmed` is the one rule for both. Until it holds, `GetClusterTime` returns the zero time, by which nothing is old.
A slow clock had the opposite fault, shown only in a test: it dated a commit, or the exit of the last member, in the past. An empty consumer group
that is used under an unconfirmed clock now stores a time in the far future, and the first sweep after the confirmation replaces it.

**Rejected.** The same marker in the commit's own time: a restore compares that time with its own to find the offsets that it must check.

**Cost.** Two records per consumer group that is used before a peer answers. An earlier release does not expire such a group until members use it again.

**Test.** `TestNodeThatStartsAloneHasNoClusterTime` and `TestCommitUnderAnUnconfirmedClockAgesFromTheConfirmation`.
