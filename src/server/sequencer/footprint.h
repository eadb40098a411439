// What a command writes, in a few bytes.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "server/sequencer/submission.h"

namespace kestrel::sequencer {

/// Whether `test` holds for any write of the batch, in order. A source's deletes are writes too, and so is a
/// KESTREL.SESSION, under a key that no record can have.
bool any_write(const Batch& batch, const auto& test) {
  constexpr std::string_view kSessionKey = "\xff";
  const auto test_whole = [&](std::string_view key) {
    return test(CommandView{.key = key, .written = kWholeRecord, .key_hash = quick_hash(key)});
  };
  for (const CommandView command : batch.commands) {
    if (command.kind != Command::Kind::kRead && test(command)) return true;
  }
  for (const SourceClaim& claim : batch.claims) {
    if (claim.kind == SourceClaim::Kind::kDelete && std::ranges::any_of(claim.keys, test_whole)) return true;
  }
  return batch.reopens && test_whole(kSessionKey);
}

void for_each_write(const Batch& batch, const auto& visit) {
  any_write(batch, [&](const CommandView& write) {
    visit(write);
    return false;
  });
}

inline bool has_writes(const Batch& batch) {
  return any_write(batch, [](const CommandView& /*write*/) { return true; });
}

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
  std::uint64_t connection = 0;  ///< From logged_connection. Zero stands for any.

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

/// Origins are random, so those of two servers are far apart.
inline std::uint64_t logged_connection(const Submission& batch) {
  return batch.origin + (batch.stream << 8U);
}

/// Those of one version's batches, in order of connection and without repeats.
std::vector<Footprint> footprints_of(const std::vector<const Submission*>& batches);

}  // namespace kestrel::sequencer
