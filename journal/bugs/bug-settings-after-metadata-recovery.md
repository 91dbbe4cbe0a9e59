# A recovered catalog brings an old retention back

**Found by:** a model that had not written the code, testing operators' procedures.

**Symptom:** After `group recover metadata` from a node that had missed `retention.ms=-1`, the earlier retention deleted
all records.

**Cause:** Any catalog of a new generation outranked the settings in the group's log.

**Fix:** If the recovery has discarded the catalog offset of a group's stored settings, the group takes, for each
setting, the value that deletes less. That lasts until a command names the setting.

The first fix kept the stored settings whole, until any command stored others. Another model broke it twice: a lost,
shorter retention deleted records while every node reported -1, and adding a partition brought the old retention back.

**Cost:** Until the change is repeated, records can outlive the retention that `topic describe` shows. Each leader logs
a warning.

**Test:** `TestSettingsInTheLogSurviveARecoveryOfAnOlderCatalog`.
