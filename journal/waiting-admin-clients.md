# A waiting admin client cannot be told from one that has given up

## Problem

A Kafka connection has [the version from when it was opened](command-versions.md#kafka). sarama and kafka-python send a change of settings to any node and do not repeat it,
so one client that creates a topic and shortens its retention can get an error, which release 0.4.0 did not give. On three nodes, 7 of 16 shortenings by sarama failed
once or twice, and 6 of 12 by kafka-python. librdkafka fails once after another client's change. Each call succeeded when it was repeated.

The goal was a rule that serves a client that still waits, and loses no record in a case that is safe now.

## Why there is none

A client sends `retention.ms=1000` on connection A, times out and closes it, and `-1` succeeds on B. A link or a proxy then delivers the request, and the close later or never.
Another client sets `-1` on B, then sends `1000` on A, and waits. The node has received the same bytes at the same times, so it can only ask the client.
A proxy answers whatever TCP asks, and Kafka's only question is a refusal that the client repeats. The sources of sarama and kafka-python repeat none for a change of settings.

## Options

**Write the response's first bytes, and run the command once they are acknowledged** (`SIOCOUTQ` is 0, and no close or reset has arrived). A closed socket answers with a reset.
A prototype server tried it with closed clients whose FIN was dropped, on loopback, with HAProxy in TCP mode and `option nolinger`:

| Path | Closed clients that passed |
|---|---|
| Direct | 0 of 20 |
| HAProxy, FIN lost between the client and the proxy | 1 of 20; the forwarded reset races with the proxy's acknowledgement |
| HAProxy, FIN lost between the proxy and the node | 20 of 20 |

The last row is the recommended deployment, with the proxy beside the client. Using the proof only on direct connections is a guess: `trusted-proxies` is optional,
and an SSH tunnel, a container's port forwarding or a service mesh does not announce itself.

The others were rejected by argument:

| Option | Why not |
|---|---|
| Pad the response until only a reading client can drain it | The size is a guess about the proxies' buffers. |
| A TLS key update, which passes through a proxy | It needs TLS, Go cannot request one, and a client may defer its answer until its next write. |
| The request's timeout | AlterConfigs has none, and no request says when it was sent. |
| Advance the version with each response | A pipelined request can be delayed behind an answered one. sarama also sends nothing on the connection before its change. |
| Order one client's requests by correlation ID | These clients count per connection. |
| Exempt the topic's creation | It spares only the first shortening. A change that timed out while the topic did not exist would delete the records of one that is created with `retention.ms=-1`. |
| Close idle connections at each change | It is safe, but sarama checks its sockets only when it refreshes metadata. The close would also race with harmless calls, which these clients do not repeat either. |

## Decision

The refusal stays, as a [known issue](../docs/known-issues.md#in-ordinary-use): it costs a repeated call, whereas a wrong admission deletes records.
`TestAdminClientShortensTheRetentionOfANewTopicAtTheFirstAttempt` also asserts that a call fails at most once per node.

Terraform's Kafka provider (`Mongey/terraform-provider-kafka`) uses sarama, but its source sends AlterConfigs to the controller, so its own changes share one connection. It was not run.
