# `make` builds, `make test` checks everything, `make demo` runs a live feed, `make package` builds packages.
JOBS ?= $(shell tools/job-count 1500)
export JOBS
# A test with a cluster keeps about four cores busy.
TEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
PYTHON := /usr/bin/python3

.PHONY: all setup everything test lint tidy unit end-to-end sanitize demo package clean
.NOTPARALLEL:

all: setup
	cmake -S . -B build -G Ninja --log-level=WARNING
	ninja -C build -j$(JOBS) kestrel kestrel-lab

setup:
	@tools/install-packages

everything: all
	ninja -C build -j$(JOBS)

test: lint unit end-to-end sanitize tidy

lint: setup
	tools/lint

tidy: everything
	tools/tidy

unit: everything
	ctest --test-dir build -j$(JOBS) --output-on-failure

# Debian has no ioredis. Without npm, the tests of that client are skipped.
end-to-end: package
	-! command -v npm || test -d tests/ioredis/node_modules || npm install --prefix tests/ioredis --no-package-lock --no-audit
	$(PYTHON) -m pytest tests -q -rs -n $(TEST_JOBS) --dist loadfile --durations 5

# The unit tests again, and the fuzzers, under AddressSanitizer and UndefinedBehaviorSanitizer.
sanitize: setup
	CC=clang-16 CXX=clang++-16 cmake -S . -B build/sanitize -G Ninja --log-level=WARNING -DKESTREL_SANITIZE=ON
	ninja -C build/sanitize -j$(JOBS) tests fuzzers
	ctest --test-dir build/sanitize -j$(JOBS) --output-on-failure

demo: all
	@$(PYTHON) tools/demo.py

package: everything
	packaging/build-packages

clean:
	rm -rf build
