# A closed connection's commit behind another request replaced a later one

**Found by** the model that wrote [the previous fix](bug-pipelined-commits-replace-later-one.md), as one of its limits.

**Symptom.** The coordinator's peers were paused for 0.15 s. A client pipelined a Metadata or OffsetFetch request and a commit of 2,
closed the connection, and committed 4 on a new one. OffsetFetch then returned 2 in 12 of 12 runs, and in none after the fix.

**Cause.** Only a commit took an arrival sequence and checked afterwards whether the client had closed the connection.

**Fix.** Every handler does both, and so does every wait for appends or memory (`beginServerWait`).

**Cost and limits.** One `poll` per Fetch and two per other request, but none for a Produce that does not block its connection.
A closed connection's unacknowledged commit yields to any commit of the same offset that arrived while the request before it was served.

**Test.** `TestCommitBehindAnotherRequestOfAClosedConnectionYieldsOnlyToALaterCommit`.
