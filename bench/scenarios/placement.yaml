description: Skewed keys overload some servers, whose replicas then move. Compare the nodes' bytes in nodes.jsonl.
nodes: 12
racks: 4
groups: 400
profile: none
experiments: {eager_balancing: true}
topic_config: {cleanup.policy: delete}
workloads:
  - {rate: 4000, keys: 800, producers: 40}
steps:
  - {after: 50s}
  - {action: wait_moves}
