// What a command writes, in a few bytes.
#pragma once

#include <optional>
#include <vector>

#include "base/record/batch.h"

namespace kestrel::sequencer {

/// The same in every build. Keys that share one only seem to conflict.
class KeyHasher {
 public:
  explicit KeyHasher(std::string_view publisher);
  std::uint64_t operator()(std::string_view key) const;

 private:
  std::uint64_t publisher_;
};
/// A write as the log has it, whether or not it changed anything.
struct Footprint {
  std::uint32_t key = 0;
  FieldMask fields = 0;

  static Footprint of(std::string_view publisher, const CommandView& command) {
    return {static_cast<std::uint32_t>(KeyHasher(publisher)(command.key)), command.written};
  }
  /// It stands for any write of the publisher, since no key is empty.
  static Footprint of_any_key(std::string_view publisher) {
    return {static_cast<std::uint32_t>(KeyHasher(publisher)("")), kWholeRecord};
  }

  auto operator<=>(const Footprint&) const = default;
};

/// A publisher that has more writes in one version is logged as having written any key.
inline constexpr std::size_t kMostFootprintsOfPublisher = 512;

/// Those of one version's batches, sorted and without repeats.
std::vector<Footprint> footprints_of(const std::vector<const Batch*>& batches);

}  // namespace kestrel::sequencer
