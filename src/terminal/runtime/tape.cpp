// A tape's follower is a watch on the keys after its place, which is made afresh as that moves on.
#include "kestrel/tape.h"

#include <fmt/format.h>

#include "base/record/tape.h"
#include "terminal/runtime/tape_end.h"
#include "terminal/runtime/translate.h"

namespace kestrel {
namespace {

constexpr std::size_t kMostEntriesAtOnce = 1000;
/// A watch gives all its entries at each version, and a new one costs about as much as giving so many.
constexpr std::size_t kMostEntriesGivenAgain = 64;

TapeId id_of_position(const std::string& text) { return text == "0" ? TapeId() : TapeId::parse(text); }

std::optional<TapeId> first_id_in(const Answer& answer) {
  return answer.table.rows() == 0 ? std::nullopt : std::optional(id_in_key(answer.table.key(0)));
}

}  // namespace

struct Tape::Inner {
  /// Until it has a place, it asks only which key follows another.
  [[nodiscard]] Request window() const {
    if (seeks_fork) {
      return {.fields = std::vector<std::string>(),
              .prefix = entry_prefix(request.tape),
              .limit = 2,
              .after = opening_key(request.tape, {place.value().lineage, 0}),
              .end = entry_range(request.tape).lower,
              .flat = true,
              .channels = request.channels};
    }
    return {.fields = place ? request.fields : std::vector<std::string>(),
            .prefix = entry_prefix(request.tape),
            .limit = place ? limit : 1,
            .after = entry_key(request.tape, place.value_or(end.question())),
            .flat = true,
            .channels = request.channels};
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

  void renew_watch() {
    if (watch) earlier_watch = std::exchange(watch, std::nullopt);
  }

  void seek_start(std::optional<TapeId> next) {
    end.take(next);
    if (!request.last || end.is_found()) place = start = end.before_last(request.last.value_or(UINT64_MAX));
    watch.reset();
  }

  /// Whether the entries that follow are of a later lineage, and it has yet to learn where that began.
  [[nodiscard]] bool needs_fork(const Answer& answer) const {
    const TapeId before = place.value();
    const std::size_t rows = answer.table.rows();
    return rows > 0 && before.number > 0 && id_in_key(answer.table.key(rows - 1)).lineage != before.lineage &&
           (fork.after != before.lineage || fork.seen_in != answer.stamp.lineage);
  }

  /// Takes the openings of its place's lineage and of the next. A history that lacks the first has parted
  /// from the follower's somewhere earlier, so everything is withdrawn, and the tape is given afresh.
  void take_fork(const Answer& openings) {
    const TapeId before = place.value();
    if (first_id_in(openings).value_or(TapeId()).lineage == before.lineage) {
      const std::uint64_t number =
          openings.table.rows() > 1 ? id_in_key(openings.table.key(1)).number : UINT64_MAX;
      fork = {before.lineage, openings.stamp.lineage, number};
    } else {
      all_withdrawn = before.number;
      place = TapeId();
    }
    watch.reset();
  }

  /// Moves on past the entries that it gives. They have no hole, so a notice comes before them all.
  TapeUpdate take(Answer answer) {
    const RecordTable held = std::move(answer.table);
    const TapeId before = place.value();
    const std::string given = entry_key(request.tape, before);
    std::size_t first = 0;
    while (first < held.rows() && held.key(first) <= given) ++first;
    std::vector<TapeId> ids;
    for (std::size_t row = first; row < held.rows(); ++row) {
      const TapeId id = id_in_key(held.key(row));
      if (!ids.empty() && id.number != ids.back().number + 1) break;
      ids.push_back(id);
    }
    answer.table = {ids.size(), held.columns()};
    for (std::size_t row = 0; row < ids.size(); ++row) {
      answer.table.copy_row(row, held, first + row);
      answer.table.set_key(row, ids[row].text());
    }
    answer.more = answer.more || first + ids.size() < held.rows();
    if (answer.more || held.rows() >= kMostEntriesGivenAgain) renew_watch();
    if (!ids.empty()) place = ids.back();
    const std::uint64_t due = before.number + 1;
    const std::uint64_t came = ids.empty() ? due : ids.front().number;
    const bool has_forked = !ids.empty() && ids.front().lineage != before.lineage && before.number > 0;
    const std::uint64_t resumed = std::min({due, came, has_forked ? fork.number : due});
    return {.progress = {.records_held = ids.size(), .records_wanted = ids.size()},
            .answer = std::move(answer),
            .lost = came - resumed,
            .withdrawn = due - resumed + std::exchange(all_withdrawn, 0),
            .position = place.value().text()};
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
      if (!seeks_fork) earlier_watch.reset();
      if (const std::vector<Omission>& left_out = update->answer->left_out; !left_out.empty()) {
        watch.reset();
        throw Refused(fmt::format("{} is on the channel {}, which is {}", request.tape,
                                  left_out.front().channel, name_of(left_out.front().status)));
      }
      if (!place) {
        seek_start(first_id_in(*update->answer));
        continue;
      }
      if (std::exchange(seeks_fork, false)) {
        take_fork(*update->answer);
        continue;
      }
      if (needs_fork(*update->answer)) {
        seeks_fork = true;
        renew_watch();
        continue;
      }
      TapeUpdate taken = take(std::move(*update->answer));
      if (!is_news(taken.answer.value()) && taken.withdrawn == 0) continue;
      if (!request.flat) runtime::make_records(taken.answer.value());
      return taken;
    }
    return std::nullopt;
  }

  Terminal& terminal;
  TapeRequest request;
  runtime::TapeEnd end;
  std::optional<TapeId> start;
  std::optional<TapeId> place;  ///< The last entry that has been given.
  /// The number at which the first lineage after one began, in the history of another.
  struct Fork {
    Lineage after = 0;
    Lineage seen_in = 0;
    std::uint64_t number = 0;
  } fork;
  bool seeks_fork = false;
  std::uint64_t all_withdrawn = 0;  ///< Yet to be told.
  std::size_t limit = kMostEntriesAtOnce;
  std::optional<Watch> watch;
  /// Keeps the entries that arrive meanwhile, whatever the cache drops, until `watch` has them.
  std::optional<Watch> earlier_watch;
  std::optional<Cause> told_cause;
  Stamp told;
  bool told_more = false;
};

Tape::Tape(Terminal& terminal, TapeRequest request) try
    : inner_(std::make_shared<Inner>(Inner{terminal, std::move(request)})) {
  const TapeRequest& asked = inner_->request;
  check_tape_name(asked.tape);
  if (asked.last && !asked.after.empty())
    throw Refused("a tape is followed from `after` or `last`, not both");
  if (!asked.after.empty()) inner_->place = inner_->start = id_of_position(asked.after);
} catch (const InputError& error) {
  throw Refused(error.what());
}

std::optional<TapeUpdate> Tape::next(const Wait& wait) try {
  return inner_->next(wait);
} catch (const InputError& error) {
  throw Refused(error.what());
}

void Tape::go_back(const std::string& position) try {
  inner_->place = position.empty() ? inner_->start : id_of_position(position);
  inner_->seeks_fork = false;
  inner_->all_withdrawn = 0;
  inner_->told_cause.reset();
  inner_->renew_watch();
} catch (const InputError& error) {
  throw Refused(error.what());
}

}  // namespace kestrel
