description: >
  Stock producers go from idle to 75% of what the disks sustain with each byte written twice, and then to 96%. p99 must
  hold at the first rate, and no leader may change. Add --set nodes=12 --set groups=400 --load-scale 4 on a host that
  can carry it.
nodes: 3
groups: 100
append_timeout: 1m
workloads:
  - {rate: 0, keys: 6400, producers: 64, library: franz-go, payload: random, max_pending_bytes: 1073741824}
steps:
  - {after: 5s, action: set_rate, rate: 35000}
  - {after: 25s, action: set_rate, rate: 45000}
  - {after: 25s}
