// One terminal's plan and log, in memory.
#pragma once

#include "lab/bench/check/deafness.h"
#include "lab/bench/recording/event_log.h"
#include "lab/workload/link_profile.h"

namespace kestrel::lab::check {

/// From `from` until just before `to`.
struct Spell {
  recording::Time from;
  recording::Time to = recording::Time::max();
};

struct Gap {
  Spell open;
  recording::Time told;
  bool repaired = false;
  recording::Time
      open_until;  ///< For certain. A gap that was never seen to close may have closed unrecorded.
  std::vector<Spell> prices_whole;  ///< When only other groups lacked a version.
};

/// A read that was repeated because a gap opened. It is open until its answer.
struct Probe {
  recording::ProbeKind kind{};
  Spell open;
  bool awaited = false;
};

/// From one start of the process to the next. Everything is in the order recorded.
struct Life {
  struct Step {
    recording::Readable readable;
    bool after_gap = false;     ///< Since the step before.
    bool prices_only = false;   ///< A gap was open for the other groups.
    bool lacks_prices = false;  ///< And for the first.
  };
  Spell on;
  bool awaits_versions = true;
  std::vector<Step> steps;
  std::vector<Gap> gaps;
  std::vector<Spell> silences;
  std::vector<recording::Answered> answers;
  std::vector<Probe> probes;
  recording::Usage usage;

  [[nodiscard]] std::vector<Step>::const_iterator first_step_at(std::uint64_t version) const;
  [[nodiscard]] std::vector<Step>::const_iterator first_step_after(recording::Time time) const;
};

struct PlannedPortfolio {
  recording::Portfolio shape;  ///< Without its keys.
  std::vector<workload::Digest> keys;
  ChannelSet channels;  ///< Of those keys.
};

PlannedPortfolio planned(recording::Portfolio portfolio, const KeyRouter& router = {});

struct TerminalRecord {
  /// `end` is when the run ended.
  TerminalRecord(const recording::RunFolder& run, std::size_t terminal, recording::Time end,
                 const workload::LinkProfile& link = {});

  /// Its lives, with the gaps and silences of that channel alone.
  [[nodiscard]] std::vector<Life> lives_on(ChannelIndex channel) const;

  [[nodiscard]] bool stands(const recording::Ask& ask) const {
    return portfolios.at(ask.portfolio).shape.standing;
  }

  std::size_t number = 0;
  ChannelSet heard;
  Duration power_on{};
  std::vector<PlannedPortfolio> portfolios;  ///< By id.
  std::vector<recording::Ask> asks;          ///< By id.
  /// A gap lasts while any channel has one. The silences are the first channel's.
  std::vector<Life> lives;
  std::vector<workload::Digest> dropped;
  Deafness deafness;
  std::vector<recording::PinAborted> pin_aborts;
  std::vector<recording::ReadRefused> refusals;

 private:
  TerminalRecord() = default;

  std::filesystem::path log_;
  recording::Time end_;
};

}  // namespace kestrel::lab::check
