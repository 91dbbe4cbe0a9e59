# A failover refuses commands that nothing has superseded (open)

**Found by:** a model that had not written the code, testing the order of delayed commands.

**Symptom:** Commands that wait through a change of the metadata leader get 503, and change nothing. A retry succeeds.

**Cause:** The new leader knows that the catalog has advanced, but not which entities the commands named.

**Fix:** None was tried; the catalog would need a version per entity. The message now says that a later command may
have changed it.

**Test:** `TestUnrelatedCommandSupersedesNothingAcrossALeaderChange`, an expected failure.
