# `make` builds, `make test` checks everything, `make demo` runs a live feed, `make package` builds packages.
JOBS ?= $(shell tools/job-count 1500)
export JOBS
# A test with a cluster keeps about four cores busy.
TEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
PYTHON := /usr/bin/python3
PYTEST := $(PYTHON) -m pytest -q -rs -n $(TEST_JOBS) --dist loadfile --durations 5
# These test the lab, the packages and other programs than `kestrel`, so the sanitizers would add only time.
UNSANITIZED := audit bench demo layering library_use machines_trial packages python_package supervisor_model traders_page

.PHONY: all setup everything test lint tidy unit seeds ioredis end-to-end sanitize planted-bugs demo package clean
.NOTPARALLEL:

all: setup
	cmake -S . -B build -G Ninja --log-level=WARNING
	ninja -C build -j$(JOBS) kestrel kestrel-lab

setup:
	@tools/install-packages

everything: all
	ninja -C build -j$(JOBS)

test: lint unit seeds end-to-end sanitize tidy

lint: setup
	tools/lint

tidy: everything
	tools/tidy

unit: everything
	ctest --test-dir build -j$(JOBS) --output-on-failure

# About four minutes on two cores.
seeds: all
	build/kestrel-lab simulate --count 200 --jobs $(JOBS)

# Debian has no ioredis. Without npm, the tests of that client are skipped.
ioredis:
	-! command -v npm || test -d tests/end_to_end/ioredis/node_modules || npm install --prefix tests/end_to_end/ioredis --no-package-lock --no-audit

end-to-end: package ioredis
	$(PYTEST) tests

# The unit tests, the fuzzers and the end-to-end tests, under AddressSanitizer and UndefinedBehaviorSanitizer.
sanitize: everything ioredis
	CC=clang-16 CXX=clang++-16 cmake -S . -B build/sanitize -G Ninja --log-level=WARNING -DKESTREL_SANITIZE=ON
	ninja -C build/sanitize -j$(JOBS) tests fuzzers kestrel
	ctest --test-dir build/sanitize -j$(JOBS) --output-on-failure
	KESTREL_PROGRAM=$(CURDIR)/build/sanitize/kestrel $(PYTEST) tests $(UNSANITIZED:%=--ignore tests/end_to_end/test_%.py)

# `make planted-bugs ONLY=P5` plants those whose promise or name matches.
planted-bugs: setup
	env -C tests $(PYTHON) -m planted_bugs --jobs $(JOBS) '$(ONLY)'

demo: all
	@$(PYTHON) tools/demo.py

package: everything
	packaging/build-packages

clean:
	rm -rf build
