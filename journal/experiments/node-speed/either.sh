#!/bin/sh
# Runs today's benchmarks/cluster.py on the checkout in the current folder, which may be 0.1.0's.
#   either.sh build DOCUMENTS SEED    installs the checkout, and writes its workload into ./w
#   either.sh run CASE_OR_OPTION...   0.1.0 has no open epochs, so give it no `open` case
set -eu
benchmarks=$(cd "$(dirname "$0")/../../../benchmarks" && pwd)
step=$1
shift
if [ "$step" = run ]; then
    exec .venv/bin/python timed/cluster.py w "$@"
fi
make .venv/.product > /dev/null 2>&1
mkdir timed
cp "$benchmarks/cluster.py" "$benchmarks/stalls.py" timed
plain=--plain
if [ -d src/concordance/lab/load ]; then
    plain=
    sed -i 's/concordance.measure.load/concordance.lab.load/; /import read_catalogue/d' timed/cluster.py
fi
.venv/bin/concordance synth w $plain --documents "$1" --seed "$2" --indexed --jobs "${JOBS:-30}" --heldout 60000
