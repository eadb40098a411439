// Picks out the rows of a stream that hold wanted pages, before anything is spent on checking them.
#pragma once

#include <functional>

#include "format/wire/frames.h"

namespace kestrel::repair {

/// It is given a page's heading alone, for which nothing vouches.
using WantsPage = std::function<bool(const wire::PageFrame&)>;

class RowSkimmer {
 public:
  enum class Verdict : std::uint8_t {
    kUnwanted,
    kWanted,
    kWantedWithNext,  ///< The last frame that it has is wanted, and may go on.
  };

  explicit RowSkimmer(WantsPage wants) : wants_(std::move(wants)) {}

  /// The bytes may be false. A frame whose heading cannot be read from them counts as wanted.
  [[nodiscard]] Verdict judge(std::uint64_t row, ByteView bytes) const;
  /// Call once a row has proved true, so that no false one can make it pass over the next.
  void took(std::uint64_t row, Verdict verdict) {
    if (verdict == Verdict::kWantedWithNext) next_wanted_ = row + 1;
  }

 private:
  WantsPage wants_;
  /// The row in which a wanted frame goes on.
  std::optional<std::uint64_t> next_wanted_;
};

}  // namespace kestrel::repair
