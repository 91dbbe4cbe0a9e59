# Quotas

## Problem

Admission shares an overloaded node fairly, but cannot cap a tenant below overload. In one evaluation, a tenant at 76 MB/s raised a quiet one's p99 from 7 to 16 ms.

## Where a client waits

| Option | Outcome |
|---|---|
| Refuse the request with `THROTTLING_QUOTA_EXCEEDED` | Clients renumber idempotent batches after that code, which writes duplicates |
| Hold a Produce request until its bytes are allowed | It keeps its part of the memory for appends, so a throttled tenant with many connections would block the others |
| **Serve it, then read nothing from that connection** | Chosen, as in Kafka. The backlog stays in the client. A new connection gets one request for free, and its bytes still count |

A Fetch waits before its reads instead, because it holds almost no memory then, and its response is cut to one second of the quota. That wait [ends within the request's own limit](bugs/bug-fetch-quota-starves-consumers.md).

Capping a pause at 10 s was considered, to stay within client timeouts. Then 1,000 connections with batches of 1 MB would get 100 MB/s under any quota.

A waiting connection keeps the deadline that it was given. Waiting until the shared bucket is out of debt would let one busy connection starve the user's others.

## Cost

`BenchmarkCharge` on a shared 2.8 GHz Xeon, as a diagnosis: 19 ns per request without quotas, and 520 ns with a default quota per user. Most of the latter is up to nine map lookups for Kafka's
precedence. Caching the bucket per connection would save that, at the price of an invalidation; it is under 2% of an append's CPU.

## Metrics

Series are per quota, not per client: a default quota over 40,000 trucks would otherwise be 80,000 series on every node. A rate-limited log line names the clients.
