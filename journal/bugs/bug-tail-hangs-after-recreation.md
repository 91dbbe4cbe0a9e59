# A tail hung after its topic was recreated

## How it showed

A model that had not written the code, testing the clients, found it. A tail that was reading a backlog sent only `: unavailable` comments.

## Cause

A recreation is retriable for a new request, but the tail's cursor kept the deleted group.

## Fix

The tail ends with a `failure` event once the name has another topic ID. A cursor also advances only after its page's memory is reserved,
although no failure at that point was seen.

## Tests

`TestTailFailsAfterItsTopicIsRecreated`
