#include "tools/loader/feed_ledger.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <deque>

#include "server/resp/load_commands.h"
#include "tools/loader/batch_numbers.h"

namespace kestrel::loader {
namespace {

/// A batch of this many is small enough to share a version with live updates.
constexpr std::size_t kKeysInBatch = 2048;
static_assert(kKeysInBatch <= resp::kMaxLedgerKeys);

}  // namespace

FeedLedger::FeedLedger(FeedLink& link, bool dry_run) : link_(link), dry_run_(dry_run) {
  for (std::size_t piece = 0; piece < loads::KeyLedger::kPieces; ++piece) {
    link.ask({"KESTREL.LEDGER", "PIECE", std::to_string(piece)}, [&](ReplyReader& replies) {
      const Reply reply = replies.next();
      Reader in(as_bytes(reply.text().value_or("")));
      if (!in.done()) copy_.read_piece(in);
    });
  }
}

SeriesId FeedLedger::series_of(std::string_view key) const { return copy_.series_of(loads::key_hash(key)); }

void FeedLedger::start() {
  if (!started() && !dry_run_) BatchNumbers().commit(link_, request_of({"KESTREL.LOAD", "OWN", "1"}));
  copy_.start();
}

std::vector<std::string> FeedLedger::take_moves(SeriesId series,
                                                std::span<const std::string_view>& keys) const {
  std::map<SeriesId, std::vector<std::string_view>> by_series;
  for (std::size_t taken = 0;
       !keys.empty() && taken < kKeysInBatch && by_series.size() < resp::kMaxLoadCommands; ++taken) {
    by_series[series_of(keys.front())].push_back(keys.front());
    keys = keys.subspan(1);
  }
  std::vector<std::string> commands;
  for (auto& [from, words] : by_series) {
    const std::array<std::string, 4> start{"KESTREL.LOAD", "MOVE", std::to_string(series),
                                           std::to_string(from)};
    words.insert(words.begin(), start.begin(), start.end());
    commands.push_back(request_of(words));
  }
  return commands;
}

void FeedLedger::enter(SeriesId series, std::vector<std::string_view> keys) {
  std::erase_if(keys, [&](std::string_view key) { return series_of(key) == series; });
  if (keys.empty()) return;
  BatchNumbers numbers;
  std::span<const std::string_view> unsent = keys;
  std::deque<std::size_t> unanswered;
  const auto next = [&]() -> std::optional<std::string> {
    if (unsent.empty()) return std::nullopt;
    const std::vector<std::string> commands = take_moves(series, unsent);
    unanswered.push_back(commands.size());
    return numbers.next_batch(fmt::to_string(fmt::join(commands, "")));
  };
  const auto read = [&](ReplyReader& replies) {
    read_batch_replies(replies, unanswered.front());
    unanswered.pop_front();
  };
  if (!dry_run_) link_.run({kBatchesInFlight, next, read});
  LedgerChange change{series};
  std::ranges::transform(keys, std::back_inserter(change.key_hashes), loads::key_hash);
  copy_.apply(change);
}

}  // namespace kestrel::loader
