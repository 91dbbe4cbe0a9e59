# Kafka's admin requests

## Problem

A model that evaluated pacelog as a Kafka replacement could not move its access model: `kafka-acls` and SCRAM credentials were refused, and the
refusals of reassignments and elections lost their cause in Java's client.

## Operations and rights

| Option | Outcome |
|---|---|
| Map Kafka's operations onto `produce`, `consume` and `admin` | `kafka-acls --producer` grants `CREATE`, which would become `admin` and allow deleting the topic. A listing would not return what was created, so tools such as Terraform would never converge |
| A second ACL model for Kafka | Two answers to one question, and HTTP would bypass a denial |
| **One right for each operation, and a member for denials** | Chosen. The three old rights are `WRITE`, `READ` and `ALL`, so stored keys do not change |

A stored `produce` on the empty prefix covers the cluster resource. Had any right implied `describe` there, as it does on topics, every
such producer could list all ACLs after the upgrade. The implications are therefore per type (`controller/rights.go`).

An ACL of the type `any` has no Kafka form. It is listed as its typed parts, and the metadata leader splits it when one part is deleted. Splitting
on the receiving node would have granted the other parts again after a concurrent removal.

Hosts are refused, not stored: the metadata leader authorizes each command again and has no client address, and an ignored host would widen a grant.

## ACLs for unknown users

Kafka has no users apart from their credentials, and scripts add ACLs first. Allowing ACLs without a user would have needed a second
revocation path for logins by certificate or token. Instead such an ACL registers a user without credentials, and `user revoke` ends every kind of login.

## Assignments

| Option | Outcome |
|---|---|
| Write the placement directly | The balancer moves the replica back within a second, and 1,000 partitions would start 1,000 moves |
| **Store a goal in the topic, which `Reconcile` follows** | Chosen. Moves obey the usual limits, and a repair ignores a goal that cannot be met |

`kafka-reassign-partitions --verify` compares the order of the replicas and then deletes broker throttles. Metadata therefore keeps an assignment's
order, and deleting a throttle succeeds.

Treating the first voter of every group as its preferred leader was rejected: a periodic `kafka-leader-election` would undo the balancing by traffic.

## Automatic topic creation

It is a cluster setting, and off: a typing error would create a topic that discards its records after 7 days, while the producer reports success.
