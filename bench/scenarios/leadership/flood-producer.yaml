description: >
  One producer floods every group with large batches. The other producers of the same groups must keep p99
  at 50 ms and get no refusals.
nodes: 3
groups: 30
workloads:
  - rate: 5000
  - {name: flood, producers: 1, skew: 0, records_per_batch: 64, payload: random, max_pending_bytes: 67108864}
steps:
  - {after: 10s, action: set_rate, workload: flood, rate: 150000}
  - {after: 40s, action: set_rate, workload: flood, rate: 0}
  - {after: 10s}
