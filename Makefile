PYTHON ?= python3
BIN := .venv/bin
PIP := $(BIN)/python -m pip install --quiet --constraint constraints.txt
SOURCES := pyproject.toml setup.py constraints.txt $(shell find src -name '*.[ch]')

# Or every test worker would compile its plug-ins again.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: install demo test test-all test-load lint

install: .venv/.product

demo: .venv/.product
	$(BIN)/concordance demo

test: .venv/.tools
	$(BIN)/pytest -m quick --numprocesses auto --maxprocesses 8 --dist loadgroup

test-all: .venv/.tools
	$(BIN)/pytest --share-cores --durations 25 -rfEs --no-fold-skipped $(ARGS)

# For a quiet machine: the tests that test-all simulates because the host's speed decides them.
test-load: .venv/.tools
	$(MAKE) test-all ARGS="-m speed_bound --for-real $(ARGS)"

lint: .venv/.tools
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

$(BIN)/python:
	$(PYTHON) -m venv .venv

.venv/.product: $(SOURCES) | $(BIN)/python
	$(PIP) --editable .
	touch $@

.venv/.tools: $(SOURCES) | $(BIN)/python
	$(PIP) --editable ".[dev]"
	touch $@ .venv/.product
