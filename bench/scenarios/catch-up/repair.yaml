description: >
  A node that stores 20 GB finds its WAL damaged, and is repaired under load. Its new replicas take the quarantined
  segments, so it should receive under 5% of the backlog that the report names. The run needs 70 GB of disk.
nodes: 3
racks: 3
groups: 30
payload: random
topic_config: {cleanup.policy: delete}
append_timeout: 2m # the preload may outrun the host's disk
experiments: {disable_deferral: true} # so that the preload leaves segments, as months of traffic do
workloads: [{rate: 5000}]
steps:
  - {after: 5s, action: preload, bytes: 20GB}
  - {after: 5s, action: damage_wal, target: node 3, for: 1s}
  - {action: wait_in_step, timeout: 30m}
  - {after: 5s}
