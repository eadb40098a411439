#include "terminal/runtime/tape_follower.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel::runtime {
namespace {

/// Every entry that a tape has had, expired or not.
struct TapeHistory {
  [[nodiscard]] std::vector<TapeId> answer(const TapeFollower::Question& question) const {
    std::vector<TapeId> found;
    for (std::size_t at = 0; at < ids.size(); ++at) {
      const bool opens = at == 0 || ids[at - 1].lineage != ids[at].lineage;
      const bool is_listed = question.asks == TapeFollower::Asks::kOpenings ? opens : at >= expired;
      if (is_listed && ids[at] > question.after) found.push_back(ids[at]);
    }
    return found;
  }
  [[nodiscard]] bool has(TapeId id) const { return id.number <= ids.size() && ids[id.number - 1] == id; }

  std::vector<TapeId> ids;
  std::size_t expired = 0;
};

/// A tape, and a desk that keeps a book from its follower's news alone. Anything may happen between two
/// questions.
class TapeAndDesk {
 public:
  explicit TapeAndDesk(std::uint64_t seed) : random_(seed) {}

  void append(std::size_t count, std::size_t kept) {
    while (count-- > 0) tape_.ids.push_back({lineage_, tape_.ids.size() + 1});
    tape_.expired = std::max(tape_.expired, tape_.ids.size() - std::min(tape_.ids.size(), kept));
  }
  void back_up() { backups_.push_back(tape_); }
  void restart_servers() { ++lineage_; }
  void restore() {
    tape_ = backups_[random_() % backups_.size()];
    ++lineage_;
    ++restores_;
  }

  void stir() {
    const auto draw = random_() % 100;
    if (draw < 25) append(1 + random_() % 8, draw < 3 ? 3 : 40);
    if (draw >= 25 && draw < 30) back_up();
    if (draw == 30 || draw == 31) restart_servers();
    if (draw == 32 || draw == 33) restore();
    if (draw == 34) resume();
  }
  void resume() {
    if (position_) follower_ = TapeFollower(TapePosition::parse(*position_));
  }

  void begin(TapeFollower follower, bool is_owed_all) {
    follower_ = std::move(follower);
    if (is_owed_all) position_ = "0";
  }

  /// Returns whether the follower has given all that there is.
  bool ask() {
    const TapeFollower::Question question = follower_.question();
    std::vector<TapeId> ids = tape_.answer(question);
    const std::size_t limit = question.asks == TapeFollower::Asks::kNextId ? 1 : 1 + random_() % 6;
    const bool more = ids.size() > limit;
    if (more) ids.resize(limit);
    const std::optional<TapeFollower::News> news = follower_.take(lineage_, ids, more);
    if (!news) return false;
    if (position_ && random_() % 10 == 0 && goes_back) {
      follower_.go_back(TapePosition::parse(*position_));
      return false;
    }
    enter(*news, std::span(ids).subspan(news->first, news->count));
    return ids.empty();
  }

  void catch_up() {
    for (int questions = 0; !ask(); ++questions) ASSERT_LT(questions, 1000);
  }

  [[nodiscard]] bool has_accounted_for_all() const { return accounted_ == tape_.ids; }

  bool is_exact = true;   ///< Whether it may withdraw only what the restore took.
  bool goes_back = true;  ///< Whether it now and then has the follower go back to its last position.

 private:
  void enter(const TapeFollower::News& news, std::span<const TapeId> ids) {
    const auto taken_back = std::ranges::count_if(book_, [&](TapeId id) { return !tape_.has(id); });
    // A second restore may bring back what the first took.
    const bool may_take_more = std::exchange(restores_, 0) > 1 || !is_exact;
    ASSERT_GE(news.withdrawn, taken_back);
    ASSERT_LE(news.withdrawn, may_take_more ? book_.size() : taken_back);
    book_.resize(book_.size() - news.withdrawn);
    const auto shared =
        static_cast<std::size_t>(std::ranges::mismatch(accounted_, tape_.ids).in1 - accounted_.begin());
    const std::size_t reached = follower_.position().place().number;
    ASSERT_LE(reached, tape_.ids.size());
    if (position_ && !may_take_more) {
      ASSERT_EQ(shared + news.lost + ids.size(), reached);
    }
    ASSERT_TRUE(book_.empty() || ids.empty() || book_.back() < ids.front());
    book_.insert(book_.end(), ids.begin(), ids.end());
    accounted_.assign(tape_.ids.begin(), tape_.ids.begin() + static_cast<std::ptrdiff_t>(reached));
    position_ = follower_.position().text();
  }

