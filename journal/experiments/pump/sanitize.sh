#!/bin/sh
# From the repository's root: runs the tests of the pump and of habits under each sanitizer.
# The random ones also run on so many more seeds.
set -e
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -r src/concordance "$copy"
include=$(.venv/bin/python -c "import sysconfig; print(sysconfig.get_path('include'))")
for pair in address,undefined:libasan.so thread:libtsan.so; do
    for module in wire/_pump node/_habits; do
        cc -g -O1 -shared -fPIC -fsanitize="${pair%:*}" -fno-sanitize-recover=all -I"$include" \
            "src/concordance/$module.c" -o "$(ls "$copy/concordance/$module".*.so)"
    done
    setarch -R env LD_PRELOAD="$(cc -print-file-name="${pair#*:}")" ASAN_OPTIONS=detect_leaks=0 \
        TSAN_OPTIONS=halt_on_error=1 PYTHONMALLOC=malloc PYTHONPATH="$copy:." .venv/bin/python -c "
import pytest
from concordance.wire import _pump
from tests.wire import test_gathering, test_pump
assert _pump.__file__.startswith('$copy')
files = [test_gathering.__file__, test_pump.__file__, 'tests/node/test_habits.py']
assert not pytest.main(['-qs', '--basetemp=$copy/tests', *files])
for name, test in [*vars(test_gathering).items(), *vars(test_pump).items()]:
    if name.startswith('test_') and test.__code__.co_varnames[: test.__code__.co_argcount] == ('seed',):
        [*map(test, range(100, 100 + $1))]
print('$pair: clean')"
done
