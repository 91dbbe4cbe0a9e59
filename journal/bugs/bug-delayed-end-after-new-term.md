# A delayed EndTxn commits half of the next transaction after a new term

**Found by** a model that had not written the code, testing transactions.

**Symptom.** A producer of protocol version 1 repeated an EndTxn on a new connection and began its next transaction. The coordinator's leadership left the node and returned.
The first request then arrived, and committed the records written so far.

**Cause.** Only the age of its connection marks such a request, and the coordinator kept the newest connection of each ID in memory, for one term.

**Fix.** A connection from before the election may have been given up in an earlier term, so its EndTxn closes it, and a client that still uses it repeats the request on a new one.
That is needless in two cases, which are exempt: the connection has carried a request of the ID in this term, or the EndTxn cannot affect a later transaction, because none is ongoing or none has ended in this epoch.

**Rejected.** Storing the connection's time: it is by one process's monotonic clock, and means nothing to the next coordinator. It would also not record a repetition that went to another node.

**A regression,** found by a model testing that fix: KafkaJS sends each EndTxn once, so its commit failed after any change of its coordinator. It declares no software name.
A connection without a name is now closed only if it was open during an earlier term of this process, as in the symptom, and has carried no transactional batch since.
The first version lacked that last condition, and failed KafkaJS at every second failover to a node.

That still failed KafkaJS when its coordinator returned to a node at which it produces nothing, as with a single partition (3 of 3 producers). The two histories have the same requests,
but the node need not wait for them. One to two seconds after its term ends, it closes each idle connection that such a producer has used, which discards a delayed EndTxn, and KafkaJS reconnects when it next needs the node.
A connection that delivers a request in that time is not stalled, and counts as if it had carried a batch (`kafka/former_coordinator.go`). All three producers then committed.

Remembering each ID's state from the previous term was rejected: it decides nothing if a transaction was open at its end, which is the usual case. Trusting any request since that term was too: it may have been delayed with the EndTxn.

| Left for clients without a name | Why |
|---|---|
| A KafkaJS commit fails if its coordinator moves away and back within two seconds, and it has produced nothing there since. The transaction times out | The node sees the same requests as in the symptom |
| It also fails if the coordinator moves while the EndTxn is in flight, or is held by a backup | KafkaJS does not repeat it after `NOT_COORDINATOR`, with Kafka either |
| A client that repeats EndTxn is unprotected if it sent the first one to a node that was not yet its coordinator, and that request is delayed until the node is | The node sees the same requests as from KafkaJS |

**No fix is possible for the last row.** Node B is not the coordinator. A client without a name connects to it, and sends nothing further that arrives. Node A ends the client's first transaction, and takes the first batch of its second. B is elected, the client asks some node for its coordinator, and an EndTxn arrives at B.

| | KafkaJS | A client that repeats EndTxn |
|---|---|---|
| That EndTxn was sent | Just now, for the second transaction | Before the election, for the first; the client repeated it at A, and its close of the connection was lost |
| It must | Commit, because KafkaJS never repeats it | Be refused, because the second transaction is incomplete |

With protocol version 1, both requests have the same producer ID, epoch and outcome, and every node has received the same bytes at the same times. Only the software name or protocol version 2 separates them. `TestUnnamedEndTxnThatIsDelayedToAFutureCoordinatorIsRefused`

**Cost.** At most one reconnection for a producer whose transaction spans a change of its coordinator.

**Test.** `TestEndTxnThatIsDelayedIntoALaterTermLeavesTheNextTransaction`, `TestUnrepeatableEndTxnCommitsAtANewCoordinator`, `TestEndOfACoordinatorsTermLeavesNoUnrepeatableClientOnARefusedConnection`, `TestConnectionThatDeliversARequestAfterACoordinatorsTermIsTrusted`.
