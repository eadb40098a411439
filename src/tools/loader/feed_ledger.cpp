#include "tools/loader/feed_ledger.h"

#include <algorithm>

#include "server/resp/load_commands.h"
#include "tools/loader/batch_numbers.h"

namespace kestrel::loader {
namespace {

/// A batch of this many is small enough to share a version with live updates.
constexpr std::size_t kKeysInBatch = 2048;
static_assert(kKeysInBatch <= resp::kMaxLedgerKeys);

/// Takes as many keys as one command should have.
std::string take_claim(SeriesId series, std::span<const std::string_view>& keys) {
  const std::string series_text = std::to_string(series);
  std::vector<std::string_view> words{"KESTREL.LOAD", "OWN", series_text};
  const std::span some = keys.first(std::min(keys.size(), kKeysInBatch));
  keys = keys.subspan(some.size());
  words.insert(words.end(), some.begin(), some.end());
  return request_of(words);
}

void send_keys(FeedLink& link, SeriesId series, std::span<const std::string_view> keys) {
  BatchNumbers numbers;
  bool first = true;
  const auto next = [&]() -> std::optional<std::string> {
    if (!std::exchange(first, false) && keys.empty()) return std::nullopt;
    return numbers.next_batch(take_claim(series, keys));
  };
  link.run({kBatchesInFlight, next, [](ReplyReader& replies) { read_batch_replies(replies, 1); }});
}

}  // namespace

std::vector<std::string> claims_of(SeriesId series, std::span<const std::string_view> keys) {
  std::vector<std::string> commands;
  while (!keys.empty()) commands.push_back(take_claim(series, keys));
  return commands;
}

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

void FeedLedger::start() {
  if (!started()) commit(kNoSeries + 1, {});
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
