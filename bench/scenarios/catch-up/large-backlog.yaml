description: >
  One node of three returns to over 15 GB of random bytes, in groups that all compact. It needs 55 GB. Set
  steps.0.action=wipe for an empty disk. For another size, scale steps.1.bytes and the retained bytes together.
nodes: 3
groups: 100
payload: random
topic_config: {compaction.retain.bytes: "150000000"}
workloads:
  - {rate: 2500, record_bytes: 4000, skew: 0, clients: 50}
steps:
  - {after: 10s, action: kill, target: node 3}
  - {after: 2s, action: preload, bytes: 18GB}
  - {after: 5s, action: start, target: node 3}
  - {action: wait_in_step, timeout: 10m}
