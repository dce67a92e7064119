#!/usr/bin/env bash
# Writes the files that StoredRevocationsTest reads, with the current code. Usage: create-list.sh RELEASE
set -euo pipefail

script_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
output_directory=$script_directory/${1:?RELEASE is required}
mkdir "$output_directory"
directory=$(mktemp -d)
cluster=$directory/cluster

run_tally() { "$script_directory/../../../../../../bin/tally" "$@" --directory "$cluster"; }
trap 'run_tally cluster stop; rm -rf "$directory"' EXIT

run_tally cluster init --hosts 127.0.0.1 --partitions 4 --base-port 21900
run_tally cluster start
run_tally credentials issue --site 17
run_tally credentials revoke --site 17
run_tally credentials revoke --reader default
cp "$cluster/data/worker-0/revocations" "$cluster/credentials/revocations.txt" "$output_directory"
# Unlike the authority's certificate, its public key does not expire.
openssl x509 -in "$cluster/credentials/ca.crt" -pubkey -noout >"$output_directory/authority.pub"
