PYTHON ?= python3
BIN := .venv/bin
PIP := $(BIN)/python -m pip install --quiet --constraint constraints.txt
SOURCES := pyproject.toml setup.py constraints.txt $(shell find src -name '*.[ch]')
PYTEST_LONG := $(BIN)/pytest --timeout 1800
COMPUTING := tests/epoch/test_explorer.py tests/epoch/test_simulation.py tests/lab/test_simulation.py tests/merge

.PHONY: demo test test-long test-long-clusters test-long-computing lint

demo: .venv/.product
	$(BIN)/concordance demo

test: .venv/.tools
	$(BIN)/pytest -m "not long" --numprocesses auto --maxprocesses 6 --dist loadfile

test-long: .venv/.tools
	$(MAKE) --jobs 2 --keep-going --output-sync test-long-clusters test-long-computing
	$(PYTEST_LONG) -m alone

# These start whole 43-process clusters, so few run at once.
test-long-clusters: .venv/.tools
	$(PYTEST_LONG) -m "long and not alone" --numprocesses 3 --dist loadfile $(addprefix --ignore=,$(COMPUTING))

# These depend on no clock, so they take the cores that the clusters leave.
test-long-computing: .venv/.tools
	nice $(PYTEST_LONG) -m long --numprocesses auto --maxprocesses 10 --dist worksteal $(COMPUTING)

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
