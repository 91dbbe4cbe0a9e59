# A backup of an unfinished restore lacked users and ACLs

**Found by.** A model that had not written the code, testing the operator's procedures.

**How it showed.** Nothing kept `create` from succeeding once the groups had leaders.

**Cause.** A restore adds users, ACLs and settings last.

**Fix.** `create` refuses while a restore runs.

**Tests.** `TestCreateRefusesAnUnfinishedRestore`.
