description: >
  A node cannot send to its peers, and later cannot hear them, in turn.
  No group may change its leader more than once in any 60 s, apart from its leader's first failure.
nodes: 3
groups: 100
workloads:
  - rate: 15000
duration: 10m
steps:
  - action: repeat
    steps:
      - {after: 10s, action: partition, target: node 1, direction: outgoing, for: 30s}
      - {after: 10s, action: partition, target: node 1, direction: incoming, for: 30s}
      - {after: 65s}
