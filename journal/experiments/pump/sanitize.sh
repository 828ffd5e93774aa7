#!/bin/sh
# From the repository's root: runs the pump's random test under each sanitizer, on so many seeds.
set -e
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -r src/concordance "$copy"
include=$(.venv/bin/python -c "import sysconfig; print(sysconfig.get_path('include'))")
for pair in address,undefined:libasan.so thread:libtsan.so; do
    cc -g -O1 -shared -fPIC -fsanitize="${pair%:*}" -fno-sanitize-recover=all -I"$include" \
        src/concordance/wire/_pump.c -o "$(ls "$copy"/concordance/wire/_pump.*.so)"
    setarch -R env LD_PRELOAD="$(cc -print-file-name="${pair#*:}")" ASAN_OPTIONS=detect_leaks=0 \
        PYTHONMALLOC=malloc PYTHONPATH="$copy:." .venv/bin/python -c "
from tests.wire import test_pump as tests
from concordance.wire import _pump
assert _pump.__file__.startswith('$copy')
for name, test in vars(tests).items():
    if name.startswith('test_'):
        [*map(test, range($1))] if test.__code__.co_argcount else test()
print('$pair: clean')"
done
