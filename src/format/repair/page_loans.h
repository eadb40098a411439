// Writes a stream's rows again from the pages that a terminal keeps anyway, so that the code needs no copy of
// them.
#pragma once

#include <deque>
#include <functional>

#include "format/wire/frames.h"

namespace kestrel::repair {

/// What the cache now holds from a slot on, in one group. Its bytes are good until the next call.
using RecallPage = std::function<std::optional<wire::PageFrame>(GroupIndex, RecordId first)>;

/// Where each page lay in its stream. The cache promises nothing, so the caller must check what this writes.
class PageLoans {
 public:
  /// `offset` counts the bytes of frames, and is not below the last one that was forgotten.
  void add(std::uint64_t offset, wire::PagePlace page);
  void forget_before(std::uint64_t offset);
  /// Writes the row whose frames start at `offset`, as far as the cache allows.
  void write_row(std::uint64_t offset, const RecallPage& recall, std::span<std::uint8_t> row);

  [[nodiscard]] std::size_t memory_bytes() const { return loans_.size() * sizeof(Loan); }

 private:
  static constexpr unsigned kOffsetBits = 30;
  static constexpr std::uint64_t kOffsets = std::uint64_t{1} << kOffsetBits;
  struct Loan {
    std::uint64_t offset : kOffsetBits;  ///< Its low bits.
    std::uint64_t group : 6;
    std::uint64_t first : 28;
  };
  static_assert(sizeof(Loan) == 8 && 2 * wire::kMostStreamWindowBytes < kOffsets);

  [[nodiscard]] std::uint64_t offset_of(const Loan& loan) const {
    return base_ + (loan.offset - base_) % kOffsets;
  }
  [[nodiscard]] std::deque<Loan>::iterator first_after(std::uint64_t offset);

  std::uint64_t base_ = 0;
  std::deque<Loan> loans_;  ///< By offset.
  Bytes heading_;
};

}  // namespace kestrel::repair
