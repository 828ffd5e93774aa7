#!/bin/sh
# Usage: run.sh FOLDER [SEED [MODE...]]. Install HEAD under FOLDER, then record and check each mode.
# The modes are lists, open, upgrade-lists, upgrade-open and general. That last one needs
# GENERAL=path/to/make_general_hospital.py. JOBS modes run at once. It exits with 1 if any check fails.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
mkdir -p "$1"
folder=$(cd "$1" && pwd)
seed=${2:-101}
shift $(($# < 2 ? $# : 2))
new=${COMMIT:-$(git -C "$here" rev-parse --short HEAD)}
old=d48cfc5
python=$folder/$new/.venv/bin/python
scripts=$folder/$new/journal/experiments/independent-check
export OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1

install() {
    [ -e "$folder/$1/installed" ] && return
    mkdir -p "$folder/$1"
    git -C "$here/../../.." archive "$1" | tar -x -C "$folder/$1"
    python3 -m venv "$folder/$1/.venv"
    "$folder/$1/.venv/bin/pip" install --quiet -c "$folder/$1/constraints.txt" "$folder/$1" aiohttp \
        > "$folder/$1/install.log" 2>&1
    touch "$folder/$1/installed"
}

one_mode() {
    run=$folder/$new-$1-$seed previous='' checker=check.py failed=0
    mkdir "$run"
    case $1 in
    upgrade-*) previous=$folder/$old/.venv/bin/python ;;
    general)
        checker=general.py
        "$python" "$GENERAL" --out "$run/workload" --seed "$seed" --jobs 8
        ;;
    esac
    "$python" "$scripts/record.py" "$run" "$seed" "$1" ${previous:+"$previous"} \
        > "$run/record.txt" 2>&1 || failed=1
    "$python" "$scripts/$checker" "$run" > "$run/report.txt" 2>&1 || failed=1
    [ "$1" = general ] && rm -rf "$run"/workload/hospital-* "$run/cluster/data"
    echo "== $run: exit $failed"
    tail -n 3 "$run/record.txt" | cat - "$run/report.txt"
    return $failed
}

if [ -n "${COMMIT:-}" ]; then
    one_mode "$1"
else
    install "$new"
    install "$old"
    echo ${*:-open lists ${GENERAL:+general} upgrade-open upgrade-lists} |
        COMMIT=$new xargs -n 1 -P "${JOBS:-1}" "$0" "$folder" "$seed" || exit 1
fi
