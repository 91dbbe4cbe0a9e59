#!/usr/bin/env bash
# Builds pacelog and its peers into bench/build, and runs the comparison. See bench/README.md.
set -euo pipefail

bench_directory=$(cd "$(dirname "$0")" && pwd)
build_directory=$bench_directory/build
export CGO_ENABLED=0

go -C "$bench_directory/.." build -o "$build_directory/" ./cmd/pacelog
go -C "$bench_directory" build -o "$build_directory/" ./compare ./dragonboat ./floor github.com/nats-io/nats-server/v2
if [[ ! -d $build_directory/kafka ]]; then
  mvn --quiet --batch-mode --file "$bench_directory/kafka/pom.xml" dependency:copy-dependencies \
    -DoutputDirectory="$build_directory/kafka.partial"
  mv "$build_directory/kafka.partial" "$build_directory/kafka"
fi
exec "$build_directory/compare" --build-dir "$build_directory" "$@"
