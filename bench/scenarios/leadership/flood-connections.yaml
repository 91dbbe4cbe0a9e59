description: >
  400 connections flood one group with single records, and retry every refusal. The other groups must keep
  p99 at 50 ms and get no refusals.
nodes: 3
groups: 10
workloads:
  - {rate: 5000, groups: [1, 2, 3, 4, 5, 6, 7, 8, 9], clients: 16}
  - {name: flood, groups: [0], keys: 400, skew: 0, payload: random, max_pending_bytes: 67108864}
steps:
  - {after: 10s, action: set_rate, workload: flood, rate: 70000}
  - {after: 40s, action: set_rate, workload: flood, rate: 0}
  - {after: 10s}
