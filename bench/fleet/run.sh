#!/bin/bash
# One machine's part of a run on separate machines; see README.md.
set -euo pipefail

usage='usage: run.sh prepare|probe|serve|catch-up|transfer|init|load|profile|stop [--NAME VALUE]... [-- FLAG...]; see README.md'
script_directory=$(dirname "$0")
declare -A option=(
  [binary]=$script_directory/pacelog [probe-binary]=$script_directory/pacelog-fleet [servers]='' [index]=''
  [data-directory]='' [output-directory]='' [rack-count]=3 [groups]=2000 [producers]=40000 [rate]=300000
  [load-count]=1 [start-time]='' [seconds]=60 [policy]=compact [retain-bytes]=134217728 [touch-gib]=6 [signal]=KILL
  [system]=pacelog [kafka-directory]=$script_directory/kafka [kafka-heap]=6g [listen-host]=0.0.0.0
  [load-binary]=$script_directory/pacelog [payload]=telemetry [verify]=true [linger]=0s [zstd]=false
  [append-timeout]=10s [request-timeout]=2s [warm-up-seconds]=0 [max-merge]=64
)
# shellcheck source=/dev/null
source "$script_directory/kafka.sh"

fail() {
  echo "$1" >&2
  exit 2
}

require_options() {
  for name; do
    [[ -n ${option[$name]} ]] || fail "$action needs --$name"
  done
}

# list_addresses PORT prints every server's address with that port.
list_addresses() { echo "${option[servers]//,/:$1,}:$1"; }

# start_process NAME FILE COMMAND... appends the command's output to FILE, and records its ID for run_stop.
start_process() {
  "${@:3}" >>"$output_directory/$2" 2>>"$output_directory/$1.log" </dev/null &
  echo $! >"$output_directory/$1.pid"
}

# A virtual machine's first access to a page or a disk block is far slower than later ones.
run_prepare() {
  require_options data-directory
  dd if=/dev/zero of="${option[data-directory]}/touch" bs=4M count=$((option[touch-gib] * 256)) oflag=direct status=none &
  dd if=/dev/zero of=/dev/null bs="$((2 * option[touch-gib]))G" count=1 iflag=fullblock status=none
  wait $!
  rm "${option[data-directory]}/touch"
}

# With --index the machine is that server, and otherwise a load machine.
run_probe() {
  require_options servers
  local targets=("${servers[@]/%/:9580}")
  if [[ -n ${option[index]} ]]; then
    flags+=(--listen "$listen_host:9580" --transfer-listen "$listen_host:9581" --metrics "http://$host:9480/metrics")
    flags+=(--pid-file "$output_directory/server.pid" --peer-address "${listen_host#0.0.0.0}:9380")
    unset "targets[${option[index]}]"
  fi
  start_process probe probe.jsonl "${option[probe-binary]}" probe "${targets[@]/#/--targets=}" "${flags[@]}"
}

run_serve() {
  require_options servers index data-directory
  mkdir -p "${option[data-directory]}"
  "serve_$product"
}

serve_pacelog() {
  start_process server server.log "${option[binary]}" serve --insecure --node-id "$node_id" \
    --rack "$rack" --data-dir "${option[data-directory]}" \
    --seeds "$(list_addresses 9380 | cut -d, -f1-5)" \
    --kafka-addr "$listen_host:9092" --peer-addr "$listen_host:9380" --http-addr "$listen_host:9480" \
    --advertise-kafka-addr "$host:9092" --advertise-peer-addr "$host:9380" --advertise-http-addr "$host:9480" "${flags[@]}"
}

run_catch-up() {
  require_options servers index
  local target=(--ready-url "http://$host:9480/readyz" --metrics "http://$host:9480/metrics")
  [[ $product == pacelog ]] || target=(--kafka-broker "$host:9092" --kafka-id "$node_id")
  start_process catch-up catch-up.jsonl "${option[probe-binary]}" catch-up "${target[@]}" --pid-file "$output_directory/server.pid"
}

# Receives from the servers of the other racks for --seconds.
run_transfer() {
  require_options servers index
  for source_index in "${!servers[@]}"; do
    (((source_index - option[index]) % option[rack-count] == 0)) || flags+=("--sources=${servers[source_index]}:9581")
  done
  "${option[probe-binary]}" transfer --duration "${option[seconds]}s" "${flags[@]}" >>"$output_directory/transfer.jsonl"
}

