description: >
  Two nodes lose each other, completely or in one direction, and both still reach the third.
  No group may change its leader more than once in any 60 s, apart from its leader's first failure.
nodes: 3
groups: 100
workloads:
  - rate: 15000
duration: 10m
steps:
  - action: repeat
    steps:
      - {after: 10s, action: partition, target: node 1, peers: node 2, for: 70s}
      - {after: 10s, action: partition, target: node 1, peers: node 3, direction: outgoing, for: 70s}
