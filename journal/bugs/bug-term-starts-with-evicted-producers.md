# A group with evicted producers kept the start of every term

## How it showed

A model that had not written the code suspected it from reading. Each election added a few bytes to the group's checkpoints for good.

## Cause

A follower discards its entries of terms that a checkpoint does not list, and an eviction is still needed below the log start.

## Fix

A member that durably holds an entry of a later term finds its match there, and commits everything before it. Each retention entry of
such a group therefore carries the lowest index that all members hold, and replicas forget the terms before that index's. Earlier releases
ignore the field. It was first thought to need replicated state, but a replica that lacks the index merely keeps more terms.

## Cost

A few bytes per retention entry. Terms stay while a member is away.

## Tests

`TestTermStartsBelowTheLogStartAreForgottenWithEvictedProducers`. `TestCheckpointKeepsAnEvictionFromATermBelowTheLogStart` now lists its
follower as a member, as a real leader would.
