#include "tools/loader/feed_ledger.h"

#include <algorithm>
#include <map>
#include <random>

#include "server/resp/load_commands.h"
#include "tools/loader/batch_numbers.h"

namespace kestrel::loader {
namespace {

/// A batch of this many is small enough to share a version with live updates.
constexpr std::size_t kKeysInBatch = 2048;
static_assert(kKeysInBatch <= resp::kMaxLedgerKeys);

/// The id is random, so that two loaders need not coordinate.
SeriesId new_series() {
  std::random_device source;
  return std::uniform_int_distribution<SeriesId>(kNoSeries + 1)(source);
}

void send_keys(FeedLink& link, SeriesId series, std::span<const std::string_view> keys) {
  BatchNumbers numbers;
  bool first = true;
  const std::string series_text = std::to_string(series);
  const auto next = [&]() -> std::optional<std::string> {
    if (!std::exchange(first, false) && keys.empty()) return std::nullopt;
    std::vector<std::string_view> words{"KESTREL.LOAD", "OWN", series_text};
    const std::span some = keys.first(std::min(keys.size(), kKeysInBatch));
    keys = keys.subspan(some.size());
    words.insert(words.end(), some.begin(), some.end());
    return numbers.next_batch(request_of(words));
  };
  link.run({kBatchesInFlight, next, [](ReplyReader& replies) { read_batch_replies(replies, 1); }});
}

}  // namespace

FeedLedger::FeedLedger(FeedLink& link, bool dry_run) : link_(link), dry_run_(dry_run) {
  for (std::size_t piece = 0; piece < loads::KeyLedger::kPieces; ++piece) {
    link.ask({"KESTREL.LEDGER", std::to_string(piece)}, [&](ReplyReader& replies) {
      const Reply reply = replies.next();
      Reader in(as_bytes(reply.text().value_or("")));
      if (!in.done()) copy_.read_piece(in);
    });
  }
}

SeriesId FeedLedger::series_of(std::string_view key) const { return copy_.series_of(loads::key_hash(key)); }

std::pair<SeriesId, std::size_t> FeedLedger::closest_series(std::span<const std::string_view> keys) const {
  std::map<SeriesId, std::size_t> shared;
  for (const std::string_view key : keys) ++shared[series_of(key)];
  shared.erase(kNoSeries);
  if (shared.empty()) return {new_series(), 0};
  return *std::ranges::max_element(shared, {}, [](const auto& series) { return series.second; });
}

SeriesId FeedLedger::series_for_roll(std::span<const std::string_view> keys) const {
  return closest_series(keys).first;
}

SeriesId FeedLedger::series_for_load(std::span<const std::string_view> keys) const {
  const auto [series, shared] = closest_series(keys);
  return 2 * shared >= copy_.size_of(series) ? series : new_series();
}

void FeedLedger::start() {
  if (!started()) commit(new_series(), {});
}

void FeedLedger::enter(SeriesId series, std::vector<std::string_view> keys) {
  std::erase_if(keys, [&](std::string_view key) { return series_of(key) == series; });
  if (!keys.empty()) commit(series, keys);
}

void FeedLedger::commit(SeriesId series, std::span<const std::string_view> keys) {
  if (!dry_run_) send_keys(link_, series, keys);
  LedgerChange change{series};
  std::ranges::transform(keys, std::back_inserter(change.key_hashes), loads::key_hash);
  copy_.apply(change);
}

}  // namespace kestrel::loader
