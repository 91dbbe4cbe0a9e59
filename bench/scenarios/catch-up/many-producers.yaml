description: A node returns to 100 groups that have 2,000 producers each, which its checkpoints carry.
nodes: 3
groups: 100
workloads:
  - {rate: 15000, skew: 0, producers: 200000, clients: 200}
steps:
  - {after: 60s, action: kill, target: node 3}
  - {after: 15s, action: start, target: node 3}
  - {action: wait_in_step}
  - {after: 5s}
