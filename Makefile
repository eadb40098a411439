# `make` builds, `make test` checks everything, `make demo` runs a live feed, `make package` builds packages.
SHELL := /bin/bash
JOBS ?= $(shell tools/job-count 1500)
export JOBS
PYTHON := /usr/bin/python3
# These narrow the stages, and tools/check sets them. Empty ones mean everything.
FOLDERS ?=
PARTS ?=
FILES ?=
SEED_COUNT ?= 200
# With any value, a runner ends at its first failure.
STOP_EARLY ?=
LAST_RELEASE := b725ed99
PLANT ?= --since $(LAST_RELEASE) --most 200
# $(call pytest,WORKERS,MARKS,OPTIONS,WRAPPER). It gives 5 if the chosen files have no test with those marks.
pytest = KESTREL_FAILURES=$(CURDIR)/build/stages/$@ $(4) $(PYTHON) -m pytest -q -rfEs -p no:cacheprovider -n $(1) \
  --dist loadgroup --durations 10 $(if $(STOP_EARLY),-x) -m '$(2)' $(3) $(if $(FILES),$(FILES) || (($$? == 5)),tests)
# $(call per_four,N) is N for every four cores, rounded up. An end-to-end test keeps about half a core busy.
per_four = $(shell echo $$(( ($(JOBS) * $(1) + 3) / 4 )))
# What one program with many threads may take, if other stages run beside it.
SHARE = $(if $(KESTREL_SLOTS),$(call per_four,1),$(JOBS))
ORDINARY := not real_time and not packaged and not computing
# These test the lab, the tools and other programs than `kestrel`, so the sanitizers would add only time.
# They cannot run at all in `no_descriptors`, and `body_memory` would measure their memory.
# `open_read_faults` needs large markets, and its terminals are not sanitized anyway.
UNSANITIZED := audit bench body_memory demo machines_trial no_descriptors open_read_faults python_package traders_page
sanitized_pytest = KESTREL_PROGRAM=$(CURDIR)/build/sanitize/kestrel \
  $(call pytest,$(1),$(2),$(UNSANITIZED:%=--ignore tests/end_to_end/test_%.py))

# These keep the most threads busy, so `make races` runs them.
THREADED := everything_at_once publisher_access server_restarts takeover terminal_http two_lines
ADDRESS := address,undefined
# Undefined behaviour traps, and this prints the stack.
export ASAN_OPTIONS ?= handle_sigill=1
FUZZER := $(ADDRESS),fuzzer-no-link
CONFIGURE := cmake -S . -G Ninja --log-level=WARNING
NINJA := ninja -j$(JOBS) -k 0
CTEST := ctest -j$(JOBS) --output-on-failure $(if $(STOP_EARLY),--stop-on-failure) \
  $(if $(PARTS),-R '^($(subst $() ,|,$(PARTS)))(_[0-9]+)?$$',--no-tests=error)
# Joined sources take half the time, since their headers are parsed once. A first build joins them. The tests' build
# does not, so that a missing include shows and an edit compiles one file. Other targets keep what build/ has.
JOINED := -DCMAKE_UNITY_BUILD=ON -DCMAKE_UNITY_BUILD_BATCH_SIZE=16
JOINED_IF_FRESH := $(if $(wildcard build/build.ninja),,$(JOINED))
BY_FILE := -DCMAKE_UNITY_BUILD=OFF -UCMAKE_UNITY_BUILD_BATCH_SIZE
SHIPPED := kestrel kestrel-receiver kestrel_library kestrel_c_library kestrel_java kestrel_python
# $(call sanitized,FOLDER,SANITIZERS,TARGETS)
sanitized = CC=clang-16 CXX=clang++-16 $(CONFIGURE) -B $(1) -DKESTREL_SANITIZE=$(2) $(JOINED) \
  && $(NINJA) -C $(1) $(3)

.PHONY: all setup programs everything test test-early lint tidy unit seeds ioredis tool-tests packages arm64 arm64-setup \
        end-to-end real-time real-time-unit package-tests \
        sanitize sanitized-program sanitized-build sanitized-unit sanitized-end-to-end sanitized-real-time \
        sanitized-real-time-unit fuzz-build fuzz races planted-changed planted-bugs upgrades release-samples demo package clean

all:
	@tools/install-packages build
	$(CONFIGURE) -B build $(JOINED_IF_FRESH)
	ninja -C build -j$(JOBS) kestrel kestrel-lab

setup:
	@tools/install-packages build release test arm64
	@# The checks ask git for the tree's files, and an archive has no repository.
	@test -e .git || (git init --quiet && git add --all)

