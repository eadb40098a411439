#include "server/resp/scanner.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "base/record/text.h"
#include "server/resp/glob.h"

namespace kestrel::resp {
namespace {

constexpr std::uint64_t kTicks = store::VersionTicks::kCount;
/// Cursors from here to twice this mean nothing to another server. Some clients hold them as doubles.
constexpr std::uint64_t kFirstPrivateCursor = std::uint64_t{1} << 52U;
constexpr std::size_t kRememberedCursors = 16'384;

std::uint64_t private_cursor() {
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>(kFirstPrivateCursor,
                                                      2 * kFirstPrivateCursor - 1)(source);
}

/// The key of the record that has been at the cursor's place since its tick began, if that is known.
std::optional<std::string> key_named_by(std::uint64_t cursor, const store::ChannelStores& store,
                                        const store::VersionTicks& ticks) {
  if (cursor < kTicks || cursor >= kFirstPrivateCursor) return std::nullopt;
  const std::uint64_t place = cursor / kTicks - 1;
  const auto channel = static_cast<ChannelIndex>(place % kMaxChannels);
  const auto id = static_cast<RecordId>(place / kMaxChannels);
  const std::optional<Version> since = ticks.first_version_of(static_cast<std::uint32_t>(cursor % kTicks));
  if (!since || !store.channels().has(channel) || !store[channel].held_since(id, *since)) return std::nullopt;
  return std::string(store[channel].peek(page_of(id))->key(slot_of(id)));
}

/// The keys of the page that are within `range`, in order, with their slots.
auto keys_within(const store::Page& page, const KeyRange& range) {
  const Column& column = *page.columns[kKeyField];
  std::vector<std::pair<std::string_view, std::size_t>> keys;
  keys.reserve(column.size());
  for (std::size_t slot = 0; slot < column.size(); ++slot) {
    if (column.present[slot] != 0 && range.contains(column.text(slot)))
      keys.emplace_back(column.text(slot), slot);
  }
  if (!std::ranges::is_sorted(keys)) std::ranges::sort(keys);
  return keys;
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

ScanResult Scanner::scan(const store::ChannelStores& store, const ScanRequest& request,
                         const store::VersionTicks& ticks) {
  const std::string_view prefix = glob_prefix(request.pattern);
  std::optional<std::string> from = std::max(resume_key(store, request.cursor, ticks), std::string(prefix));
  const Glob glob(request.pattern);
  ScanResult result;
  for (std::size_t left = request.count; from && request.wants_hashes;) {
    const auto [channel, number, step] = store.stretch_from(*from);
    for (const auto& [key, slot] : keys_within(*store[channel].peek(number), step)) {
      if (!key.starts_with(prefix)) return result;
      if (left-- == 0) {
        const std::uint64_t place = std::uint64_t{record_id(number, slot)} * kMaxChannels + channel;
        result.cursor = (place + 1) * kTicks + ticks.latest();
        if (!key_named_by(result.cursor, store, ticks)) result.cursor = private_cursor();
        remember(result.cursor, key);
        return result;
      }
      if (glob.matches(key)) result.keys.emplace_back(key);
    }
    from = step.upper;
  }
  return result;
}

std::string Scanner::resume_key(const store::ChannelStores& store, std::uint64_t cursor,
                                const store::VersionTicks& ticks) {
  if (std::optional<std::string> key = key_named_by(cursor, store, ticks)) return *std::move(key);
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
