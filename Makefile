# `make` builds, `make test` checks everything, `make demo` runs a live feed, `make package` builds packages.
SHELL := /bin/bash
JOBS ?= $(shell tools/job-count 1500)
export JOBS
# A test with a cluster keeps about four cores busy.
TEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
PYTHON := /usr/bin/python3
PYTEST := $(PYTHON) -m pytest -q -rs -n $(TEST_JOBS) --dist loadfile --durations 5
# These test the lab, the packages and other programs than `kestrel`, so the sanitizers would add only time.
# They cannot run at all in `no_descriptors`, and `body_memory` would measure their memory.
UNSANITIZED := audit bench body_memory demo layering library_use machines_trial no_descriptors packages python_package supervisor_model traders_page
# Under the sanitizers, this one's terminal keeps up only with cores to spare, so it runs when all else has ended.
ALONE := tests/end_to_end/test_everything_at_once.py

# These keep the most threads busy, so `make races` runs them.
THREADED := everything_at_once publisher_access server_restarts takeover terminal_http two_lines
ADDRESS := address,undefined
FUZZER := $(ADDRESS),fuzzer-no-link
# Tests that keep real time come first when stages overlap. Compilers give way to them, and clang-tidy to all.
NINJA := nice -n 10 ninja -j$(JOBS)
CTEST := ctest -j$(JOBS) --output-on-failure --no-tests=error
# Stages overlap only where there are the cores and the memory for several at once.
STAGES_AT_ONCE ?= $(shell (( $$(tools/job-count 3000) >= 16 )) && echo 12 || echo 1)
# $(call sanitized,FOLDER,SANITIZERS,TARGETS)
sanitized = CC=clang-16 CXX=clang++-16 cmake -S . -B $(1) -G Ninja --log-level=WARNING -DKESTREL_SANITIZE=$(2) && $(NINJA) -C $(1) $(3)

.PHONY: all setup everything test lint tidy unit seeds ioredis end-to-end sanitize sanitized-build sanitized-unit \
        sanitized-end-to-end sanitized-alone fuzz races planted-bugs upgrades release-samples demo package clean

all: setup
	cmake -S . -B build -G Ninja --log-level=WARNING
	ninja -C build -j$(JOBS) kestrel kestrel-lab

setup:
	@tools/install-packages

everything: setup
	cmake -S . -B build -G Ninja --log-level=WARNING
	$(NINJA) -C build

test:
	$(MAKE) -j$(STAGES_AT_ONCE) --output-sync=target lint unit seeds end-to-end sanitized-unit sanitized-end-to-end fuzz tidy
	$(MAKE) sanitized-alone

lint: setup
	tools/lint

tidy: everything
	nice -n 19 tools/tidy

unit: everything
	$(CTEST) --test-dir build

# About four minutes on two cores.
seeds: everything
	nice -n 10 build/kestrel-lab simulate --count 200 --jobs $(JOBS)

# Debian has no ioredis. Without npm, the tests of that client are skipped.
ioredis: setup
	-! command -v npm || test -d tests/end_to_end/ioredis/node_modules || npm install --prefix tests/end_to_end/ioredis --no-package-lock --no-audit

end-to-end: package ioredis
	$(PYTEST) tests

sanitize: sanitized-unit sanitized-end-to-end
	$(MAKE) sanitized-alone

sanitized-build: setup
	$(call sanitized,build/sanitize,$(ADDRESS),kestrel tests)

sanitized-unit: sanitized-build
	$(CTEST) --test-dir build/sanitize

sanitized-end-to-end: everything sanitized-build ioredis
	KESTREL_PROGRAM=$(CURDIR)/build/sanitize/kestrel $(PYTEST) tests --ignore $(ALONE) $(UNSANITIZED:%=--ignore tests/end_to_end/test_%.py)

sanitized-alone: everything sanitized-build
	KESTREL_PROGRAM=$(CURDIR)/build/sanitize/kestrel $(PYTEST) $(ALONE)

# A build of its own, since the fuzzers' counters would halve the speed of every other test.
fuzz: setup
	$(call sanitized,build/fuzz,$(FUZZER),fuzzers)
	$(CTEST) --test-dir build/fuzz -R _fuzzer

# ThreadSanitizer. The long unit tests are left out, since they start no thread.
races: export TSAN_OPTIONS = suppressions=$(CURDIR)/tests/races/libraries.supp
races: everything
	$(call sanitized,build/races,thread,kestrel tests)
	$(CTEST) --test-dir build/races -LE long
	KESTREL_PROGRAM=$(CURDIR)/build/races/kestrel $(PYTEST) $(THREADED:%=tests/end_to_end/test_%.py)

# `make planted-bugs ONLY=P5` plants those whose promise or name matches. Building first fills ccache for its copies.
planted-bugs: everything
	env -C tests $(PYTHON) -m planted_bugs --jobs $(JOBS) '$(ONLY)'

# `make upgrades ONLY=0.2.0` tries one release.
upgrades: everything
	$(PYTHON) tests/end_to_end/try_upgrade.py $(ONLY)

# Saves this version's files in tests/releases, and checks that they open.
release-samples: everything
	$(PYTHON) tests/end_to_end/save_release.py
	build/inspect_test --gtest_filter='ReleasedAir.*'
	$(PYTEST) tests/end_to_end/test_releases.py

demo: all
	@$(PYTHON) tools/demo.py

package: everything
	nice -n 5 packaging/build-packages

clean:
	rm -rf build
