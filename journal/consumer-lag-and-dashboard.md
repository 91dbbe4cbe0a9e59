# Consumer lag, topic rates, and a dashboard that knows when it is out of date

A trial by the standards of a Kafka operator found no consumer lag anywhere, and a dashboard that stayed green while its
node was dead. The alternatives below were rejected by reasoning; none was built.

## Where lag is computed

| Option | Verdict |
|---|---|
| In the command line, through the Kafka protocol | The metrics and the dashboard would need a second implementation. |
| At the node that gets the request, from all offsets | Each poll would carry one entry per consumer group and partition. |
| At each coordinator, which asks the leaders for log ends | Chosen. A list carries one entry per consumer group and topic, and the same function feeds the metrics. |

A lag that lacks a partition is marked as a lower bound in the command line and the dashboard. The metrics omit it,
because a graph would show it as progress. A partition without a commit has no lag, as in Kafka: counting from the log's
start would alarm for a consumer that starts at the end. The price is that a consumer stuck on its first record is not seen.

## Metrics

- Any user may read `/metrics`, and in a fleet that includes every device. Names of topics and consumer groups would leak,
  so those series need a right on the empty prefix. A right for monitoring alone would be narrower than `consume`, but needs
  a catalog change.
- Topic traffic is a counter, because a rate over two seconds, sampled once a scrape, misses bursts. The collector sums the
  increases of the replicas' counters; their plain sum falls when a replica moves away. What a departing replica acknowledged
  after the last scrape is not counted.
- The alert compares the minimum of 5 minutes with the maximum of 5 earlier minutes. A threshold alone fires for any busy
  consumer: a healthy one at 6,000 records/s showed a lag of about 20,000 between commits.

## Dashboard

- "Disconnected" comes from the time since the last answer (2.5 s), not from failed requests. A paused process fails no request,
  and a password rotation fails one by closing the connection. The badge changed 2.6 s after a kill and after a pause.
- A 401 with a challenge makes a browser hold the request behind its login dialog, which looks like a timeout. The dashboard's
  requests now get no challenge. Headless Chromium has no such dialog, so the test checks the header.
- Leader changes came only from leaders, so they vanished with the majority. The history is replicated; each group is now
  assigned to one live voter, which also prevents double counting.
- With 6 nodes, 2,026 groups and 4 consumer groups on a shared machine, the median request took 28 ms for consumer groups,
  34 ms for groups and 23 ms for leader changes.
