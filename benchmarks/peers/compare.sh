#!/usr/bin/env bash
# Runs Flink and Tallystream alternately on the same CPUs, and prints one line per run.
# Usage: compare.sh [REPEAT_COUNT]
# Optional environment: CPU_LIST (0-15) for the engines, FEED_CPU_LIST (16-31) for Tallystream's
# feed, and PEAK_OVERRIDE, a JSON object that replaces fields of workloads/peak.json.
set -euo pipefail
peers_directory=$(dirname "$(realpath "$0")")
root=$peers_directory/../..
export CPU_LIST=${CPU_LIST:-0-15}
export HEAP_SIZE=31g GC_OPTIONS='-XX:+UseParallelGC -Xmn8g -XX:+AlwaysPreTouch'
DATA_DIRECTORY=$(mktemp -d)
export DATA_DIRECTORY
trap 'rm -rf "$DATA_DIRECTORY"' EXIT

run_flink() {
  local label=$1
  shift
  "$peers_directory/run.sh" flink "$@" -Dphases=2000000x10,0x20 >"$DATA_DIRECTORY/output" 2>&1 ||
    { cat "$DATA_DIRECTORY/output" >&2 && return 1; }
  grep -E '^(RESULT 0x|VERIF)' "$DATA_DIRECTORY/output" | sed "s/^/$label: /"
  rm -rf "${DATA_DIRECTORY:?}"/*
}

mvn --batch-mode --quiet --file "$peers_directory/pom.xml" --projects flink --also-make compile >&2
for ((repeat = 0; repeat < ${1:-1}; repeat++)); do
  # Flink's highest rate, and then its best efficiency, which commits only every 10 s.
  run_flink 'flink, changelog' -Dflink.state.changelog.enabled=true \
    -Dflink.state.changelog.periodic-materialize.interval=30s \
    -Dflink.state.changelog.dstl.dfs.upload.timeout=30s \
    -Dflink.state.changelog.dstl.dfs.upload.max-in-flight=512m
  run_flink 'flink, 10 s checkpoints' -Dflink.execution.checkpointing.interval=10s
  "$root/bin/tally" bench "$root/benchmarks/workloads/peak.json" --override "${PEAK_OVERRIDE:-{\}}" \
    --node-cpus "$CPU_LIST" --feed-cpus "${FEED_CPU_LIST:-16-31}" --json 2>"$DATA_DIRECTORY/output" |
    grep -oE '"(exact|records_per_s|records_per_cpu_s|visible_p99_ms)" ?: ?[^,}]+' |
    awk -F: '!seen[$1]++' | paste -sd ' ' | sed 's/^/tallystream: /' || tail "$DATA_DIRECTORY/output" >&2
done
