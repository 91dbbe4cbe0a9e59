# docs/kubernetes.md describes the installation.

image:
  # Required. No image is published; build one from the Dockerfile.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
imagePullSecrets: []

# The nodes have consecutive IDs, and a decommissioned ID is never used again. To shrink, decommission the lowest IDs,
# then raise firstNodeId and lower nodeCount by their number. To grow, raise nodeCount.
firstNodeId: 0
nodeCount: 3
# The ID that the init job prints. Once it is set, the nodes never found another cluster.
clusterId: ""
clusterDomain: cluster.local
# The pod label that becomes a node's rack. Pods without it have no rack.
rackLabel: topology.kubernetes.io/zone
# Further keys of the node's config file, such as oauth-jwks or log-level.
settings: {}

tls:
  # Secrets with ca.crt, tls.crt and tls.key. That of the nodes may also have client-ca.crt.
  nodeSecret: ""
  adminSecret: ""
# Serves without TLS and logins, which gives every right to every pod that reaches a port.
insecure: false

storage:
  size: 100Gi
  className: ""
# A node's memory budget is three quarters of limits.memory. A CPU limit would delay commits.
resources:
  requests: {cpu: "1", memory: 2Gi}
  limits: {memory: 2Gi}
nodeSelector: {}
tolerations: []
# The default puts each node on its own machine.
affinity: {}
podAnnotations: {}

proxy:
  image: haproxy:3.2
  replicaCount: 2
  threadCount: 2
  resources:
    requests: {cpu: 250m, memory: 256Mi}

# A second listener, with its own proxies, for Kafka clients outside Kubernetes.
external:
  # The DNS name or address of the Service below. Setting it turns the listener on.
  host: ""
  # Node N is reached at basePort + N.
  basePort: 29000
  serviceType: LoadBalancer
  annotations: {}
  loadBalancerSourceRanges: []
