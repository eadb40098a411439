#include "server/resp/scanner.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "base/record/text.h"
#include "server/resp/glob.h"

namespace kestrel::resp {
namespace {

constexpr std::size_t kRememberedCursors = 16'384;
/// A cursor's remainder by this counts its walk's restarts, so that any server can tell.
constexpr std::uint64_t kMostStarts = 8;

/// Some clients hold it as a double.
std::uint64_t random_cursor(std::uint64_t restarts) {
  constexpr std::uint64_t kLeast = (std::uint64_t{1} << 52U) / kMostStarts;
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>(kLeast, 2 * kLeast - 1)(source) * kMostStarts +
         restarts;
}

/// The keys of the page that are within `range`, in order.
std::vector<std::string_view> keys_within(const store::Page& page, const KeyRange& range) {
  std::vector<std::string_view> keys;
  keys.reserve(page.slot_count());
  for (std::size_t slot = 0; slot < page.slot_count(); ++slot) {
    if (page.holds(slot) && range.contains(page.key(slot))) keys.push_back(page.key(slot));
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

ScanResult Scanner::scan(const store::ChannelStores& store, const ScanRequest& request) {
  const std::string_view prefix = glob_prefix(request.pattern);
  const Place place = place_of(request.cursor);
  std::optional<std::string> from = std::max(place.key, std::string(prefix));
  const Glob glob(request.pattern);
  ScanResult result;
  for (std::size_t left = request.count; from && request.wants_hashes;) {
    const auto [channel, number, step] = store.stretch_from(*from);
    for (const std::string_view key : keys_within(*store[channel].peek(number), step)) {
      if (!key.starts_with(prefix)) return result;
      if (left-- == 0) {
        result.cursor = cursor_for({std::string(key), place.restarts});
        return result;
      }
      if (glob.matches(key)) result.keys.emplace_back(key);
    }
    from = step.upper;
  }
  return result;
}

Scanner::Place Scanner::place_of(std::uint64_t cursor) {
  if (cursor == 0) return {};
  const std::uint64_t restarts = cursor % kMostStarts;
  const std::scoped_lock lock(mutex_);
  if (const auto known = keys_by_cursor_.find(cursor); known != keys_by_cursor_.end())
    return {known->second, restarts};
  if (restarts + 1 == kMostStarts)
    throw InputError("this server did not give that cursor, or has forgotten it: keep a SCAN on one server");
  return {"", restarts + 1};
}

std::uint64_t Scanner::cursor_for(Place place) {
  const std::scoped_lock lock(mutex_);
  std::uint64_t cursor = random_cursor(place.restarts);
  while (keys_by_cursor_.contains(cursor)) cursor = random_cursor(place.restarts);
  keys_by_cursor_.emplace(cursor, std::move(place.key));
  oldest_first_.push_back(cursor);
  if (oldest_first_.size() > kRememberedCursors) {
    keys_by_cursor_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
  return cursor;
}

}  // namespace kestrel::resp
