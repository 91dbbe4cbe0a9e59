# A transfer of the metadata leadership failed deletions that had committed

**Found by:** a model that had not written the code, testing clients.

**Symptom:** With a transfer during a DeleteTopics request for 60 topics, up to 15 got `REQUEST_TIMED_OUT`, or `outcome_unknown` over HTTP.
All were deleted. Release 0.3.0 failed none.

**Cause:** The former leader could not [release the name](bug-deleted-name-stays-reserved.md). The requesting node reported that at once, although
the next leader completes such a deletion by itself.

**Fix:** The requesting node waits for up to 5 s until its catalog holds the deletion and the name is free. It does not repeat the command, which
could delete a successor of the topic. It recognizes the reply by its text, so no format changed.

**Cost:** Those deletions return once the next leader has started its periodic commands, after 1 to 2 s.

**Test:** `TestCommittedDeletionSucceedsAfterALeaderTransfer`.
