description: >
  A node loses its disk and is rebuilt under load. Each of its replicas goes the way of every replica move: a new
  learner, a paced backfill and a joint membership change.
nodes: 3
racks: 3
groups: 100
workloads: [{rate: 15000}]
steps:
  - {after: 5s, action: preload, bytes: 1GB}
  - {after: 10s, action: wipe, target: node 3}
  - {after: 5s, action: start, target: node 3}
  - {action: wait_in_step}
  - {after: 5s}
