# The keys are the flags in 'pacelog serve --help'. As installed, this is a single node on loopback.
node-id: 1
data-dir: /var/lib/pacelog
# Kafka clients connect through pacelog-proxy.service on their own machines, which moves them off a failed node.
advertise-kafka-addr: 127.0.0.1:19000+id

# A member of a fleet also sets these, with certificates from 'pacelog cert create':
# rack: rack-1
# seeds: [node1.example.com:9380, node2.example.com:9380, node3.example.com:9380]
# kafka-addr: node1.example.com:9092
# peer-addr: node1.example.com:9380
# http-addr: node1.example.com:9480
# tls-dir: /etc/pacelog/tls
