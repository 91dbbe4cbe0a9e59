description: >
  Two groups of 2 GB with few keys are compacted on all replicas at once, and then again each time that
  they have grown.
nodes: 3
groups: 2
workloads:
  - {rate: 15000, skew: 0, keys: 40}
steps:
  - {after: 10s, action: preload, bytes: 4GB}
  - {after: 5s, action: compact, bytes: 64MiB}
  - {after: 90s, action: compact, bytes: 64MiB}
  - {after: 30s, action: compact, bytes: 64MiB}
  - {after: 30s}
