// A tape's follower is a watch on the keys after its place, which is made afresh as that moves on.
#include "kestrel/tape.h"

#include <fmt/format.h>

#include "base/record/tape.h"
#include "terminal/runtime/tape_follower.h"
#include "terminal/runtime/translate.h"

namespace kestrel {
namespace {

constexpr std::size_t kMostEntriesAtOnce = 1000;
/// A watch gives all its entries at each version, and a new one costs about as much as giving so many.
constexpr std::size_t kMostEntriesGivenAgain = 64;

constexpr std::size_t kMostOpeningsAtOnce = 64;

using runtime::TapeFollower;
using runtime::TapePosition;

TapeFollower follower_for(const TapeRequest& request) {
  check_tape_name(request.tape);
  if (request.last && !request.after.empty())
    throw Refused("a tape is followed from `after` or `last`, not both");
  return request.after.empty() ? TapeFollower(request.last)
                               : TapeFollower(TapePosition::parse(request.after));
}

}  // namespace

struct Tape::Inner {
  Inner(Terminal& source, TapeRequest asked)
      : terminal(source), request(std::move(asked)), follower(follower_for(request)) {}

  [[nodiscard]] Request window() const {
    const auto [asks, after] = follower.question();
    Request keys{.fields = std::vector<std::string>(),
                 .prefix = entry_prefix(request.tape),
                 .limit = 1,
                 .after = entry_key(request.tape, after),
                 .flat = true,
                 .channels = request.channels};
    if (asks == TapeFollower::Asks::kEntries) {
      keys.fields = request.fields;
      keys.limit = limit;
    } else if (asks == TapeFollower::Asks::kOpenings) {
      keys.limit = std::min(limit, kMostOpeningsAtOnce);
      keys.after = opening_key(request.tape, after);
      keys.end = entry_range(request.tape).lower;
    }
    return keys;
  }

  std::optional<WatchUpdate> look(const Wait& wait) {
    for (;; limit /= 2) {
      try {
        if (!watch) watch = terminal.watch(window());
        return watch->next(wait);
      } catch (const Refused&) {
        // The cache may have room for fewer.
        watch.reset();
        earlier_watch.reset();
        if (limit > 1) continue;
        limit = kMostEntriesAtOnce;
        throw;
      }
    }
  }

  void renew_watch(bool is_of_entries) {
    if (watch && is_of_entries) earlier_watch = std::move(watch);
    watch.reset();
  }

  [[nodiscard]] bool asks_for_entries() const {
    return follower.question().asks == TapeFollower::Asks::kEntries;
  }

  /// Gives nothing if the answer only leads to another question.
  std::optional<TapeUpdate> take(Answer answer) {
    const RecordTable held = std::move(answer.table);
    std::vector<TapeId> ids(held.rows());
    for (std::size_t row = 0; row < ids.size(); ++row) ids[row] = id_in_key(held.key(row));
    const bool is_of_entries = asks_for_entries();
    if (is_of_entries) earlier_watch.reset();
    const std::optional<TapeFollower::News> news = follower.take(answer.stamp.lineage, ids, answer.more);
    if (!news) {
      renew_watch(is_of_entries);
      return std::nullopt;
    }
    answer.table = {news->count, held.columns()};
    for (std::size_t row = 0; row < news->count; ++row) {
      answer.table.copy_row(row, held, news->first + row);
      answer.table.set_key(row, ids[news->first + row].text());
    }
    answer.more = answer.more || news->first + news->count < held.rows();
    // A window that was halved for want of room grows again once it is more than enough.
    if (!answer.more && held.rows() < limit / 2) limit = std::min(2 * limit, kMostEntriesAtOnce);
    if (answer.more || held.rows() >= kMostEntriesGivenAgain) renew_watch(true);
    return TapeUpdate{.progress = {.records_held = news->count, .records_wanted = news->count},
                      .answer = std::move(answer),
                      .lost = news->lost,
                      .withdrawn = news->withdrawn,
                      .position = follower.position().text()};
  }

  bool is_news(const Answer& answer) {
    const bool is_same = told_cause == Cause::kNone &&
                         told.silent_publishers == answer.stamp.silent_publishers &&
                         told.closed_markets == answer.stamp.closed_markets && told_more == answer.more;
    told_cause = Cause::kNone;
    told = answer.stamp;
    told_more = answer.more;
    return !is_same || answer.table.rows() > 0;
  }

  std::optional<TapeUpdate> next(const Wait& wait) {
    while (std::optional<WatchUpdate> update = look(wait)) {
      if (!update->answer) {
        told_cause = update->progress.cause;
        return TapeUpdate{update->progress};
      }
      if (const std::vector<Omission>& left_out = update->answer->left_out; !left_out.empty()) {
        watch.reset();
        throw Refused(fmt::format("{} is on the channel {}, which is {}", request.tape,
                                  left_out.front().channel, name_of(left_out.front().status)));
      }
      std::optional<TapeUpdate> taken = take(std::move(*update->answer));
      if (!taken || (!is_news(taken->answer.value()) && taken->withdrawn == 0)) continue;
      if (!request.flat) runtime::make_records(taken->answer.value());
      return taken;
    }
    return std::nullopt;
  }

  Terminal& terminal;
  TapeRequest request;
  TapeFollower follower;
  std::size_t limit = kMostEntriesAtOnce;
  std::optional<Watch> watch;
  /// Keeps the entries that arrive meanwhile, whatever the cache drops, until `watch` has them.
  std::optional<Watch> earlier_watch;
  std::optional<Cause> told_cause;
  Stamp told;
  bool told_more = false;
};

Tape::Tape(Terminal& terminal, TapeRequest request) try
    : inner_(std::make_shared<Inner>(terminal, std::move(request))) {
} catch (const InputError& error) {
  throw Refused(error.what());
}

std::optional<TapeUpdate> Tape::next(const Wait& wait) try {
  return inner_->next(wait);
} catch (const InputError& error) {
  throw Refused(error.what());
}

void Tape::go_back(const std::string& position) try {
  const auto earlier = position.empty() ? std::nullopt : std::optional(TapePosition::parse(position));
  inner_->renew_watch(inner_->asks_for_entries());
  inner_->follower.go_back(earlier);
  inner_->told_cause.reset();
} catch (const InputError& error) {
  throw Refused(error.what());
}

}  // namespace kestrel
