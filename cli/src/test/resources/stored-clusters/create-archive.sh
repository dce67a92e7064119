#!/usr/bin/env bash
# Writes the archive that StoredFormatsIT reads, with the current code. Usage: create-archive.sh RELEASE
set -euo pipefail

output_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
archive=$output_directory/${1:?RELEASE is required}.tar.gz
# The membership stores addresses, so the test cannot move the nodes. No other test listens on this host.
host=127.0.0.10
base_port=21800
directory=$(mktemp -d)
cluster=$directory/cluster

run_tally() { "$output_directory/../../../../../bin/tally" "$@" --directory "$cluster"; }
trap 'run_tally cluster stop; rm -rf "$directory"' EXIT

stop_nodes() { for node; do run_tally cluster stop --node "$node"; done; }

# Posts the CSV rows on standard input to worker-0, then leaves time for a batch and a checkpoint round.
post_rows() {
  { echo site_id,stream_id,sequence,subscriber_id,event_time,uplink_bytes,downlink_bytes; cat; } >"$directory/rows.csv"
  curl --fail --silent --show-error --retry 10 --header 'Content-Type: text/csv' \
    --data-binary "@$directory/rows.csv" "http://$host:$((base_port + 9))/v1/records"
  sleep 0.7
}

# Arguments: the month, then the first sequence of each request. A request has one record for each of ten subscribers.
post_usage() {
  for first_sequence in "${@:2}"; do
    for index in {0..9}; do
      echo "1,1,$((first_sequence + index)),0$index,2025-$1-10T00:00:00Z,1,10"
    done | post_rows
  done
}

run_tally cluster start --for-tests --job period-totals --partitions 4 --batch-interval 100ms --base-port "$base_port" \
  --set checkpoint_interval_millis=200 \
  --set ledger_audit_checkpoint_batches=4 --set metadata_snapshot_interval_entries=10 \
  --set ledger_compaction_min_bytes=1 --set ledger_compaction_ratio_percent=100
run_tally cluster stop
sed --in-place "s/127\.0\.0\.1/$host/" "$cluster/cluster.conf"
cp "$cluster/cluster.conf" "$cluster/initial.conf"
run_tally cluster start
printf 'subscriber_id,cycle_day\n09,5\n' >"$directory/cycle-days.csv"
run_tally job load cycle_days "$directory/cycle-days.csv"
post_usage 01 0 10 20 30 40 50 0
echo 2,1,0,00,2025-01-10T00:00:00Z,0,9000000000000000000 | post_rows
run_tally period close 2025-01-01
run_tally cluster add-worker
run_tally cluster remove-worker worker-2
run_tally cluster stop
run_tally cluster start
post_usage 02 60 70 80
stop_nodes ledger-0
post_usage 02 90 # Planned but not published.
stop_nodes coordinator-{0,1,2}
post_usage 02 100 # Acknowledged but not planned.
# A restart seals the log files, which are then summarized. Those of worker-0 have to be scanned.
stop_nodes worker-{1,3}
for node in worker-{1,3}; do
  run_tally cluster start --node "$node"
  for log in block checkpoint; do
    # shellcheck disable=SC2016 # The child shell expands $1.
    timeout 60 bash -c 'until compgen -G "$1"; do sleep 0.1; done' -- "$cluster/data/$node/summary-v*-$log-*[0-9]"
  done
done
run_tally cluster stop
tar --create --gzip --owner=0 --group=0 --numeric-owner --sort=name --exclude=.lock --exclude=compiler-directives.json --exclude=reserve \
  --file "$archive" --directory "$cluster" cluster.conf initial.conf data