run_init() {
  require_options servers
  "init_$product"
}

init_pacelog() {
  export PACELOG_SERVER=http://${servers[0]}:9480
  local setting=retention.bytes
  [[ ${option[policy]} == delete ]] || setting=compaction.retain.bytes
  "${option[binary]}" cluster init
  # Groups are placed on the nodes that have joined by then.
  until (($("${option[binary]}" node list | grep -c rack-) == ${#servers[@]})); do
    ((SECONDS < 60)) || fail "fewer than ${#servers[@]} servers joined within 60 s"
    sleep 0.5
  done
  for replica_count in "${!quarters[@]}"; do
    "${option[binary]}" topic create "t$replica_count" --replicas "$replica_count" --policy "${option[policy]}" \
      --groups $((option[groups] * quarters[replica_count] / 4)) --set "$setting=${option[retain-bytes]}"
  done
  "${option[binary]}" cluster status --wait 2m >"$output_directory/status.txt"
}

run_load() {
  require_options servers index start-time
  ((option[start-time] % 5 == 0)) || fail "--start-time ${option[start-time]} is not a multiple of 5 Unix seconds"
  for replica_count in "${!quarters[@]}"; do
    local rate=$((option[rate] * quarters[replica_count] / 4))
    local rates=(--rate "$rate")
    ((option[warm-up-seconds] == 0)) || rates=(--rate $((rate / 8)) --rate-change "${option[warm-up-seconds]}s=$rate")
    start_process "t$replica_count" "t$replica_count.json" "${option[load-binary]}" bench "t$replica_count" --json \
      --brokers "$(list_addresses 9092)" --duration "${option[seconds]}s" \
      "${rates[@]}" --keys $((option[producers] * quarters[replica_count] / 4)) \
      --process-count "${option[load-count]}" --process-index "${option[index]}" \
      --payload "${option[payload]}" --verify="${option[verify]}" --linger "${option[linger]}" --zstd="${option[zstd]}" \
      --append-timeout "${option[append-timeout]}" --request-timeout "${option[request-timeout]}" --repeat-file \
      --max-merge "${option[max-merge]}" \
      --start-time "$(date -u -d "@${option[start-time]}" +%FT%TZ)" "${flags[@]}"
  done
}

run_profile() {
  require_options servers index
  curl -fsS -o "$output_directory/cpu.pprof" "http://$host:9480/debug/pprof/profile?seconds=${option[seconds]}"
  curl -fsS -o "$output_directory/heap.pprof" "http://$host:9480/debug/pprof/heap"
  curl -fsS -o "$output_directory/metrics.txt" "http://$host:9480/metrics"
}

# Stops the processes named after "--", or all that were started with this output directory.
run_stop() {
  ((${#flags[@]} > 0)) || flags=(server probe catch-up t3 t5)
  for name in "${flags[@]}"; do
    if [[ -f $output_directory/$name.pid ]]; then
      pid=$(<"$output_directory/$name.pid")
      # The process may have ended, and another may have its ID.
      [[ ! /proc/$pid/fd/2 -ef $output_directory/$name.log ]] || kill -s "${option[signal]}" "$pid" || true
      rm "$output_directory/$name.pid"
    fi
  done
}

action=${1:-}
declare -F "run_$action" >/dev/null || fail "$usage"
shift
while (($# > 0)) && [[ $1 != -- ]]; do
  [[ $# -ge 2 && -v option[${1#--}] ]] || fail "unknown option or missing value: $1"
  option[${1#--}]=$2
  shift 2
done
flags=("${@:2}")
quarters=([3]=3 [5]=1) # of the groups, producers and rate, by replica count
IFS=, read -ra servers <<<"${option[servers]}"
host=${servers[${option[index]:-0}]:-} listen_host=${option[listen-host]} product=${option[system]%-fsync}
node_id=$((option[index] + 1)) rack=rack-$((option[index] % option[rack-count]))
[[ ${option[system]} =~ ^(pacelog|kafka|kafka-fsync)$ ]] || fail "--system ${option[system]} is not pacelog, kafka or kafka-fsync"
require_options output-directory
output_directory=${option[output-directory]}
mkdir -p "$output_directory"
ulimit -n "$(ulimit -Hn)"
"run_$action"
