#!/bin/sh
# From the repository's root: runs the pump's tests under each sanitizer, the random ones on so many seeds.
set -e
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -r src/concordance "$copy"
include=$(.venv/bin/python -c "import sysconfig; print(sysconfig.get_path('include'))")
for pair in address,undefined:libasan.so thread:libtsan.so; do
    cc -g -O1 -shared -fPIC -fsanitize="${pair%:*}" -fno-sanitize-recover=all -I"$include" \
        src/concordance/wire/_pump.c -o "$(ls "$copy"/concordance/wire/_pump.*.so)"
    setarch -R env LD_PRELOAD="$(cc -print-file-name="${pair#*:}")" ASAN_OPTIONS=detect_leaks=0 \
        TSAN_OPTIONS=halt_on_error=1 PYTHONMALLOC=malloc PYTHONPATH="$copy:." .venv/bin/python -c "
from tests.wire import test_gathering, test_pump
from concordance.wire import _pump
assert _pump.__file__.startswith('$copy')
for name, test in [*vars(test_gathering).items(), *vars(test_pump).items()]:
    if name.startswith('test_') and (given := test.__code__.co_varnames[: test.__code__.co_argcount]) in [(), ('seed',)]:
        [*map(test, range($1))] if given else test()
print('$pair: clean')"
done
