description: >
  One rack of three is away, so that commits need both other replicas. A remaining server is held to one core, then its
  link and its disk slow down. The rack returns with 1.3 cores per node. Every limit leaves capacity for the load,
  so no append may fail. Run it with --node-cores 4.
nodes: 6
racks: 3
groups: 600
max_merge: 900
workloads:
  - rate: 30000
steps:
  - {after: 8s, action: kill, target: rack 3}
  - {after: 5s, action: limit, target: node 1, cores: 1, for: 15s}
  - {after: 2s, action: limit, target: node 1, delay: 30ms, jitter: 5ms, for: 15s}
  - {after: 2s, action: limit, target: node 1, disk_rate: 30MiB, fsync: 15ms, for: 15s}
  - {action: limit, target: rack 3, cores: 1.3}
  - {action: start, target: rack 3}
  - {action: wait_in_step}
