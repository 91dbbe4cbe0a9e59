description: >
  One group is offered more than the disks and links can take. The other groups must keep p99 at 50 ms and
  get no refusals. For shared connections, add --set workloads.1.shares_clients=true.
nodes: 3
groups: 10
workloads:
  - {rate: 5000, groups: [1, 2, 3, 4, 5, 6, 7, 8, 9], clients: 16}
  - {name: flood, groups: [0], keys: 8, skew: 0, records_per_batch: 32, payload: random, max_pending_bytes: 67108864}
steps:
  - {after: 10s, action: set_rate, workload: flood, rate: 150000}
  - {after: 40s, action: set_rate, workload: flood, rate: 0}
  - {after: 10s}