programs: setup
	$(CONFIGURE) -B build $(BY_FILE)
	$(NINJA) -C build programs

everything: programs
	$(NINJA) -C build $(PARTS:=_test)

test:
	@tools/stages

# The same, but the end-to-end files that have changed since the release run first, and a failure ends the run.
test-early: CHANGED = $(shell git diff --name-only --diff-filter=d $(LAST_RELEASE) -- 'tests/end_to_end/test_*.py')
test-early:
	@$(if $(CHANGED),FILES='$(CHANGED)' tools/stages --stop-early lint end-to-end real-time)
	@tools/stages --stop-early

lint: setup
	cmake/slot tools/lint

tidy: setup
	tools/tidy $(FOLDERS)

unit: everything
	$(CTEST) --test-dir build -LE real_time

# About four minutes on two cores.
seeds: programs
	cmake/slot -n $(SHARE) build/kestrel-lab simulate --count $(SEED_COUNT) --jobs $(SHARE)

# Debian has no ioredis. Without npm, the tests of that client are skipped.
ioredis: setup
	-! command -v npm || test -d tests/end_to_end/ioredis/node_modules || npm install --prefix tests/end_to_end/ioredis --no-package-lock --no-audit

tool-tests: programs
	$(call pytest,$(SHARE),computing,,cmake/slot -n $(SHARE))

end-to-end: programs ioredis
	$(call pytest,$(call per_four,3),$(ORDINARY))

real-time: programs
	$(call pytest,$(call per_four,2),real_time)

real-time-unit: everything
	$(CTEST) --test-dir build -L real_time -j$(call per_four,2)

# From joined sources, as in a fresh clone, so that this way of building is tested too.
packages: setup
	$(CONFIGURE) -B build/joined $(JOINED)
	$(NINJA) -C build/joined $(SHIPPED) kestrel-lab
	cmake/slot packaging/build-packages build/joined

arm64-setup:
	@tools/install-packages build release arm64
	tools/fetch-sysroot arm64 build/arm64/sysroot

# The terminal's packages for arm64, in build/arm64/packages.
arm64: arm64-setup
	$(CONFIGURE) -B build/arm64 --toolchain cmake/arm64.cmake -DKESTREL_TERMINAL_ONLY=ON -DKESTREL_RECEIVER=ON $(JOINED)
	$(NINJA) -C build/arm64 kestrel-receiver kestrel_library kestrel_c_library read_recording
	cmake/slot packaging/build-packages build/arm64

# One at a time, since each compiles on every core.
package-tests: programs packages arm64
	CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) $(call pytest,0,packaged)

sanitize:
	@tools/stages sanitized-unit sanitized-end-to-end sanitized-real-time sanitized-real-time-unit

sanitized-program: setup
	$(call sanitized,build/sanitize,$(ADDRESS),kestrel)

sanitized-build: sanitized-program
	$(NINJA) -C build/sanitize tests

sanitized-unit: sanitized-build
	$(CTEST) --test-dir build/sanitize -LE real_time

sanitized-end-to-end: programs sanitized-program ioredis
	$(call sanitized_pytest,$(call per_four,3),$(ORDINARY))

sanitized-real-time: programs sanitized-program
	$(call sanitized_pytest,$(call per_four,1),real_time)

sanitized-real-time-unit: sanitized-build
	$(CTEST) --test-dir build/sanitize -L real_time -j$(call per_four,2)

# A build of its own, since the fuzzers' counters would halve the speed of every other test.
fuzz-build: setup
	$(call sanitized,build/fuzz,$(FUZZER),fuzzers)

fuzz: fuzz-build
	$(CTEST) --test-dir build/fuzz -R _fuzzer

# ThreadSanitizer. The long unit tests are left out, since they start no thread.
races: export TSAN_OPTIONS = suppressions=$(CURDIR)/tests/races/libraries.supp
races: everything
	$(call sanitized,build/races,thread,kestrel tests)
	$(CTEST) --test-dir build/races -LE long
	KESTREL_PROGRAM=$(CURDIR)/build/races/kestrel $(PYTHON) -m pytest -q -n $(call per_four,1) --dist loadgroup $(THREADED:%=tests/end_to_end/test_%.py)

planted-changed: programs
	env -C tests $(PYTHON) -m planted_bugs --jobs $(JOBS) $(PLANT)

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
	$(PYTHON) -m pytest -q tests/end_to_end/test_releases.py

demo: all
	@$(PYTHON) tools/demo.py

package:
	@tools/install-packages build release
	$(CONFIGURE) -B build $(JOINED_IF_FRESH)
	$(NINJA) -C build $(SHIPPED)
	packaging/build-packages build

clean:
	rm -rf build
