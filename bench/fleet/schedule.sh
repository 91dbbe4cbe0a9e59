#!/bin/bash
# One machine's part of a series of runs, each on an empty cluster; see README.md.
set -uo pipefail

if (($# < 6)); then
  echo 'usage: schedule.sh MACHINE_INDEX HOST,HOST,... UNIX_SECONDS DATA_DIRECTORY OUTPUT_DIRECTORY NAME:OPTION=VALUE,...' >&2
  exit 2
fi
machine_index=$1 server_list=$2 setup_time=$3 data_root=$4 output_root=$5
IFS=, read -ra servers <<<"$server_list"

sleep_until() {
  local milliseconds=$(($1 * 1000 - $(date +%s%3N)))
  ((milliseconds <= 0)) || sleep "${milliseconds}e-3"
}

run_action() { "$(dirname "$0")/run.sh" "$1" "${run_options[@]}" "${@:2}"; }

restart_server() {
  run_action catch-up
  run_action serve
}

run_server() {
  run_options+=(--index "$machine_index")
  run_action probe
  if [[ -d $data_directory ]]; then # the script was started again, after a power loss
    restart_server
    return
  fi
  run_action serve
  ((machine_index > 0)) || run_action init
  if ((plan[transfer-at] > 0 && machine_index % plan[rack-count] == 0)); then
    { sleep_until $((start_time + plan[transfer-at])) && run_action transfer --seconds 3; } &
  fi
  if ((plan[kill-at] > 0 && machine_index % plan[rack-count] == 0)); then
    sleep_until $((start_time + plan[kill-at]))
    run_action stop -- server
    sleep_until $((start_time + plan[restart-at]))
    restart_server
  fi
  if ((plan[profile-at] > 0)); then
    sleep_until $((start_time + plan[profile-at]))
    run_action profile --seconds 5
  fi
}

run_load() {
  run_action probe
  sleep_until $((start_time - plan[connect-seconds]))
  run_action load --index $((machine_index - ${#servers[@]})) --start-time "$start_time"
}

for run in "${@:6}"; do
  name=${run%%:*}
  if [[ ! $name =~ ^[a-z0-9-]+$ ]]; then
    echo "the name of run $run may contain only a-z, 0-9 and -" >&2
    exit 2
  fi
  data_directory=$data_root/fleet-$setup_time-$name
  declare -A plan=([setup-seconds]=15 [connect-seconds]=8 [seconds]=60 [finish-seconds]=15 [rack-count]=3 [kill-at]=0 [restart-at]=0 [profile-at]=0
    [transfer-at]=0)
  run_options=(--servers "$server_list" --data-directory "$data_directory" --output-directory "$output_root/$name")
  IFS=, read -ra settings <<<"${run#*:}"
  for setting in "${settings[@]}"; do
    key=${setting%%=*} value=${setting#*=}
    if [[ -n ${plan[$key]:-} ]]; then plan[$key]=$value; else run_options+=("--$key" "$value"); fi
  done
  run_options+=(--seconds "${plan[seconds]}" --rack-count "${plan[rack-count]}")
  start_time=$((setup_time + plan[setup-seconds]))
  end_time=$((start_time + plan[seconds] + plan[finish-seconds]))
  if (($(date +%s) < end_time)); then
    sleep_until "$setup_time"
    if ((machine_index < ${#servers[@]})); then run_server; else run_load; fi
    sleep_until $((end_time - 2))
    run_action stop
  fi
  rm -rf "$data_directory"
  setup_time=$end_time
done
