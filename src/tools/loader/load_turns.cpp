#include "tools/loader/load_turns.h"

#include <algorithm>
#include <set>

#include "base/os/clock.h"
#include "server/loads/key_ledger.h"
#include "server/loads/turns.h"
#include "server/resp/request_parser.h"
#include "tools/loader/batch_numbers.h"

namespace kestrel::loader {
namespace {

constexpr std::uint8_t kTurnOfRolls = UINT8_MAX;
constexpr Duration kPause = std::chrono::milliseconds(200);
/// A load that has not moved for this many pauses is taken for abandoned. That is longer than it needs to
/// leave a paused server, and the time for which the feed gives no answer does not count.
constexpr auto kMostStillPauses = (kReplyTimeout + std::chrono::seconds(2)) / kPause;

std::string_view namespace_of(std::string_view key) { return key.substr(0, key.find_first_of(":|") + 1); }

bool any_is_held(const Turns& counts) {
  return std::ranges::any_of(counts, loads::is_held, &Turns::value_type::second);
}

}  // namespace

LoadTurns::LoadTurns(const importer::FileRecords& file, std::string_view source, bool drops) {
  if (drops) counts_[kTurnOfRolls] = 0;
  if (!source.empty()) counts_[loads::key_hash(source) % kTurnOfRolls] = 0;
  const std::vector<FieldIndex> fields = file.fields.empty() ? std::vector{kKeyField} : file.fields;
  std::set<std::uint64_t> starts;
  if (file.records.size() == 0) starts.insert(0);  // Every load has a turn.
  for (std::size_t index = 0; index < file.records.size(); ++index)
    starts.insert(loads::key_hash(namespace_of(file.records.key(index))) % kTurnOfRolls);
  for (const std::uint64_t start : starts) {
    for (const FieldIndex field : fields) counts_[(start + field) % kTurnOfRolls] = 0;
  }
}

Turns LoadTurns::ask(FeedLink& link) const {
  Turns counts = counts_;
  link.ask({"KESTREL.LEDGER", "TURNS"}, [&](ReplyReader& replies) {
    const Reply all = replies.next();
    for (auto& [turn, count] : counts)
      count = resp::parse_count(all[turn].text().value_or(""), "a turn's count");
  });
  return counts;
}

void LoadTurns::await(FeedLink& link, const std::function<void()>& on_wait) {
  counts_ = ask(link);
  if (any_is_held(counts_)) on_wait();
  for (int still = 0; any_is_held(counts_) && still < kMostStillPauses; ++still) {
    os::sleep_until(os::local_now() + kPause);
    const Turns before = std::exchange(counts_, ask(link));
    // Other loads may come and go beside an abandoned one.
    const auto moves = [&](const auto& it) {
      return loads::is_held(it.second) && it.second != before.at(it.first);
    };
    if (std::ranges::any_of(counts_, moves)) still = 0;
  }
}

std::string LoadTurns::take(bool holds) {
  std::vector<std::string> words{"KESTREL.LOAD", holds ? "HOLD" : "TURN"};
  for (auto& [turn, count] : counts_) {
    words.insert(words.end(), {std::to_string(turn), std::to_string(count)});
    count = loads::count_after(count, holds);
  }
  return request_of({words.begin(), words.end()});
}

TurnHolder::TurnHolder(const FeedAccess& access, LoadTurns& turns) : link_(access, [](std::string_view) {}) {
  BatchNumbers numbers;
  numbers.commit(link_, turns.take(true));
  thread_ = std::jthread([this, &turns, numbers](const std::stop_token& stop) mutable {
    try {
      while (!stop.stop_requested()) {
        LoadTurns next = turns;
        numbers.commit(link_, next.take(true));
        turns = std::move(next);
        os::sleep_until(os::local_now() + kPause);
      }
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the load's own batch meets the same.
    }
  });
}

}  // namespace kestrel::loader
