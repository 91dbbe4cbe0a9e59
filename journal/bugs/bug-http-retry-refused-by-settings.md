# The retry of a stored HTTP append was refused as invalid

## How it showed

A model that had not written the code, testing the clients, found it. The record's timestamp had passed `message.timestamp.before.max.ms`. A
lowered `max.message.bytes` had the same effect.

## Cause

The batch was validated before its sequence was looked up.

## Fix

Before it refuses a producer's batch, the node asks the leader for that sequence, and compares the fingerprints. A leader of 0.3.0 answers
with the last append only.

## Tests

`TestRetryIsRecognizedAlthoughTheSettingsNowRefuseIt`
