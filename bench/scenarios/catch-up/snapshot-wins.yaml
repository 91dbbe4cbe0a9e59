description: >
  Nodes 1 to 3 have compacted the gap of node 5, and node 4 still holds its entries. With few keys the
  snapshot is far smaller. The decision is in node-5.log.
nodes: 5
racks: 5
groups: 1
replicas: 5
payload: random
workloads:
  - {rate: 150, keys: 20000, producers: 20}
steps:
  - {after: 2s, action: kill, target: node 5}
  - {after: 1s, action: preload, bytes: 400MB}
  - {action: kill, target: node 4}
  - {after: 1s, action: compact, bytes: 10MB}
  - {after: 15s, action: start, target: node 4}
  - {after: 1s, action: start, target: node 5}
  - {action: wait_in_step}
