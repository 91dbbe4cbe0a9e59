# A delayed setting applied after a later change of a dependent one

**Found by:** a model that had not written the code, testing the [fix for concurrent commands](bug-concurrent-commands-supersede-each-other.md), which caused it.

**Symptom:** A cut-off node held `retention.ms=1000` for a compacted topic. `cleanup.policy=delete` succeeded through another node. The link returned,
the old command applied, and an acknowledged record was deleted. A delayed grant of `admin` likewise applied after the removal of `consume`.

**Cause:** `ListAttributes` took all settings and ACLs for independent.

**Fix:** Only grants are independent, and only of each other.

**Cost:** Concurrent changes of one topic, and concurrent removals for one user, get 503 if they wait for over 500 ms. Release 0.3.0 applied them in any order.

**Tests:** `TestOnlyAConflictingCommandSupersedesADelayedOne`, `TestSettingFromAnOutdatedCatalogIsSupersededByAnySetting`.
