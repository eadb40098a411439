// Says which records of a report are wanted.
#pragma once

#include <algorithm>
#include <bit>
#include <functional>
#include <span>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::report_codec {

/// Rules out most record ids at a glance, by their low bits.
class IdFilter {
 public:
  /// With `count` ids in it, it passes at most about one other in 128, until it reaches its greatest size.
  explicit IdFilter(std::size_t count = 0)
      : words_(std::bit_ceil(std::clamp(count * kWordsPerId, kFewestWords, kMostWords))) {}

  /// One that passes every id.
  static IdFilter of_all() {
    IdFilter filter;
    std::ranges::fill(filter.words_, UINT64_MAX);
    std::swap(filter.lowest_, filter.highest_);
    return filter;
  }

  void add(RecordId id) {
    words_[id / 64 & (words_.size() - 1)] |= std::uint64_t{1} << id % 64;
    lowest_ = std::min(lowest_, id);
    highest_ = std::max(highest_, id);
  }
  /// Adds every id from `first` to `last`.
  void add(RecordId first, RecordId last) {
    for (RecordId id = first; id <= last; ++id) add(id);
  }
  [[nodiscard]] bool may_have(RecordId id) const { return has_bit(words_, id); }
  /// Whether it may have any from `first` to `last`.
  [[nodiscard]] bool may_have(RecordId first, RecordId last) const {
    return first <= highest_ && last >= lowest_;
  }
  [[nodiscard]] RecordId highest() const { return highest_; }

  /// For a loop that keeps the words' place and number in registers.
  [[nodiscard]] std::span<const std::uint64_t> words() const { return words_; }
  static bool has_bit(std::span<const std::uint64_t> words, std::uint64_t id) {
    return (words[id / 64 & (words.size() - 1)] >> id % 64 & 1U) != 0;
  }

  /// With more ids than this, a larger one would do better.
  [[nodiscard]] std::size_t capacity() const {
    return words_.size() == kMostWords ? SIZE_MAX : words_.size() / kWordsPerId;
  }
  [[nodiscard]] std::size_t memory_bytes() const { return words_.size() * sizeof(std::uint64_t); }

 private:
  static constexpr std::size_t kWordsPerId = 2;
  static constexpr std::size_t kFewestWords = 64;
  /// A bit for each of four million ids.
  static constexpr std::size_t kMostWords = 65'536;

  std::vector<std::uint64_t> words_;
  RecordId lowest_ = UINT32_MAX;
  RecordId highest_ = 0;
};

/// By default it picks every record.
struct RecordFilter {
  const IdFilter* ids = nullptr;
  /// If there is one, it is asked about the ids that pass, once each and in order.
  std::function<bool(RecordId)> wants;
};

/// Whether the edits of any of these records, which ascend, must stay in a report that is being cut.
using ChunkTest = std::function<bool(std::span<const RecordId>)>;

}  // namespace kestrel::report_codec
