#!/usr/bin/env bash
# Measures transactions on three new nodes of one system. See bench/README.md.
# Usage: run.sh pacelog|kafka|kafka-fsync [FIRST_CORE]
set -euo pipefail

readonly system=$1 first_core=${2:-0}
bench_directory=$(cd "$(dirname "$0")/.." && pwd)
readonly jars=$bench_directory/build/kafka/'*' host=${HOST:-127.0.0.1} backoff_ms=${BACKOFF_MS:-1}
readonly node_core_count=${NODE_CORES:-3} client_core_count=${CLIENT_CORES:-7}
data_directory=$(mktemp -d)
process_ids=()
trap 'exec 2>/dev/null; kill -KILL "${process_ids[@]}" || true; wait; rm -rf "$data_directory"' EXIT

# get_cores INDEX COUNT prints the range of COUNT cores that follows those of INDEX nodes.
get_cores() {
  local start=$((first_core + $1 * node_core_count))
  echo "$start-$((start + $2 - 1))"
}

# start_node NODE_ID COMMAND...
start_node() {
  taskset -c "$(get_cores $(($1 - 1)) "$node_core_count")" "${@:2}" >"$data_directory/$1.log" 2>&1 &
  process_ids+=($!)
}

start_pacelog() {
  local binary=$bench_directory/build/pacelog
  for id in 1 2 3; do
    mkdir "$data_directory/$id"
    start_node $id "$binary" serve --node-id $id --data-dir "$data_directory/$id" --seeds "$host:29381,$host:29382,$host:29383" \
      --kafka-addr "$host:2909$id" --peer-addr "$host:2938$id" --http-addr "$host:2948$id"
  done
  "$binary" cluster init --server "http://$host:29481" >/dev/null
}

start_kafka() {
  local java=(java -cp "$jars" -Xms2g -Xmx2g -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:+PerfDisableSharedMem) format_ids=()
  for id in 1 2 3; do
    cat >"$data_directory/$id.properties" <<END
process.roles=broker,controller
node.id=$id
log.dirs=$data_directory/$id
listeners=PLAINTEXT://$host:2909$id,CONTROLLER://$host:2938$id
controller.listener.names=CONTROLLER
controller.quorum.voters=1@$host:29381,2@$host:29382,3@$host:29383
min.insync.replicas=2
add.partitions.to.txn.retry.backoff.ms=$backoff_ms
END
    if [[ $system == kafka-fsync ]]; then
      # Each fsync blocks a request handler or a fetcher.
      printf '%s\n' log.flush.interval.messages=1 num.io.threads=64 num.network.threads=8 num.replica.fetchers=4 >>"$data_directory/$id.properties"
    fi
    "${java[@]}" kafka.tools.StorageTool format --cluster-id cGFjZWxvZy1iZW5jaC0wMQ --config "$data_directory/$id.properties" &>/dev/null &
    format_ids+=($!)
  done
  wait "${format_ids[@]}"
  for id in 1 2 3; do
    start_node $id "${java[@]}" -Dorg.slf4j.simpleLogger.defaultLogLevel=error kafka.Kafka "$data_directory/$id.properties"
  done
}

case $system in
pacelog) start_pacelog ;;
kafka | kafka-fsync) start_kafka ;;
*) echo "unknown system $system" >&2 && exit 2 ;;
esac
taskset -c "$(get_cores 3 "$client_core_count")" java -cp "$jars" -Xms4g -Dorg.slf4j.simpleLogger.defaultLogLevel=error \
  "$bench_directory/transactions/TransactionLoad.java" "$host:29091" "${WARM_UP_SECONDS:-30}" "${MEASURED_SECONDS:-7}" "$backoff_ms" |
  sed "s/^/$system, backoff $backoff_ms ms, /"
