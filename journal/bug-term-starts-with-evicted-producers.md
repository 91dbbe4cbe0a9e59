# A group with evicted producers keeps the start of every term

## How it showed

A model that had not written the code suspected it from reading. Each election adds a few bytes to the group's checkpoints for good.

## Cause

A follower discards its entries of terms that a checkpoint does not list, and an eviction is still needed below the log start.

## Fix

None was attempted. It needs the term of the oldest eviction that some member may hold uncommitted, which the replicated state lacks.

## Tests

`TestTermStartsBelowTheLogStartAreForgottenWithEvictedProducers` is an expected failure.
