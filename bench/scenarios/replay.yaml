description: >
  One consumer replays 2 GB of incompressible records from one node for 20 s, beside a light load. The report's
  "replayed" bytes over 20 s compare with the node's disk rate.
nodes: 1
racks: 1
groups: 30
replicas: 1
topic_config: {cleanup.policy: delete}
payload: random
workloads: [{rate: 300, producers: 30, skew: 0}]
tail_consumers: 0
steps:
  - {action: preload, bytes: 2GB}
  - {after: 5s, action: replay, count: 1}
  - {after: 20s, action: replay, count: 0}
