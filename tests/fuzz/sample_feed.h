// A tiny feed with two pages, from which the fuzzers take their seeds.
#pragma once

#include "terminal/core/test_rig.h"

namespace kestrel::fuzz {

using terminal_testing::Rig;

const store::Store& sample_store();
/// Edits, a listing and a delisting. At step 3 a page splits off, and at step 6 pages merge.
std::vector<Command> sample_commands(std::size_t step);

struct SampleAir {
  core::CoreSettings settings;
  Instant start;
  FeedTime wall;
  wire::SigningKey key;
  std::vector<std::pair<Instant, Bytes>> datagrams;  ///< Pages, changes, and pages again.
  Bytes saved_cache;                                 ///< That terminal's, in pieces.
};

const SampleAir& sample_air();

/// A cold terminal for that air, with reads of each kind open.
class Listener {
 public:
  explicit Listener(const core::Remembered& remembered = {});

  void open_reads();
  /// Runs the timers and asks every read.
  void advance(Instant now);
  /// Opens the reads, and plays the true air until the terminal has that version.
  void hear_sample_air(Version through = UINT64_MAX);

  core::TerminalCore core;

 private:
  std::vector<core::ReadId> reads_;
};

}  // namespace kestrel::fuzz
