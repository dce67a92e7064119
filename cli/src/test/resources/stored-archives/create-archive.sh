#!/usr/bin/env bash
# Writes the sample that StoredArchivesIT restores. Usage: create-archive.sh RELEASE [TALLY]
# TALLY is the command of that release, by default the one of this checkout.
set -euo pipefail

output_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
sample=$output_directory/${1:?RELEASE is required}.tar.gz
tally=${2:-$output_directory/../../../../../bin/tally}
directory=$(mktemp -d)

run_tally() { "$tally" "$@" --directory "$directory/cluster"; }
trap 'run_tally cluster stop; rm -rf "$directory"' EXIT

# Arguments: the CSV rows. The command returns once they are published and archived.
send_rows() {
  printf '%s\n' site_id,stream_id,sequence,subscriber_id,event_time,uplink_bytes,downlink_bytes "$@" | run_tally send -
}

run_tally cluster start --job period-totals --partitions 4 --batch-interval 100ms --base-port 21900 --archive "$directory/archive"
run_tally backup
send_rows 1,1,0,01,2025-01-10T00:00:00Z,1,10 1,1,1,01,2025-01-11T00:00:00Z,2,20 1,1,2,01,2025-01-12T00:00:00Z,4,40
send_rows 2,1,0,01,2025-01-10T00:00:00Z,0,9000000000000000000
printf '%s\n' subscriber_id,event_time,uplink_bytes,downlink_bytes 02,2025-01-10T00:00:00Z,8,80 02,2025-01-11T00:00:00Z,16,160 >"$directory/usage.csv"
run_tally send "$directory/usage.csv" --assign-ids --source-name usage
run_tally records reverse 1 1 1
run_tally period close 2025-01-01
run_tally ledger export --period 2025-01-01 --adjustments-after-batch 0
run_tally records export
run_tally backup
# Only a replay restores this record.
send_rows 1,1,3,01,2025-02-10T00:00:00Z,32,320
run_tally cluster stop
tar --create --gzip --owner=0 --group=0 --numeric-owner --sort=name --file "$sample" --directory "$directory" archive usage.csv
