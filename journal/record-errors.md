# Naming the invalid records of a batch

## Problem

librdkafka's test suite sends 100 records, 10 without a key, to a compacted topic. With an empty `record_errors`, it reported all 100 as invalid, so an application would discard 90 good ones.

## Decision

Keys, timestamps, record sizes, header counts and offset deltas were checked in three passes that each stopped at the first fault. They are now one pass with `batch.Rules`, which collects
the faults. Otherwise a record with a bad timestamp would be called valid because another lacks a key. The code is `INVALID_TIMESTAMP` only if all faults are timestamps.

A compressed batch can hold millions of records, so the list is bounded: 10,000 per Kafka request, which is librdkafka's default batch, charged to the request's memory; and 1,000 over HTTP.
Truncation errs on the safe side: an unlisted record is reported as refused for the sake of others, and is named when it is sent again. Omitting a list that is too long would call every record invalid.

Wrong guess: that librdkafka passes on `INVALID_TIMESTAMP`. It reports every listed record as `INVALID_RECORD`, as Java and kafka-python do when several are listed.
franz-go 1.22.5 does not read the field, so the message lists the first 20 indexes too.
