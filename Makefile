PYTHON ?= python3
BIN := .venv/bin
PIP := $(BIN)/python -m pip install --quiet --constraint constraints.txt
SOURCES := pyproject.toml setup.py constraints.txt $(shell find src -name '*.[ch]')

.PHONY: demo test test-long lint

demo: .venv/.product
	$(BIN)/concordance demo

test: .venv/.tools
	$(BIN)/pytest -m "not long" --numprocesses auto --maxprocesses 6 --dist loadfile

# The long tests start whole 43-process clusters, so few run at once.
test-long: .venv/.tools
	$(BIN)/pytest -m long --numprocesses 3 --dist loadfile --timeout 1800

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
