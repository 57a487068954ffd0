# The suites of scripts/test. It runs the three stages in turn, and the suites of a stage side by
# side. Compilers and overloaded nodes take every core, so neither runs beside tests with deadlines.

SHELL := bash
.SHELLFLAGS := -euo pipefail -c
# Each target is a command, and no file.
MAKEFLAGS += --always-make --no-builtin-rules
unexport MAKEFLAGS MFLAGS CARGO_TARGET_DIR

export CELLSWARM_BINARY := $(CURDIR)/target/debug/cellswarm
export CELLSWARM_PREVIOUS_BINARY := $(CURDIR)/target/release-e16c1e6/debug/cellswarm
export CELLSWARM_0_5_0_BINARY := $(CURDIR)/target/release-83e167f/debug/cellswarm

WORKER_COUNT := $(shell echo $$((($(CORES_PER_SUITE) * 3 + 3) / 4)))
THREAD_COUNT := $(CORES_PER_SUITE)
# The fault tests mostly wait, and their harness allows at most one cluster per two cores.
faults: THREAD_COUNT := $(shell echo $$(($(CORES_PER_SUITE) * 3 / 2)))
PYTEST := PYTHONPATH=tests pytest --quiet --tb=short -p no:cacheprovider
CARGO_TEST := cargo test --workspace --no-fail-fast
# Every Rust test target that is not named here is a part of `libraries`.
CLUSTER_TESTS := faults http_api commands installation
LIBRARY_TESTS := $(filter-out $(CLUSTER_TESTS) floods,$(shell cargo metadata --no-deps --format-version 1 | \
  jq --raw-output '.packages[].targets[] | select(.kind == ["test"]) | .name'))

compiler-stage: build lint-rust lint-fuzz lint-python lint-javascript libraries previous-releases \
  examples new-projects
# The longest suites start first.
cluster-stage: regressions $(firstword $(CLUSTER_TESTS)) mqtt $(CLUSTER_TESTS) namespaces dashboard \
  python-client typescript-client
overload-stage: floods site

build:
	cargo build --workspace --lib --bins --tests

previous-releases: build
	nice scripts/build-next-version
	nice scripts/build-previous-release e16c1e6
	nice scripts/build-previous-release 83e167f

python-packages:
	python3 -m venv target/python
	target/python/bin/pip install --quiet './clients/python[test]' 'paho-mqtt>=2.1,<3' openapi-spec-validator pytest-xdist

npm-packages:
	npm ci --silent
	npm ci --silent --omit=optional --prefix tests/mqtt/node-red
	npm run --silent --workspace clients/typescript build

# Cargo locks a target directory, so clippy has its own.
lint-rust:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --target-dir target/clippy -- -D warnings

lint-fuzz:
	cargo fmt --manifest-path fuzz/Cargo.toml --check
	cargo clippy --manifest-path fuzz/Cargo.toml -- -D warnings

lint-python: python-packages
	ruff format --check
	ruff check
	mypy --strict --cache-dir target/mypy clients/python/src

lint-javascript: npm-packages
	npx prettier --check clients/typescript/{src,tests} crates/server/dashboard
	npx eslint .
	npx tsc --project crates/javascript

libraries: build
	$(CARGO_TEST) --lib --bins $(addprefix --test ,$(LIBRARY_TESTS))
	$(CARGO_TEST) --doc

examples:
	scripts/test-examples

# `examples` installs the Wasm toolchain.
new-projects: build examples
	CELLSWARM_EXAMPLE_MODULES=$(CURDIR)/examples/target/modules $(CARGO_TEST) --test engine
	scripts/test-new-projects $(CELLSWARM_BINARY)

# The rolling upgrade of `installation` needs two builds with one wire format.
$(CLUSTER_TESTS) floods: build
	env --unset=CELLSWARM_PREVIOUS_BINARY $(CARGO_TEST) --test $@ -- --test-threads=$(THREAD_COUNT)

# These tests create network namespaces, and use paho.
namespaces: build python-packages
	unshare --map-root-user $(CARGO_TEST) --test installation -- --ignored

regressions: build previous-releases python-packages
	scripts/test-regressions --numprocesses=$(WORKER_COUNT) tests/regressions

mqtt: build previous-releases python-packages npm-packages
	$(PYTEST) --numprocesses=$(WORKER_COUNT) --ignore=tests/regressions tests

python-client: build python-packages
	$(PYTEST) clients/python/tests

typescript-client: build npm-packages
	$(CELLSWARM_BINARY) test tests/bundling
	npm test --silent --workspace clients/typescript

dashboard: build npm-packages
	node --test crates/server/dashboard/tests/dashboard.test.js

site: build
	$(if $(filter 0,$(shell id -u)),,sudo) target/debug/cellswarm-site run scenarios/{site,small}.toml --output "$$(mktemp -d)"
