# AlterConfigs did not end a lost setting

**Found by.** A model that read the code of recovery.

**How it showed.** In a test, a group kept a lost `retention.ms=-1` after the whole configuration was replaced.

**Cause.** Only the settings in the request counted as named.

**Fix.** A replacement names every topic setting. It has no cost.

**Test.** `TestReplacedConfigurationEndsALostSetting`.
