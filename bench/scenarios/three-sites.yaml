description: Three sites with one node each. One site is cut off, and returns.
nodes: 3
racks: 3
groups: 30
limits: {delay: 5ms}
workloads:
  - rate: 1500
steps:
  - {after: 15s, action: partition, target: rack 1, peers: everyone, for: 15s}
  - {action: wait_in_step}
  - {after: 5s}
