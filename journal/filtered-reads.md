# Reads by key and time

One device's history needed a download of its whole group. The Kafka protocol has no filter, so `consume` uses HTTP.

- Devices upload late, so timestamps do not ascend. A read may skip to the first record at or after `since_ms`, but it
  cannot stop at the first one past `until_ms`. It searches to the end of the log, one bounded page per request.
- The node that takes the request filters. Filtering on the leader would save peer traffic, but needs batches rebuilt.
- Searching every group for a key is always right, but reads the whole topic. `--key` reads the groups that the default
  partitioners of Kafka and librdkafka select under each group count that the topic has had, and says so.
  `--all-groups` covers other partitioners.
