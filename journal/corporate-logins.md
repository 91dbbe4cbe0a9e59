# Logins by certificate and token

## Problem

Companies issue client certificates and OAuth tokens, and forbid passwords per service. A Kafka client with a certificate timed out, and OAUTHBEARER was refused.

## Must the user exist?

| Option | Outcome |
|---|---|
| Any name that the issuer signs is a user, as in Kafka | An ACL for `*` opens data to everybody in the company's directory. Nothing in the catalog can be revoked, so a stolen certificate needs a revocation list on every node |
| **The name must be a user of the catalog** | Chosen. Revocations, their confirmation by every node, producer ownership and the metadata leader's second authorization apply unchanged. It costs one `user register`, which `kafka-acls` does implicitly |

## Which authority?

Adding the company's authority to `ca.crt` would let anybody who can request `OU=pacelog-node` join the cluster and read everything. It has a file of its own,
and a role counts only on a chain that ends in `ca.crt`.

## The key set

go-jose parses keys and verifies tokens. go-oidc's remote key set was read and rejected: it asks the issuer again for every unknown key ID, which
any client can send, and drops a withdrawn key only then.

A limit on those requests has a trap. Refusing a token with an unknown key during the pause would fail clients for good just after a rotation, because Kafka
clients treat a failed login as final. Such a login waits for the next load instead, at most 5 s, and gets a retriable error if the load fails.

## Expiry

The first design checked the expiry before every request. Java and franz-go renew a token only just before their next request, which for an idle client is after the
expiry, so SaslHandshake is exempt. A renewal cannot change the user, because the connection holds that user's producer state.
