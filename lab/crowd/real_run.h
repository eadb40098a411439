// A kept run of the bench, in the crowd's terms and on its recorded air's clock.
#pragma once

#include "lab/bench/check/terminal_promises.h"
#include "lab/crowd/listener.h"

namespace kestrel::lab::crowd {

struct RealTerminal {
  std::size_t number = 0;
  Duration in_step{};  ///< By when it had started and found the reports.
  Account account;
  std::vector<recording::Portfolio> asked_for;  ///< One for each of the account's reads.
  std::optional<recording::Portfolio> standing;
  LostPackets lost;
  std::uint64_t kernel_drops = 0;  ///< The model cannot know which packets these were.
};

class RealRun {
 public:
  /// `air` must outlive it. Throws InputError unless it was recorded in this run.
  RealRun(const recording::RunFolder& run, const workload::LinkProfile& link, const AirMap& air,
          Duration warm_up);
  RealRun(const RealRun&) = delete;
  RealRun& operator=(const RealRun&) = delete;

  /// The workload's time zero.
  [[nodiscard]] Duration zero() const { return on_air(evidence_.run.from); }
  /// From when the first terminals were tuned in, until the run or the recording ended.
  [[nodiscard]] Stretch watched() const;
  /// Nothing if it was never tuned in. A terminal that was restarted is followed until then.
  [[nodiscard]] std::optional<RealTerminal> terminal(std::size_t number) const;

 private:
  [[nodiscard]] Duration on_air(recording::Time time) const {
    return time == recording::Time::max() ? kNever : time - origin_;
  }
  [[nodiscard]] LostPackets find_packets(const std::vector<workload::Digest>& digests) const;
  void add_first_reads(const check::Life& life, RealTerminal& terminal) const;
  void add_gaps(const check::TerminalRecord& record, RealTerminal& terminal) const;

  recording::RunFolder run_;
  const AirMap& air_;
  Duration warm_up_;
  check::Findings findings_{recording::Time()};
  check::ChannelAirs tapped_;
  check::PublishingRecord publishing_;
  check::Evidence evidence_;
  recording::Time origin_;  ///< Of the recording's first packet.
  std::multimap<workload::Digest, std::uint32_t> places_;
};

}  // namespace kestrel::lab::crowd
