# Three nodes and their proxies on one machine, without TLS and logins: docker compose up --build
# Kafka is at 127.0.0.1:29001 for this machine, and at kafka:19001 for other containers.
# HTTP and the dashboard are at 127.0.0.1:9480.
name: pacelog

x-node: &node
  image: pacelog:local
  pull_policy: never
  restart: unless-stopped
  stop_grace_period: 60s
  environment:
    PACELOG_DATA_DIR: /var/lib/pacelog
    PACELOG_INSECURE: "true"
    PACELOG_MEMORY_LIMIT: 512MiB
    PACELOG_SEEDS: node1:9380,node2:9380,node3:9380
    PACELOG_KAFKA_ADDR: :9092
    PACELOG_EXTERNAL_KAFKA_ADDR: :9094
    PACELOG_PEER_ADDR: :9380
    PACELOG_HTTP_ADDR: :9480
    PACELOG_ADVERTISE_KAFKA_ADDR: kafka:19000+id
    PACELOG_ADVERTISE_EXTERNAL_KAFKA_ADDR: 127.0.0.1:29000+id

x-job: &job
  image: pacelog:local
  pull_policy: never
  depends_on: [node1, node2, node3]

x-proxy: &proxy
  image: haproxy:3.2
  restart: unless-stopped
  command: [haproxy, -W, -db, -f, /run/proxy/haproxy.cfg]

services:
  node1:
    <<: *node
    build: ../..
    command: [serve, --node-id=1, --advertise-peer-addr=node1:9380, --advertise-http-addr=node1:9480]
    ports: [127.0.0.1:9480:9480]
    volumes: [node1:/var/lib/pacelog]
  node2:
    <<: *node
    command: [serve, --node-id=2, --advertise-peer-addr=node2:9380, --advertise-http-addr=node2:9480]
    volumes: [node2:/var/lib/pacelog]
  node3:
    <<: *node
    command: [serve, --node-id=3, --advertise-peer-addr=node3:9380, --advertise-http-addr=node3:9480]
    volumes: [node3:/var/lib/pacelog]
  init:
    <<: *job
    command: [cluster, init, --server=node1:9480, --timeout=5m]

  kafka-config:
    <<: *job
    command: [cluster, proxy-config, --file=/var/lib/pacelog/haproxy.cfg, --bind=0.0.0.0, --base-port=19000, --threads=1, --resolve-dns,
      --backend=1=node1:9092, --backend=2=node2:9092, --backend=3=node3:9092]
    volumes: [kafka-config:/var/lib/pacelog]
  kafka:
    <<: *proxy
    depends_on: {kafka-config: {condition: service_completed_successfully}}
    volumes: [kafka-config:/run/proxy:ro]

  external-config:
    <<: *job
    command: [cluster, proxy-config, --file=/var/lib/pacelog/haproxy.cfg, --bind=0.0.0.0, --base-port=29000, --threads=1, --resolve-dns,
      --backend=1=node1:9094, --backend=2=node2:9094, --backend=3=node3:9094]
    volumes: [external-config:/var/lib/pacelog]
  external:
    <<: *proxy
    depends_on: {external-config: {condition: service_completed_successfully}}
    ports: [127.0.0.1:29001-29003:29001-29003]
    volumes: [external-config:/run/proxy:ro]

volumes:
  node1:
  node2:
  node3:
  kafka-config:
  external-config:
