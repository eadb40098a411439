#include "server/resp/scanner.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/text.h"
#include "server/resp/glob.h"

namespace kestrel::resp {
namespace {

/// With the id above them, cursors stay below 2^53 up to 20 million records: some clients hold them as
/// doubles.
constexpr unsigned kHashBits = 28;
constexpr std::size_t kRememberedCursors = 16'384;

std::uint64_t cursor_of(RecordId id, std::string_view key) {
  return (std::uint64_t{id} + 1) << kHashBits | std::hash<std::string_view>()(key) % (1ULL << kHashBits);
}

/// The keys of the page that are not below `from`, in order, with their slots.
auto keys_from(const store::Page& page, std::string_view from) {
  const Column& column = *page.columns[kKeyField];
  std::vector<std::pair<std::string_view, std::size_t>> keys;
  keys.reserve(column.size());
  for (std::size_t slot = 0; slot < column.size(); ++slot) {
    if (column.present[slot] != 0 && column.text(slot) >= from) keys.emplace_back(column.text(slot), slot);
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

ScanResult Scanner::scan(const store::Store& store, const ScanRequest& request) {
  const std::string_view prefix = glob_prefix(request.pattern);
  std::optional<std::string> from = std::max(resume_key(store, request.cursor), std::string(prefix));
  const Glob glob(request.pattern);
  ScanResult result;
  for (std::size_t left = request.count; from && request.wants_hashes;) {
    const PageNumber number = store.page_for(*from);
    const store::PagePointer page = store.page(number);
    for (const auto& [key, slot] : keys_from(*page, *from)) {
      if (!key.starts_with(prefix)) return result;
      if (left > 0) {
        --left;
      } else if (const std::optional<std::uint64_t> cursor = cursor_at(record_id(number, slot), key)) {
        result.cursor = *cursor;
        return result;
      }
      if (glob.matches(key)) result.keys.emplace_back(key);
    }
    from = page->range.upper;
  }
  return result;
}

std::string Scanner::resume_key(const store::Store& store, std::uint64_t cursor) {
  if (cursor == 0) return {};
  std::optional<std::string> found;
  const std::uint64_t place = (cursor >> kHashBits) - 1;
  if (place < store.page_count() * kSlotsPerPage) {
    const auto id = static_cast<RecordId>(place);
    const store::PagePointer page = store.page(page_of(id));
    const Value held = page ? page->columns[kKeyField]->get(slot_of(id)) : Value();
    const auto* key = std::get_if<std::string>(&held);
    if (key != nullptr && cursor_of(id, *key) == cursor) found = *key;
  }
  const std::scoped_lock lock(mutex_);
  const auto known = keys_by_cursor_.find(cursor);
  if (known == keys_by_cursor_.end()) return found.value_or("");
  // They differ if the slot has been given to a key with the same hash. Going on from the lower misses none.
  return std::min(known->second, found.value_or(known->second));
}

std::optional<std::uint64_t> Scanner::cursor_at(RecordId id, std::string_view key) {
  const std::uint64_t cursor = cursor_of(id, key);
  const std::scoped_lock lock(mutex_);
  const auto [known, added] = keys_by_cursor_.emplace(cursor, key);
  if (known->second != key) return std::nullopt;
  if (added) oldest_first_.push_back(cursor);
  if (oldest_first_.size() > kRememberedCursors) {
    keys_by_cursor_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
  return cursor;
}

}  // namespace kestrel::resp
