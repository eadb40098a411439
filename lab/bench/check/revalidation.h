// Whether a terminal could have had any frame of the bulk streams that clears a suspect item.
#pragma once

#include <functional>

#include "lab/bench/recording/events.h"

namespace kestrel::lab::check {

/// It knows nothing of the erasure code but that each lost row takes a sum to solve.
class Revalidation {
 public:
  /// Whether the terminal had a packet, and the block that vouches for it.
  using Had = std::function<bool(const recording::VouchedPacket&)>;

  void add(const recording::ValuesAired& frame) {
    rows_.insert(rows_.end(), frame.rows.begin(), frame.rows.end());
    frames_.push_back({frame.rows.back().at, rows_.size() - frame.rows.size(), rows_.size()});
  }
  void add(const recording::SumAired& sum) { sums_.push_back(sum.packet); }

  /// Whether a frame ended in this span, of which it had every row or else a later sum in the span for each.
  [[nodiscard]] bool is_possible(recording::Time from, recording::Time to, const Had& had) const {
    auto sum = std::ranges::upper_bound(sums_, to, {}, &recording::VouchedPacket::at);
    std::size_t sums_had = 0;
    for (auto frame = std::ranges::upper_bound(frames_, to, {}, &Frame::ended);
         frame != frames_.begin() && (--frame)->ended >= from;) {
      const auto rows = std::span(rows_).subspan(frame->first_row, frame->end_row - frame->first_row);
      for (; sum != sums_.begin() && std::prev(sum)->at >= rows.front().at; --sum)
        sums_had += had(*std::prev(sum)) ? 1 : 0;
      if (std::ranges::count_if(rows, had) + sums_had >= rows.size()) return true;
    }
    return false;
  }

 private:
  struct Frame {
    recording::Time ended;
    std::size_t first_row = 0;
    std::size_t end_row = 0;
  };

  std::vector<Frame> frames_;
  std::vector<recording::VouchedPacket> rows_;
  std::vector<recording::VouchedPacket> sums_;
};

}  // namespace kestrel::lab::check
