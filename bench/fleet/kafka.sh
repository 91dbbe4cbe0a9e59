#!/bin/bash
# shellcheck disable=SC2154 # run.sh sets the variables
# The part of run.sh that is specific to Apache Kafka. journal/peer-comparison.md has the tuning.

# Server 1, which is not in the first rack, is also the only controller.
print_kafka_config() {
  local roles=broker listeners="CLIENT://HOST:9092,REPLICATION://HOST:9380" io_threads=8 network_threads=4
  ((option[index] != 1)) || roles+=,controller listeners+=,CONTROLLER://HOST:9381
  [[ ${option[system]} == kafka ]] || io_threads=64 network_threads=8 # each fsync blocks a thread
  cat <<END
node.id=$node_id
broker.rack=$rack
process.roles=$roles
controller.quorum.voters=2@${servers[1]}:9381
listeners=${listeners//HOST/$listen_host}
advertised.listeners=${listeners//HOST/$host}
controller.listener.names=CONTROLLER
inter.broker.listener.name=REPLICATION
listener.security.protocol.map=CLIENT:PLAINTEXT,REPLICATION:PLAINTEXT,CONTROLLER:PLAINTEXT
log.dirs=${option[data-directory]}
log.retention.check.interval.ms=5000
log.initial.task.delay.ms=5000
num.io.threads=$io_threads
num.network.threads=$network_threads
num.replica.fetchers=2
num.recovery.threads.per.data.dir=8
socket.send.buffer.bytes=-1
socket.receive.buffer.bytes=-1
replica.socket.receive.buffer.bytes=-1
socket.listen.backlog.size=4096
END
}

serve_kafka() {
  ((${#servers[@]} > 1)) || fail "Kafka needs at least two --servers"
  local config=$output_directory/kafka.properties
  # The collector's flags are those of Kafka's operations guide.
  local java=(java -cp "${option[kafka-directory]}/*" "-Xms${option[kafka-heap]}" "-Xmx${option[kafka-heap]}"
    -XX:MetaspaceSize=96m -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:InitiatingHeapOccupancyPercent=35
    -XX:G1HeapRegionSize=16M -XX:+ExplicitGCInvokesConcurrent -XX:+PerfDisableSharedMem
    -Djava.net.preferIPv4Stack=true -Dorg.slf4j.simpleLogger.defaultLogLevel=error)
  print_kafka_config >"$config"
  [[ -f ${option[data-directory]}/meta.properties ]] ||
    "${java[@]}" kafka.tools.StorageTool format --cluster-id cGFjZWxvZy1mbGVldC0wMQ --config "$config" >/dev/null
  start_process server server.log "${java[@]}" kafka.Kafka "$config" "${flags[@]}"
}

# Kafka deletes and compacts only closed segments, so those are as small as --retain-bytes.
init_kafka() {
  local retain_bytes=${option[retain-bytes]} settings="cleanup.policy=${option[policy]},file.delete.delay.ms=1000"
  ((retain_bytes < 0)) || settings+=",retention.bytes=$retain_bytes,segment.bytes=$retain_bytes"
  [[ ${option[system]} == kafka ]] || settings+=,flush.messages=1
  for replica_count in "${!quarters[@]}"; do
    "${option[probe-binary]}" create-kafka-topic "t$replica_count" --brokers "$(list_addresses 9092)" \
      --replicas "$replica_count" --groups $((option[groups] * quarters[replica_count] / 4)) \
      --set "$settings,min.insync.replicas=$((replica_count / 2 + 1))"
  done
}
