// What the publishers sent and were told.
#pragma once

#include "lab/bench/check/channel_airs.h"

namespace kestrel::lab::check {

class PublishingRecord {
 public:
  struct Receipt {
    std::uint64_t line = 0;
    std::uint64_t version = 0;
    std::uint64_t position = 0;
    std::uint32_t records = 0;
    recording::Time sent;
    recording::Time acknowledged;
  };

  /// Holds each acknowledgement against P1 and P6.
  PublishingRecord(const std::filesystem::path& publisher_log, const ChannelAirs& air, Findings& findings);

  /// In the order in which they took effect.
  [[nodiscard]] const std::vector<Receipt>& receipts() const { return receipts_; }
  [[nodiscard]] const std::vector<recording::ReadBack>& read_backs() const { return read_backs_; }
  /// Whether every batch that this version could hold has a known outcome.
  [[nodiscard]] bool accounts_for(std::uint64_t version) const {
    return all_known() || version < known_below_;
  }
  [[nodiscard]] bool all_known() const { return unknown_ == 0; }
  /// The latest that a version can have been committed, or Time::max().
  [[nodiscard]] recording::Time committed_by(std::uint64_t version) const;

  /// Rates are over the run, from `start` to `end`.
  void describe(Result& result, recording::Time start, recording::Time end) const;

 private:
  struct Publisher {
    std::optional<Receipt> last;
    bool has_unknown = false;
  };

  void add(const recording::BatchEnded& batch, Findings& findings);
  void judge_order(Findings& findings);
  void judge_airing(Findings& findings);
  /// Between two acknowledgements, or from the last of them to the last outcome.
  [[nodiscard]] Duration longest_gap() const;

  const ChannelAirs& air_;
  std::vector<Receipt> receipts_;
  std::vector<recording::Time> first_acknowledged_from_;  ///< For each receipt, of it and all later ones.
  std::map<std::uint32_t, Publisher> publishers_;
  std::uint64_t known_below_ = UINT64_MAX;
  recording::Time last_outcome_;
  Duration behind_{};
  std::uint64_t never_sent_ = 0;
  std::vector<recording::ReadBack> read_backs_;
  Histogram acknowledgement_;
  Histogram lateness_;
  Histogram time_to_air_;
  std::uint64_t updates_ = 0;
  std::uint64_t refused_ = 0;
  std::uint64_t given_up_ = 0;
  std::uint64_t unknown_ = 0;
  std::map<std::string, std::uint64_t> refusals_;
};

}  // namespace kestrel::lab::check
