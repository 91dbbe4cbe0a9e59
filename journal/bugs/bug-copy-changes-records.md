# The documented copy of a topic changed its records

## How it showed

A model that had not written the code, testing the HTTP API and the command line, found it. `consume | produce` lost tombstones, keys,
headers and empty values, split values at line breaks, and exited with 0.

## Cause

`produce` read only values, and `consume --json` printed no headers.

## Fix

`produce --format records` reads what `consume --json` prints, and keeps the group, timestamp, key, value and headers. It refuses unknown
fields, because a misspelled `value` would be a tombstone. Without these flags, `consume` warns of the first value that is not one line of
text, and `produce` reports the blank lines that it skips.

## Tests

`TestConsumeAndProduceCopyATopicExactly`
