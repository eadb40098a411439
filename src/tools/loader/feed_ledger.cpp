#include "tools/loader/feed_ledger.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <set>

#include "server/resp/load_commands.h"
#include "tools/loader/batch_numbers.h"
#include "tools/loader/series_id.h"

namespace kestrel::loader {
namespace {

/// A batch of this many is small enough to share a version with live updates.
constexpr std::size_t kKeysInBatch = 2048;
static_assert(2 * (loads::kMostListers + 1) * kKeysInBatch <= resp::kMaxLedgerKeys);

Listers without(Listers listers, const Listers& others) {
  std::erase_if(listers, [&](SeriesId series) { return std::ranges::count(others, series) > 0; });
  return listers;
}

/// The commands that take keys from one set of series to another.
std::vector<std::string> commands_for(const Listers& had, const Listers& wanted,
                                      std::span<const std::string_view> keys) {
  std::vector<std::string> commands;
  const auto add = [&](std::string_view verb, const Listers& series) {
    std::vector<std::string> numbers;
    for (const SeriesId one : series) numbers.push_back(std::to_string(one));
    std::vector<std::string_view> words{"KESTREL.LOAD", verb};
    words.insert(words.end(), numbers.begin(), numbers.end());
    words.insert(words.end(), keys.begin(), keys.end());
    commands.push_back(request_of(words));
  };
  const Listers leaving = had.empty() ? Listers{kNoSeries} : without(had, wanted);
  const Listers coming = without(wanted, had);
  std::size_t moved = 0;
  for (; moved < std::min(leaving.size(), coming.size()) && leaving[moved] != loads::kUntoldSeries; ++moved)
    add("MOVE", {coming[moved], leaving[moved]});
  for (const SeriesId series : std::span(coming).subspan(moved)) add("JOIN", {series});
  for (const SeriesId series : std::span(leaving).subspan(moved)) add("LEAVE", {series});
  return commands;
}

}  // namespace

FeedLedger::FeedLedger(FeedLink& link, bool dry_run) : link_(link), dry_run_(dry_run) {
  link.ask({"KESTREL.LEDGER", "NOTES"}, [&](ReplyReader& replies) {
    const Reply reply = replies.next();
    Reader in(as_bytes(reply.text().value_or("")));
    for (const SeriesNote& note : loads::read_notes(in)) copy_.apply(note);
  });
  for (std::size_t piece = 0; piece < loads::KeyLedger::kPieces; ++piece) {
    link.ask({"KESTREL.LEDGER", "PIECE", std::to_string(piece)}, [&](ReplyReader& replies) {
      const Reply reply = replies.next();
      Reader in(as_bytes(reply.text().value_or("")));
      if (!in.done()) copy_.read_piece(in);
    });
  }
  for (const auto& [series, size] : sizes()) {
    if (!SeriesParts::of(series).is_added) by_tag_.emplace(PackedId::of(series).tag, as_rolled(series));
  }
}

Listers FeedLedger::listers_of(std::string_view key) const {
  const std::span<const SeriesId> stored = copy_.listers_of(loads::key_hash(key));
  Listers listers(stored.begin(), stored.end());
  const std::uint32_t guest = stored.empty() ? 0 : PackedId::of(stored.front()).guest;
  if (guest == 0) return listers;
  listers.front() = SeriesParts::of(listers.front()).id();
  for (auto [tagged, end] = by_tag_.equal_range(guest); tagged != end; ++tagged) {
    if (std::ranges::count(listers, tagged->second, as_rolled) == 0 && listers.size() < loads::kMostListers)
      listers.push_back(tagged->second);
  }
  return listers;
}

SeriesId FeedLedger::series_of(std::string_view key) const {
  const std::span<const SeriesId> listers = copy_.listers_of(loads::key_hash(key));
  return listers.empty() ? kNoSeries : listers.front();
}

void FeedLedger::start() {
  if (!started() && !dry_run_) BatchNumbers().commit(link_, request_of({"KESTREL.LOAD", "OWN", "1"}));
  copy_.start();
}

void FeedLedger::plan(LedgerMoves& moves, std::string_view key, Listers wanted) const {
  const std::span<const SeriesId> stored = copy_.listers_of(loads::key_hash(key));
  if (!std::ranges::equal(stored, wanted))
    moves[{Listers(stored.begin(), stored.end()), std::move(wanted)}].push_back(key);
}

void FeedLedger::plan_join(LedgerMoves& moves, std::string_view key, SeriesId series) const {
  Listers listers = listers_of(key);
  if (listers.empty() || std::ranges::count(listers, as_rolled(series), as_rolled) > 0) return;
  listers.push_back(series);
  plan(moves, key, std::move(listers));
}

void FeedLedger::enter(const LedgerMoves& moves) {
  BatchNumbers numbers;
  auto move = moves.begin();
  std::size_t sent = 0;
  std::deque<std::size_t> unanswered;
  const auto next = [&]() -> std::optional<std::string> {
    if (move == moves.end()) return std::nullopt;
    const auto& [sets, keys] = *move;
    const auto some = std::span(keys).subspan(sent, std::min(kKeysInBatch, keys.size() - sent));
    const std::vector<std::string> commands = commands_for(sets.first, sets.second, some);
    sent = (sent + some.size()) % keys.size();
    if (sent == 0) ++move;
    unanswered.push_back(commands.size());
    return numbers.next_batch(fmt::to_string(fmt::join(commands, "")));
  };
  const auto read = [&](ReplyReader& replies) {
    read_batch_replies(replies, unanswered.front());
    unanswered.pop_front();
  };
  if (!dry_run_ && !moves.empty()) {
    numbers.open(link_);
    link_.run({kBatchesInFlight, next, read});
  }
  for (const auto& [sets, keys] : moves) {
    LedgerChange change{sets.second};
    std::ranges::transform(keys, std::back_inserter(change.key_hashes), loads::key_hash);
    copy_.apply(change);
  }
}

void FeedLedger::keep(const SeriesNote& note) {
  if (!dry_run_) {
    BatchNumbers().commit(
        link_, request_of({"KESTREL.LOAD", "NOTE", std::to_string(note.series), note.prefix, note.text}));
  }
  copy_.apply(note);
}

void FeedLedger::drop_idle_notes() {
  if (!notes().is_half_full()) return;
  std::set<SeriesId> live;
  for (const auto& [series, size] : sizes()) live.insert(as_rolled(series));
  for (const SeriesNote& note : notes().all()) {
    if (!live.contains(note.series)) keep({note.series, note.prefix, ""});
  }
}

}  // namespace kestrel::loader
