// Which committed versions have reached the air, judged from the log and a lossless tap alone.
#pragma once

#include <deque>

#include "lab/simulate/aired_reports.h"
#include "lab/simulate/tap.h"
#include "lab/simulate/truth.h"

namespace kestrel::lab::simulate {

/// For one channel of one lineage, and of those that inherit all of it. It takes no server's word for what
/// was heard or given up.
class Delivery {
 public:
  /// The lineage begins after version `base`.
  Delivery(Lineage lineage, Version base, ChannelIndex channel)
      : lineage_(lineage), channel_(channel), reports_(lineage), through_(base) {}

  void committed(Version version, std::size_t entry_bytes, const Batch& batch);
  void hear(const wire::Block& block, Time now) { reports_.hear(block, now); }
  void hear(ByteView datagram, Time now) { reports_.hear(datagram, now); }
  void advance(const Tap& tap);

  /// Every report up to this one has aired, or is too far behind the log's head for a replay.
  [[nodiscard]] Version through() const { return through_; }
  /// The first version after that one which commits a batch.
  [[nodiscard]] std::optional<Version> first_awaited_change() const;
  /// What is still to air before a batch of that version may be acknowledged, or nothing. If its report is
  /// lost, that is the page or the row of each value that it set, unless the record has changed again.
  [[nodiscard]] std::optional<std::string> lacking(Version version, const Tap& tap,
                                                   const Chronicle& chronicle) const;

 private:
  struct Awaited {
    std::size_t entry_bytes = 0;
    Batch batch;
  };

  [[nodiscard]] bool has_report(Version version, const Tap& tap) const;

  Lineage lineage_;
  ChannelIndex channel_;
  AiredReports reports_;
  Version through_;
  std::deque<Awaited> awaited_;  ///< The versions after `through_`.
  std::size_t awaited_bytes_ = 0;
  std::deque<Version> awaited_changes_;
  std::map<Version, Batch> lost_;
};

}  // namespace kestrel::lab::simulate
