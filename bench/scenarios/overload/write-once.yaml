description: >
  Single random records for 300 groups with retention by size, at a rate at which the disks cannot write each twice.
nodes: 3
groups: 300
topic_config: {cleanup.policy: delete, retention.bytes: "8388608"}
duration: 5m
workloads:
  - {rate: 70000, keys: 30000, producers: 3000, clients: 300, payload: random}
