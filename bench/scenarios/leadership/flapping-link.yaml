description: >
  A node's link is down for 2 s of every 5 s.
  No group may change its leader more than once in any 60 s, apart from its leader's first failure.
nodes: 3
groups: 100
workloads:
  - rate: 15000
duration: 10m
steps:
  - action: repeat
    steps:
      - {after: 3s, action: partition, target: node 1, peers: everyone, for: 2s}
