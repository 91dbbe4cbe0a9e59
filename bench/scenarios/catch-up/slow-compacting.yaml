description: >
  Slow disks that compact throughout. Keys are distinct, so compaction rewrites everything and shortens no backlog.
profile: slow
nodes: 3
groups: 30
payload: random
topic_config: {compaction.retain.bytes: "2097152"}
workloads:
  - {rate: 2500, distinct_keys: true}
steps:
  - {after: 5s, action: kill, target: rack 3}
  - {after: 2s, action: preload, bytes: 300MB}
  - {after: 10s, action: start, target: rack 3}
  - {action: wait_in_step}
  - {after: 5s}
