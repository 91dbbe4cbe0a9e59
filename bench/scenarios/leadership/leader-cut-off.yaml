description: >
  A leader loses its peers but keeps its clients, and a new one must commit within 1.2 s. With --set
  steps.0.peers=everyone, the others see what a power loss looks like.
nodes: 3
groups: 100
workloads:
  - rate: 15000
steps:
  - {after: 7s, action: partition, target: node 1, peers: others, for: 8s}
  - {action: wait_in_step}
