#include "server/resp/scanner.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/text.h"
#include "server/resp/glob.h"
#include "server/store/key_walk.h"

namespace kestrel::resp {
namespace {

/// With the id and the channel above them, cursors stay below 2^53 up to 13 million records in a channel:
/// some clients hold them as doubles.
constexpr unsigned kStampBits = 25;
constexpr std::uint64_t kStamps = std::uint64_t{1} << kStampBits;
constexpr std::size_t kRememberedCursors = 16'384;

/// It comes round after 33 million versions. Each lineage counts from a place of its own, since a restore
/// gives the same versions to other records.
std::uint64_t stamp_of(Version version, Lineage lineage) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return (version + (lineage * kGoldenRatio >> (64 - kStampBits))) % kStamps;
}

}  // namespace

ScanRequest parse_scan(Words words) {
  ScanRequest request{.cursor = parse_count(words[1], "the cursor")};
  for (Words rest = words.subspan(2); !rest.empty(); rest = rest.subspan(2)) {
    if (rest.size() < 2) throw InputError("syntax error: SCAN cursor [MATCH pattern] [COUNT count]");
    if (is_named(rest[0], "match")) {
      request.pattern = rest[1];
    } else if (is_named(rest[0], "count")) {
      request.count = std::min(parse_count(rest[1], "COUNT"), kMaxScanCount);
    } else if (is_named(rest[0], "type")) {
      request.wants_hashes = is_named(rest[1], "hash");
    } else {
      throw InputError("SCAN has no option " + in_quotes(rest[0]));
    }
  }
  if (request.count == 0) throw InputError("COUNT must be at least 1");
  if (request.pattern.size() > kMaxPatternBytes) {
    throw InputError(fmt::format("a pattern may take at most {} bytes", kMaxPatternBytes));
  }
  return request;
}

ScanResult Scanner::scan(const store::ChannelStores& store, const ScanRequest& request, Lineage lineage) {
  const std::string_view prefix = glob_prefix(request.pattern);
  KeyRange range = range_of_prefix(prefix);
  range.lower = std::max(resume_key(store, request.cursor, lineage), range.lower);
  const Glob glob(request.pattern);
  ScanResult result;
  if (!request.wants_hashes) return result;
  std::size_t left = request.count;
  store::walk_keys(store, range, [&](std::string_view key, ChannelIndex channel, RecordId id) {
    if (left-- == 0) {
      const std::uint64_t place = std::uint64_t{id} * kMaxChannels + channel;
      result.cursor = (place + 1) * kStamps + stamp_of(store.version(), lineage);
      remember(result.cursor, key);
      return false;
    }
    if (glob.matches(key)) result.keys.emplace_back(key);
    return true;
  });
  return result;
}

std::string Scanner::resume_key(const store::ChannelStores& store, std::uint64_t cursor, Lineage lineage) {
  if (cursor == 0) return {};
  const std::uint64_t place = cursor / kStamps - 1;
  const Version age = (stamp_of(store.version(), lineage) - cursor) % kStamps;
  const auto channel = static_cast<ChannelIndex>(place % kMaxChannels);
  if (store.channels().has(channel) && place / kMaxChannels <= UINT32_MAX && age <= store.version()) {
    const auto id = static_cast<RecordId>(place / kMaxChannels);
    if (store[channel].held_since(id, store.version() - age))
      return std::string(store[channel].peek(page_of(id))->key(slot_of(id)));
  }
  const std::scoped_lock lock(mutex_);
  const auto known = keys_by_cursor_.find(cursor);
  return known == keys_by_cursor_.end() ? "" : known->second;
}

void Scanner::remember(std::uint64_t cursor, std::string_view key) {
  const std::scoped_lock lock(mutex_);
  if (keys_by_cursor_.insert_or_assign(cursor, key).second) oldest_first_.push_back(cursor);
  if (oldest_first_.size() > kRememberedCursors) {
    keys_by_cursor_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
}

}  // namespace kestrel::resp
