# A fetch quota starved its consumers for good

**Found by.** Models that had not written the code, testing stock clients and the command line.

**How it showed.** 80 Java consumers under a shared quota of 1 MB/s received nothing after two minutes, and so did 8 with batches of nine seconds' quota. `pacelog consume` alone starved too, and `pacelog produce` failed with a timeout.

**Cause.** A Fetch waited on the node until the quota's whole debt was paid, however long its client would wait. The client timed out and connected again, but its abandoned Fetch was still read and counted. The debt then only grew.
`consume` took a pause for the end of the log, and sent further fetches, which it abandoned. Both commands counted a pause toward `--timeout`.

**Fix.** The turn belongs to the connection instead of the request. A Fetch waits for it no longer than its `max_wait_ms`, and otherwise returns each partition's position, no records, and the remaining pause.
So only delivered bytes count, and the debt is at most one response per connection. The commands suspend their timeouts during a pause, while a probe shows that the node still answers.

The reported pause is at most 5 s. With the whole pause, KafkaJS sent no heartbeat for over 30 s, and lost its membership at every turn, as the next tester found.

| Rejected | Why |
|---|---|
| Kafka's response without any topic | kafka-go expects its one partition in every response (from memory of its source; not run) |
| Serve whoever asks first once the debt is 0 | A consumer with slower reads would lose every race |
| Reserve a response's bytes when the Fetch arrives | Idle long polls would hold the quota |

**Cost.** A Fetch before its turn reads one batch and drops it, to learn the position. Clients that honour the pause do that every 5 s, and others once per `max_wait_ms`.

**Tests.** `TestFetchOverItsQuotaIsAnsweredWithoutRecordsOrCharge`, `TestProduceAndConsumeOutlastTheirTimeoutUnderAQuota`.
