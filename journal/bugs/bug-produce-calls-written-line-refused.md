# `produce` could report a written line as refused

## How it showed

A model that had not written the code suspected it from reading. It needs a lost response, and then `acl remove` before the retry.

## Cause

The error of a record's last attempt was taken for that of all attempts.

## Fix

The client library does not report retries, so the command counts Produce requests. A refusal is definite only if no response was lost, and
no other request ended while the line was pending. Some unwritten lines are therefore reported as unknown. A user without the right is
refused before the first line.

## Tests

`TestRefusalOfARetryLeavesTheOutcomeUnknown`
