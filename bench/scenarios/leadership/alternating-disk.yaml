description: >
  A disk is slow for 10 s of every 20 s.
  No group may change its leader more than once in any 60 s, apart from its leader's first failure.
nodes: 3
groups: 100
workloads:
  - rate: 15000
duration: 10m
steps:
  - action: repeat
    steps:
      - {after: 10s, action: limit, target: node 1, disk_rate: 5MiB, fsync: 50ms, for: 10s}
