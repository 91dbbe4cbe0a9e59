# A repeated import failed a SCRAM login in progress

## How it showed

A model that had not written the code suspected it from reading. A unit test confirmed it.

## Cause

An import stores an unchanged password with a new salt. A valid proof for the previous salt got an authentication error, which Kafka clients
do not retry.

## Fix

If the user still exists, the node closes the connection, and the client logs in again.

## Tests

`TestReplacedCredentialsDuringSCRAMAreRetriable`
