# Concurrent commands on one user or topic superseded each other

**Found by:** a model that had not written the code, testing clients.

**Symptom:** Of 2,700 different grants for 30 users over 400 connections, 323 to 1,013 got 503 on a healthy cluster. Release 0.3.0 failed none.
Changes of different settings of one topic failed too, rarely.

**Cause:** The [order of commands](bug-delayed-commands.md) knew only whole users and topics. A command that another had overtaken, or that a full
queue had refused, was repeated after more than 500 ms. It then counted as delayed, and any grant for that user since its arrival superseded it.

**Fix:** The leader also records decisions per granted ACL. A delayed grant is superseded only by the same grant, or by a command on the whole
user, such as a removal or a deletion. A command on a whole entity is still
superseded by any other. So is an attempt from a request's first 500 ms, such as a copy in a TCP queue, and its node repeats it only for a client
that still waits. The table fills sooner now, so it evicts its older half instead of everything. No format changed.

**Rejected without a trial:** Not counting the time in the leader's queue. A client can give up during that time too, and send a conflicting command.

**Failed attempt:** [Ordering each setting and each removal on its own](bug-delayed-setting-overrides-dependent-one.md) too.

**Cost:** A delayed grant can now take effect after a later grant. Other commands on one user or topic can still get 503 when they
wait for over 500 ms. Until a metadata leader of release 0.3.0 is upgraded, [whole entities count](bug-delayed-command-under-previous-release.md).

**Test:** `TestOnlyAConflictingCommandSupersedesADelayedOne`, `TestSettingFromAnOutdatedCatalogIsSupersededByAnySetting`,
`TestEvictedDecisionsSupersedeOnlyOldTickets`, and the case "another ACL" of `TestDelayedCommandUndoesNoLaterOne`.
