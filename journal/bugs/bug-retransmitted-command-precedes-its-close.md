# A retransmitted command runs after a later one

**Found by:** a model that had not written the code, checking request histories.

**Symptom:** `retention.ms=1000` timed out on a link that dropped packets, and its client closed the connection.
`retention.ms=-1` succeeded through another node. When the link returned, the first command ran, and acknowledged
records were deleted. A static member's abandoned JoinGroup fenced its retry in the same way.

**Cause:** The check for a closed connection assumed that the FIN arrives with the request. After a retransmission
timeout, Linux resends one segment, and the FIN only after the node's ACK, which was delayed by about 45 ms.

**Fix:** `loop.WaitForDelayedClose` sends the ACK at once and sleeps for two round trips plus 5 ms, at most 250 ms, between
a command's last byte and that check. It covers HTTP admin requests other than GET and the transfers of backups and
restores, Kafka's topic and configuration commands, DeleteRecords, DeleteGroups, OffsetDelete, and a static member's
first join. The wait precedes `Execute`, so it does not count toward a command's age. The finder's prototype waited
before the HTTP body, which may take further round trips, and blocked while it held the descriptor.

**Cost:** That wait, once per request. Appends and reads do not wait, and commits [only after a conflict](bug-retransmitted-commit-replaces-later-one.md).

**Still open:** If the FIN is lost too, or a proxy delays it beyond the wait, the node sees exactly what a waiting client
sends, so no server can decide. On macOS the wait is 5 ms and the ACK stays delayed.

**Test:** `TestCommandDoesNotRunIfTheCloseFollowsItByARoundTrip`, `TestDeletionDoesNotStartIfTheCloseFollowsItByARoundTrip`,
`TestOnlyCommandsAndFirstStaticJoinsWaitForAClose`, `TestReadsAndBackupTransfersDoNotWaitForAClose`. Expected failure:
`TestCommandDoesNotRunIfItsCloseIsLost`.
