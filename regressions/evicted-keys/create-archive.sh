#!/usr/bin/env bash
# Writes a cluster that evicted_keys_are_sealed.py reads. Key 1 has two records, and key 2 has three.
# Usage: unshare --net create-archive.sh RELEASE_DIRECTORY EVICTION
# "expired" was written by release 0.1.0; "final", "reopened", "restarting" and "unmatched" by commit cb435ba5.
set -euo pipefail
output_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
release=${1:?RELEASE_DIRECTORY is required} eviction=${2:?EVICTION is required}
directory=$(mktemp -d)
run_tally() { "$release/bin/tally" "$@" --directory "$directory/cluster"; }
trap 'run_tally cluster stop; rm -rf "$directory"' EXIT
ip link set lo up

# Each argument is a sequence and a key.
send_rows() {
  { echo site_id,stream_id,sequence,key; printf '1,1,%s\n' "$@"; } >"$directory/rows.csv"
  run_tally send "$directory/rows.csv"
  sleep 2
}

javac --release 17 -proc:none -cp "$(find "$release/api/target" -name '*api*.jar' -print -quit)" -d "$directory/classes" "$output_directory/../EvictingJob.java"
jar cf "$directory/job.jar" -C "$directory/classes" .
initial_eviction=$([[ $eviction == expired ]] && echo expired || echo none)
run_tally cluster start --coordinators 1 --workers 2 --partitions 2 --batch-interval 100ms \
  --job com.example.EvictingJob --job-jar "$directory/job.jar" --job-option "eviction=$initial_eviction"
send_rows 0,1 1,1
[[ $eviction == expired ]] || run_tally job upgrade --job-option "eviction=${eviction/restarting/final}" --job-option "reopen_millis=$(date --date '40 seconds' +%s000)"
send_rows 2,2 3,2 4,2
[[ $eviction != final ]] || run_tally job upgrade --job-option eviction=none
[[ $eviction != restarting ]] || run_tally job upgrade --job-option eviction=restarting
run_tally cluster stop
tar --create --gzip --owner=0 --group=0 --numeric-owner --sort=name --exclude=.lock --exclude=compiler-directives.json --exclude=reserve \
  --exclude=logs --exclude=run --file "$output_directory/$eviction.tar.gz" --directory "$directory/cluster" .
