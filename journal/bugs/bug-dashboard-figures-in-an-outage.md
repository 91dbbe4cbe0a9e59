# The dashboard showed an empty backlog, a deleted topic and old errors

**Found by** a model that had not written the code, using the dashboard in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| The backlog was "0 B" while a node was down | It is the sum of what the answering nodes lack | It is "unknown", or a sum with a note, while a node with replicas is silent |
| The table had a topic more than the header | It summed the partitions of a deleted topic too | It omits them. The table of partitions still has them |
| Old errors stood beside "Healthy" for up to 4 s | Each card kept its error until its next poll | The return to health withdraws them, and polls every card at once |

**Not reproduced:** a backlog of a third of the true size, which rose during the catch-up. Four catch-ups on three processes fell steadily from their first sample: 150 MB of random records in 12 and in 400 partitions,
and 61 MB of compressed, skewed ones under live appends, in 400 partitions and in 50 compacted ones. In the last two, the first samples were 61 and 59 MB, and the node received 61 MB.
The figure counts stored bytes, so it is a fraction of what producers of compressible records have sent. It also lacks the replicas that have no checkpoint or offer yet.

**Tests.** `TestDashboardShowsNoEmptyBacklogBesideAFailedNodeAndListsNoDeletedTopic`, `TestDashboardWithdrawsOldErrorsWhenTheClusterBecomesHealthy`.
