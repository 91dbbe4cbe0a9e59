description: >
  A bulk load of 150 MB/s begins beside quiet traffic, on unlimited hardware that has room for both. It must
  not be throttled, and the quiet appends must keep p99 at 50 ms.
nodes: 3
groups: 30
profile: none
window: 1s
workloads:
  - {rate: 2000, clients: 16}
  - {name: bulk, producers: 4, skew: 0, records_per_batch: 500}
steps:
  - {after: 4s, action: set_rate, workload: bulk, rate: 150000}
  - {after: 12s}
