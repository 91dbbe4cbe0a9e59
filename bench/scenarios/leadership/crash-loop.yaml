description: >
  A node is killed 5 s after each start, and sometimes lasts 70 s.
  No group may change its leader more than once in any 60 s, apart from its leader's first failure.
nodes: 3
groups: 100
workloads:
  - rate: 15000
duration: 10m
steps:
  - action: repeat
    steps:
      - {action: repeat, count: 5, steps: [{after: 5s, action: kill, target: node 1, for: 1s}]}
      - {after: 65s}
