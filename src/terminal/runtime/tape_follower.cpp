#include "terminal/runtime/tape_follower.h"

#include "base/record/assert.h"

namespace kestrel::runtime {

TapeFollower::TapeFollower(std::optional<std::uint64_t> last)
    : stage_(last ? Stage::kSeekingStart : Stage::kFollowing), last_(last), unowed_(UINT64_MAX) {}

TapeFollower::Question TapeFollower::question() const {
  switch (stage_) {
    case Stage::kSeekingStart:
      return {Asks::kNextId, end_.question()};
    case Stage::kReadingOpenings:
      return {Asks::kOpenings, openings_.empty() ? TapeId() : openings_.back()};
    case Stage::kSeekingFork:
      return {Asks::kNextId, {shared_.lineage, tried_ - 1}};
    case Stage::kFollowing:
      break;
  }
  return {Asks::kEntries, position_.place()};
}

std::optional<TapeFollower::News> TapeFollower::take(Lineage lineage, std::span<const TapeId> ids,
                                                     bool more) {
  const std::optional<TapeId> next = ids.empty() ? std::nullopt : std::optional(ids.front());
  const std::optional<Lineage> before = std::exchange(lineage_, lineage);
  if (before != lineage && (before || !last_)) {
    openings_.clear();
    end_ = {};
    sighted_.reset();
    stage_ = last_ ? Stage::kSeekingStart : Stage::kReadingOpenings;
  } else if (stage_ == Stage::kSeekingStart) {
    seek_start(next);
  } else if (stage_ == Stage::kReadingOpenings) {
    take_openings(ids, more);
  } else if (stage_ == Stage::kSeekingFork) {
    seek_fork(next);
  } else {
    return take_entries(ids);
  }
  return std::nullopt;
}

bool TapeFollower::knows(Lineage lineage) const {
  return std::ranges::binary_search(openings_, lineage, {}, &TapeId::lineage);
}

void TapeFollower::seek_start(std::optional<TapeId> next) {
  end_.take(next);
  if (end_.is_found()) read_openings(std::nullopt);
}

void TapeFollower::read_openings(std::optional<TapeId> sighted) {
  sighted_ = sighted;
  stage_ = Stage::kReadingOpenings;
}

void TapeFollower::take_openings(std::span<const TapeId> ids, bool more) {
  openings_.insert(openings_.end(), ids.begin(), ids.end());
  if (more) return;
  // A feed that was built from some of another's records may lack an opening.
  if (const std::optional<TapeId> sighted = std::exchange(sighted_, {}); sighted && !knows(sighted->lineage))
    openings_.insert(std::ranges::upper_bound(openings_, *sighted), *sighted);
  if (!last_) return compare_histories();
  position_.pass_over(end_.before_last(*std::exchange(last_, std::nullopt)));
  unowed_ = end_.before_last(0).number;
  go_on_after(position_.place().number);
}

void TapeFollower::compare_histories() {
  stage_ = Stage::kFollowing;
  // Nothing is taken back within a lineage. A place beyond the tape's end is one that the terminal has yet to
  // reach.
  if (const TapeId place = position_.place(); place.lineage >= lineage_) {
    if (knows(place.lineage)) position_.adopt(openings_);
    return;
  }
  for (const TapeId& own_end : position_.ends()) {
    const auto opening = std::ranges::find(openings_, own_end.lineage, &TapeId::lineage);
    if (opening == openings_.end()) continue;
    if (const auto next = std::next(opening); next != openings_.end())
      return go_on_after(std::min(own_end.number, next->number - 1));
    if (opening->number >= own_end.number) return go_on_after(own_end.number);
    stage_ = Stage::kSeekingFork;
    shared_ = *opening;
    tried_ = most_shared_ = own_end.number;
    return;
  }
  go_on_after(0);
}

// A tape's newest entry never expires, so bisection finds it.
void TapeFollower::seek_fork(std::optional<TapeId> next) {
  if (next && next->lineage != shared_.lineage) return read_openings(next);
  if (next) {
    shared_.number = std::min(next->number, most_shared_);
  } else {
    most_shared_ = tried_ - 1;
  }
  KESTREL_ASSERT(shared_.number <= most_shared_);
  tried_ = most_shared_ - (most_shared_ - shared_.number) / 2;
  if (shared_.number == most_shared_) go_on_after(most_shared_);
}

void TapeFollower::go_on_after(std::uint64_t number) {
  if (number < position_.place().number) unowed_ = std::min(unowed_, number);
  withdrawn_ += position_.take_back_after(number);
  position_.adopt(openings_);
  stage_ = Stage::kFollowing;
}

std::optional<TapeFollower::News> TapeFollower::take_entries(std::span<const TapeId> ids) {
  News news{.first =
                static_cast<std::size_t>(std::ranges::upper_bound(ids, position_.place()) - ids.begin())};
  TapeId before = position_.place();
  for (const TapeId& id : ids.subspan(news.first)) {
    const bool follows = id.number == before.number + 1;
    if (news.count > 0 && !follows) break;
    if (!knows(id.lineage) && (!follows || id.lineage == before.lineage)) {
      read_openings(id);
      return std::nullopt;
    }
    if (!knows(id.lineage)) openings_.push_back(id);
    before = id;
    ++news.count;
  }
  const std::uint64_t unowed = std::exchange(unowed_, 0);
  const TapeId came = news.count > 0 ? ids[news.first] : TapeId{0, position_.place().number + 1};
  if (came.number <= position_.place().number) throw InputError("the position is not one of this tape's");
  const auto pass_over = [&](std::uint64_t number) {
    if (number <= position_.place().number) return std::uint64_t{0};
    const std::uint64_t count = number - position_.place().number;
    position_.pass_over({came.lineage, number});
    position_.adopt(openings_);
    return count;
  };
  pass_over(std::min(unowed, came.number - 1));
  if (!start_) start_ = position_;
  news.lost = pass_over(came.number - 1);
  news.withdrawn = std::exchange(withdrawn_, 0);
  if (news.count == 0) return news;
  position_.advance(before);
  position_.adopt(openings_);
  return news;
}

void TapeFollower::go_back(std::optional<TapePosition> position) {
  if (!position && !start_) return;
  position_ = std::move(position ? *position : *start_);
  last_.reset();
  withdrawn_ = unowed_ = 0;
  // Without a lineage it has yet to read the openings.
  if (stage_ == Stage::kSeekingStart) read_openings(std::nullopt);
  if (lineage_ && stage_ != Stage::kReadingOpenings) compare_histories();
}

}  // namespace kestrel::runtime
