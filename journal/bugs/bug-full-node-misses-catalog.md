# A full node never learned of a topic's deletion

## How it showed

A model that had not written the code, testing deployment, deleted the topic that had filled a stopped node. The node stayed full after its
start, and with TLS refused `/metrics`.

## Cause

The metadata group's backfill needed free space like any other.

## Fix

It may use the whole reserve.

## Tests

`TestFullNodeFetchesTheCatalog`
