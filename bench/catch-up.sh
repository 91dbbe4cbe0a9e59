#!/usr/bin/env bash
# Measures the time until a restarted rack is in step, with several builds in turn. Kernel limits need root.
set -euo pipefail

usage='Usage: catch-up.sh OUTPUT_DIRECTORY "ROW..." BUILD_DIRECTORY...
Each build directory holds pacelog and pacelog-lab. Under kernel limits, the lab of the last one runs all builds.
Rows: json, random, peak, slow-json, slow-random, compacting, long-absence, or PAYLOAD_FILE=BACKLOG_BYTES.
The prefix queue- selects the emulated disk, with one queue, instead of kernel limits.
REPEAT_COUNT (default 3) sets the number of runs of each build.'
if (($# < 3)); then
	echo "$usage" >&2
	exit 2
fi
output_directory=$1
read -ra rows <<<"$2"
builds=("${@:3}")
scenarios=$(dirname "$0")/scenarios/catch-up

# select_rack SCENARIO PAYLOAD RATE BACKLOG_BYTES selects a quarter of a rack scenario, which fits eight cores.
select_rack() {
	arguments=("$scenarios/$1.yaml" --payload "$2" --set nodes=3 --set groups=100
		--set "workloads.0.rate=$3" --set "steps.1.bytes=$4" --set steps.0.after=1s --set steps.1.after=1s)
}

select_row() {
	case $1 in
	json)
		select_rack rack telemetry 15000 13GB
		arguments+=(--set topic_config.compaction.retain.bytes=536870912)
		;;
	random) select_rack rack random 15000 2250MB ;;
	peak) select_rack rack random 33000 1500MB ;;
	slow-json) select_rack rack-slow telemetry 3000 3GB ;;
	slow-random) select_rack rack-slow random 3000 350MB ;;
	compacting) arguments=("$scenarios/slow-compacting.yaml" --set steps.0.after=1s --set steps.1.after=1s) ;;
	long-absence) arguments=("$scenarios/long-absence.yaml") ;;
	*=*)
		# No block holds a record twice if the file's records exceed the 512 KiB of a block.
		select_rack rack-slow "file:${1%=*}" 3000 "${1##*=}"
		arguments+=(--repeat-file --set topic_config.compaction.retain.bytes=536870912)
		;;
	*)
		echo "unknown row $1"$'\n'"$usage" >&2
		exit 2
		;;
	esac
}

exit_code=0
for row in "${rows[@]}"; do
	select_row "${row#queue-}"
	name=$(basename "${row%=*}")
	for repeat in $(seq "${REPEAT_COUNT:-3}"); do
		for build in "${builds[@]}"; do
			command=("${builds[-1]}/pacelog-lab" run --kernel --binary "$build/pacelog")
			if [[ $row == queue-* ]]; then
				command=("$build/pacelog-lab" run)
			fi
			output=$output_directory/$name-$(basename "$build")-$repeat
			basename "$output"
			"${command[@]}" "${arguments[@]}" --quiet --output "$output" |
				grep -E 'in step|roofline|missed|all: worst window|warning|PASSED|FAILED' || exit_code=1
		done
	done
done
exit $exit_code
