# A rebalance deadlocks on request memory

**Found by:** a model that had not written the code, testing Kafka clients.

**Symptom:** About 160 default consumers of 130 topics never finished a rebalance, and every other request above 1 KiB
on that node waited with them.

**Cause:** A JoinGroup kept its reservation in the `requests` budget while it waited for the other members, whose
requests needed the same budget.

**Fix:** JoinGroup and SyncGroup drop the request and its reservation once the coordinator has copied what it keeps,
which its own limits cover. A review of all budgets found two more such waits. A long poll above 1 KiB held `requests`
for up to 30 s; it now ends after 100 ms if others wait for its pool. Two nodes that forwarded HTTP reads to each other
could each fill `responses` with requests that needed the other's; reads for another node now use the budget
`forwarded_reads`. Holders of `appends`, `admin` and the decompressors wait for no other client request.

**Cost:** The new budget is 40 MiB at the default memory limit, and shrinks with the others near the ceiling. Fetches
return empty more often while `requests` is exhausted.

**Test:** `TestRebalanceExceedsRequestBudget`, `TestLongPollEndsWhenItsMemoryIsNeeded`,
`TestForwardedReadNeedsNoResponseMemoryOnTheLeader`.