  std::mt19937_64 random_;
  Lineage lineage_ = 5;
  TapeHistory tape_;
  std::vector<TapeHistory> backups_{1};
  int restores_ = 0;  ///< Since the last news.
  TapeFollower follower_{TapePosition()};
  std::optional<std::string> position_;
  std::vector<TapeId> book_;
  std::vector<TapeId> accounted_;  ///< The history as far as the last news reached.
};

TEST(TapeFollower, KeepsAnExactBookThroughExpiriesRestartsAndRestores) {
  for (std::uint64_t seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    TapeAndDesk story(seed);
    for (std::uint64_t step = 0; step < seed % 50; ++step) story.stir();
    const auto last = seed % 3 == 1 ? std::optional(seed % 7) : std::nullopt;
    story.begin(seed % 3 == 0 ? TapeFollower(TapePosition()) : TapeFollower(last), seed % 3 == 0);
    for (int step = 0; step < 300 && !HasFailure(); ++step) {
      story.stir();
      if (step / 25 % 3 != 0) story.ask();
    }
    story.catch_up();
    EXPECT_TRUE(story.has_accounted_for_all());
  }
}

TEST(TapeFollower, KeepsNoWithdrawnEntryThoughItHasMoreHolesThanAPositionHolds) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    TapeAndDesk story(seed);
    story.is_exact = false;
    story.begin(TapeFollower(TapePosition()), true);
    for (std::size_t hole = 0; hole < 2 * TapePosition::kMostMarks; ++hole) {
      story.append(5, 2);
      story.catch_up();
      story.back_up();
    }
    story.restore();
    story.catch_up();
    EXPECT_TRUE(story.has_accounted_for_all());
  }
}

TEST(TapeFollower, WithdrawsOnlyWhatARestoreTookThoughItHasRunThroughManyLosses) {
  for (std::uint64_t seed = 0; seed < 30 && !HasFailure(); ++seed) {
    TapeAndDesk story(seed);
    story.goes_back = false;
    story.begin(TapeFollower(TapePosition()), true);
    for (int round = 0; round < 2; ++round) {
      for (std::size_t hole = 0; hole < 4 * TapePosition::kMostMarks; ++hole) {
        story.append(5, 2);
        story.catch_up();
        story.back_up();
      }
      story.restore();
      story.catch_up();
      EXPECT_TRUE(story.has_accounted_for_all());
    }
    // What it wrote after those restores still serves a follower that resumes.
    story.is_exact = false;
    story.resume();
    story.restore();
    story.catch_up();
    EXPECT_TRUE(story.has_accounted_for_all());
  }
}

TEST(TapePosition, CountsWhatWasGivenPastTheHolesThatItRemembers) {
  constexpr std::uint64_t kHoles = TapePosition::kMostHoles + 100;
  TapePosition position;
  for (std::uint64_t hole = 0; hole < kHoles; ++hole) {
    position.pass_over({5, 3 * hole + 1});
    position.advance({5, 3 * hole + 3});
  }
  EXPECT_EQ(TapePosition::parse(position.text()).take_back_after(0), 2 * kHoles);
  EXPECT_EQ(position.take_back_after(0), 2 * kHoles);
}

TEST(TapeFollower, CountsNoLossAmongTheEntriesFromBeforeItBegan) {
  const std::vector<TapeId> opening = {{5, 1}};
  const std::vector<TapeId> oldest = {{5, 8}, {5, 9}};
  TapeFollower follower(std::nullopt);
  EXPECT_FALSE(follower.take(5, oldest, false));
  EXPECT_FALSE(follower.take(5, opening, false));
  EXPECT_EQ(follower.take(5, std::span(oldest).last(1), false).value().lost, 0U);
  EXPECT_EQ(follower.position().text(), "5-9-h1.8.0");
  follower.go_back(std::nullopt);
  EXPECT_EQ(follower.take(5, std::vector<TapeId>{{5, 10}}, false).value().lost, 1U);
}

TEST(TapePosition, IsRefusedUnlessAFollowerCouldHaveGivenIt) {
  for (const char* text : {"0-0", "5-9", "7-9-o5.1-o7.4-h2.3.0-h5.8.1"})
    EXPECT_EQ(TapePosition::parse(text).text(), text);
  for (const char* text : {"", "x", "5", "5-", "05-9", "5-9-", "5-9-o5", "5-9-o6.2", "5-9-o5.10",
                           "7-9-o7.4-o5.1", "5-9-h0.3.0", "5-9-h2.10.0", "5-9-h2.3.2", "5-9-h4.5.0-h1.2.0"})
    EXPECT_THROW(TapePosition::parse(text), InputError) << text;
}

}  // namespace
}  // namespace kestrel::runtime
