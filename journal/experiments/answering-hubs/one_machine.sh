#!/usr/bin/env bash
# One replica's machine with answering-only hubs beside it, on loopback, with scorers that cost nothing.
#   one_machine.sh FOLDER ANSWERING_HUBS RATE...     from the repository's root
set -e
folder=$1 extra=$2 first_port=${FIRST_PORT:-27400}
shift 2
at() { echo "$1=127.0.0.1,link_listen=127.0.0.1:$((first_port + $2)),http_listen=127.0.0.1:$((first_port + 50 + $2))"; }
hubs=() places=(0)
for n in 0 1 2; do hubs+=(--hub "$(at hub-$n $n)"); done
for ((n = 3; n < 3 + extra; n++)); do hubs+=(--answering "$(at extra-$n $n)"); places+=($n); done
export PYTHONPATH=benchmarks BENCHMARK_WORKLOAD=$folder OPENBLAS_NUM_THREADS=1
python benchmarks/hosts.py kits "$folder" "${hubs[@]}" --scorer scorers:Free --min-patients 1
python benchmarks/hosts.py questions "$folder" --documents 2000 --heldout 3000
trap 'kill $(jobs -p); wait' EXIT
for kit in "$folder"/kits/*/*.toml; do
  concordance "$(basename "$kit" .toml)" run "$kit" 2>"$kit.log" &
done
export CONCORDANCE_PROFILE=$folder/client.toml
until ((extra == 0)) || python benchmarks/hosts.py announce "$folder" 2>/dev/null; do sleep 1; done
until [ "$(concordance status 2>/dev/null | grep -c '40 of 40')" = $((3 + extra)) ]; do sleep 1; done
concordance calibrate "$folder/calibration.jsonl" --force | head -1
python benchmarks/hub.py "$folder" --hub "${places[@]}" --rates "$@"
