# `offset=start` got 416

## How it showed

A model that had not written the code, testing the HTTP API and the command line, found it. It needs a log start that advances during the
request.

## Cause

One request found the log start, and a second one read from it.

## Fix

The read continues at the new log start, and answers 503 if that lasts for `timeout_ms`.

## Tests

`TestReadFromStartFollowsTheLogStart`
