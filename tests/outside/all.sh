#!/bin/bash
# Usage: all.sh CHECKOUT FOLDER [SEED [PART...]]. Check PROMISES.md on a checkout that has a .venv.
# The parts run one at a time, since 40 hospitals at 300 questions a second need about 13 cores.
# Each writes FOLDER/PART.txt. It exits with 1 if any part fails, or is cut off after LIMIT_S.
# RATE lowers the 300, and HOSPITALS the 40, for fewer cores. OLD_PYTHON is that of release 0.6.0.
# GENERAL names a script that makes a workload of general hospitals, for the part `general`.
# CASES names folders of scripts that each show one bug. They make up the part `cases`.
set -u
here=$(cd "$(dirname "$0")" && pwd)
checkout=$(cd "$1" && pwd) && mkdir "$2" && folder=$(cd "$2" && pwd) || exit 2
seed=${3:-$RANDOM}
shift $(($# < 3 ? $# : 3))
wanted=" $* " python=$checkout/.venv/bin/python scripts=$folder/scripts
limit_s=${LIMIT_S:-2400}
cores=$(env -u OMP_NUM_THREADS nproc)
export RATE=${RATE:-300} HOSPITALS=${HOSPITALS:-40} TMPDIR=$folder/tmp OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1
mkdir "$TMPDIR"
cp -r "$here" "$scripts"
cd "$checkout" || exit 2
echo "commit $(git rev-parse --short HEAD), seed $seed, $HOSPITALS hospitals, $RATE a second, $cores cores" | tee "$folder/summary.txt"

# SIGINT lets each recorder stop the processes that it started.
within_limit() { timeout --foreground --signal INT $((ends > SECONDS ? ends - SECONDS : 1)) "$@"; }
limited() { within_limit "$python" "$@"; }
recorder() { limited "$scripts/recorders/$1.py" "${@:2}"; }

episodes() {
    limited "$scripts/record.py" "$folder/$1" "$2" "$1" "${@:3}" && limited "$scripts/check.py" "$folder/$1"
}

general() {
    limited "$GENERAL" --out "$folder/general/workload" --seed "$seed" --jobs 8 &&
        limited "$scripts/record.py" "$folder/general" "$seed" general &&
        limited "$scripts/general.py" "$folder/general"
}

# An old release must not start in the checkout, or it could import the new code.
outside_the_checkout() { (cd "$TMPDIR" && "$@"); }

chaos() {
    local workload=$folder/$name-workload open=()
    limited -m concordance synth "$workload" --plain --documents 600 --hospitals "$1" || return
    [ "$name" = chaos-answering ] && open=(--catalogue "$workload/catalogue.jsonl")
    limited -m concordance chaos "$folder/$name" --workload "$workload" --rate "$RATE" \
        --duration 120 "${open[@]}" --seed "${@:2}"
}

part() {
    local name=$1 began=$SECONDS ends=$((SECONDS + limit_s)) verdict=pass
    [[ $wanted = "  " || $wanted = *" ${name/#case-*/cases} "* ]] || return 0
    if [[ $name = upgrad* && -z ${OLD_PYTHON:-} || $name = general && -z ${GENERAL:-} ]]; then
        echo "not run: $name, which needs OLD_PYTHON or GENERAL" | tee -a "$folder/summary.txt"
        return 0
    fi
    "${@:2}" > "$folder/$name.txt" 2>&1 || verdict=FAIL
    ((SECONDS < ends)) || verdict="FAIL (out of time)"
    echo "$verdict $name, $((SECONDS - began)) s" | tee -a "$folder/summary.txt"
}

part open episodes open "$seed"
part upgrade-open outside_the_checkout episodes upgrade-open "$seed" "${OLD_PYTHON:-}"
part lists episodes lists $((seed + 1))
part upgrade-lists outside_the_checkout episodes upgrade-lists $((seed + 1)) "${OLD_PYTHON:-}"
part changes episodes changes-open $((seed + 5))
part guide episodes guide-open $((seed + 6))
part suspension episodes suspension-open $((seed + 7))
REPLICAS=5 REGIONS=3 part outages episodes outages-open $((seed + 8))
part general general
mkdir "$folder/keeping"
part keeping recorder keeping "$seed" "$HOSPITALS" "$RATE" "$folder/keeping"
part chaos-slack chaos "$HOSPITALS" $((seed + 2)) --slack
part chaos-five chaos 20 $((seed + 3)) --hubs 5
part chaos-answering chaos 20 $((seed + 4)) --answering-hubs 2
part edges recorder edges "$seed"
part meetings recorder meetings "$seed"
part crossings recorder crossings "$seed"
part additions recorder additions "$seed"
part refused-lift recorder refused_lift_and_a_later_bar
part upgrading outside_the_checkout recorder upgrading "${OLD_PYTHON:-}"
part upgrading-orders outside_the_checkout recorder upgrading_orders "${OLD_PYTHON:-}"
part sharing recorder sharing 10 built-in calm long new
part reporting recorder reporting "$seed"
part readiness recorder readiness "$seed"
part protocol-liars recorder protocol_liars "$seed"
part stale-hubs recorder stale_hubs "$seed"
part full-disks within_limit unshare --map-root-user --mount --net "$python" "$scripts/recorders/full_disks.py" "$seed"
for folder_of_cases in ${CASES:-}; do
    for script in "$folder_of_cases"/*.py; do
        part "case-$(basename "$script" .py)" limited "$script"
    done
done
cd "$folder" && grep '^FAIL' -- *.txt | cut -c -200
! grep -q '^FAIL' summary.txt
