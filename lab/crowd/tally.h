// Sums up many terminals' accounts.
#pragma once

#include <mutex>
#include <nlohmann/json_fwd.hpp>

#include "lab/crowd/account.h"

namespace kestrel::lab::crowd {

using Figures = nlohmann::ordered_json;

/// A wait that outlasts the recording is null.
Figures percentiles(std::vector<Duration> waits);

class Tally {
 public:
  /// Every account lies within `whole`.
  explicit Tally(Stretch whole);

  /// Any thread may call it.
  void add(const Account& account);

  [[nodiscard]] Figures summary(Duration cycle) const;
  /// For plots: the share that cannot answer over time, and each kind of wait's tail.
  [[nodiscard]] Figures curves() const;

 private:
  /// How many terminals are in some state, at each millisecond.
  class Census {
   public:
    explicit Census(Stretch whole);
    void add(Stretch stretch);
    [[nodiscard]] std::vector<std::int64_t> counts() const;

   private:
    [[nodiscard]] std::size_t slot(Duration at) const;

    Stretch whole_;
    std::vector<std::int64_t> steps_;
  };

  [[nodiscard]] std::vector<double> shares(const Census& census) const;
  [[nodiscard]] Figures describe(const Census& census) const;

  std::mutex mutex_;
  Stretch whole_;
  Census present_;
  Census in_a_gap_;
  Census unable_;
  std::uint64_t terminals_ = 0;
  std::uint64_t gaps_ = 0;
  std::uint64_t long_gaps_ = 0;
  std::uint64_t abandoned_ = 0;
  std::uint64_t unnoticed_ = 0;
  std::array<std::vector<Duration>, kReadKindNames.size()> waits_;
};

}  // namespace kestrel::lab::crowd
