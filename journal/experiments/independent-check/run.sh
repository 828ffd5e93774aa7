#!/bin/sh
# Usage: run.sh FOLDER [SEED [MODE...]]. Install HEAD under FOLDER, then record and check each mode.
# The modes are lists, open and upgrade. It exits with 1 if any check fails.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
mkdir -p "$1"
folder=$(cd "$1" && pwd)
seed=${2:-101}
shift $(($# < 2 ? $# : 2))
new=$(git -C "$here" rev-parse --short HEAD)
old=87e40e9

install() {
    [ -e "$folder/$1/installed" ] && return
    mkdir -p "$folder/$1"
    git -C "$here/../../.." archive "$1" | tar -x -C "$folder/$1"
    python3 -m venv "$folder/$1/.venv"
    "$folder/$1/.venv/bin/pip" install --quiet "$folder/$1" > "$folder/$1/install.log" 2>&1
    touch "$folder/$1/installed"
}

install "$new"
install "$old"
python=$folder/$new/.venv/bin/python
scripts=$folder/$new/journal/experiments/independent-check
export OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1
failed=0
for mode in ${*:-lists open upgrade}; do
    run=$folder/$new-$mode-$seed
    echo "== $run"
    previous=
    [ "$mode" = upgrade ] && previous=$folder/$old/.venv/bin/python
    "$python" "$scripts/record.py" "$run" "$seed" "$mode" ${previous:+"$previous"} || failed=1
    "$python" "$scripts/check.py" "$run" > "$run/report.txt" 2>&1 || failed=1
    cat "$run/report.txt"
done
exit $failed
