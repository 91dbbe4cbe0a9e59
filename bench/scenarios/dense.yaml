description: >
  Three of the 12 servers that carry the whole fleet, from a cold start. Each has 584 replicas, 87,500 records/s
  and 3,300 producer connections. No group has five replicas, so each leads 29,000 appends/s instead of 25,000.
nodes: 3
racks: 3
groups: 584
limits: {delay: 1500us, network_rate: 2Gbit}
workloads:
  - {rate: 87500, keys: 10000}
duration: 20s
