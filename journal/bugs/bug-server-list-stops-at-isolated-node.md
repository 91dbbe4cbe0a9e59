# `--server A,B` never tried B if A was isolated

## How it showed

A model that had not written the code, testing the HTTP API and the command line, found it. `produce`, `consume` and `user revoke` failed
beside a healthy majority.

## Cause

A listed only itself as a broker. A change moved on only if it had not been sent.

## Fix

The commands ask for brokers until a node reaches a majority. A change also moves on after `unavailable`, which means that it had no effect.

## Tests

`TestServerListSkipsAnIsolatedNode`
