# A recovered catalog brings an old retention back

**Found by:** a model that had not written the code, testing operators' procedures.

**Symptom:** After `group recover metadata` from a node that had missed `retention.ms=-1`, the earlier retention deleted
all records.

**Cause:** Any catalog of a new generation outranked the settings in the group's log.

**Fix:** Settings whose catalog offset the recovery has discarded stay in effect until a command stores others. An
adopted topic takes the settings of its adoption.

**Cost:** Until the change is repeated, `topic describe` shows the recovered values, which are not those in effect. Any
later change of the topic's settings, or of a producer expiry, applies all the shown values.

**Test:** `TestSettingsInTheLogSurviveARecoveryOfAnOlderCatalog`.
