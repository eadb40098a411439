#include "server/broadcast/history.h"

#include <array>

#include "base/record/limits.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

constexpr std::array<Duration, 5> kIntervals{5s, 10s, 20s, 30s, 60s};
constexpr Duration kShortestPass = 1s;
constexpr std::size_t kMostMarks = 8;

}  // namespace

void History::committed(const Commit& commit, const Changes& changes, const Replaced& replaced) {
  latest_ = commit.time;
  for (Airing& airing : marks_) airing.history.record(changes, replaced);
  if (commit.mark) {
    marks_.push_back({MarkHistory({commit.version, commit.time})});
    for (Airing& airing : marks_) airing.bytes_sent = 0;
  }
  while (!marks_.empty() &&
         (marks_.size() > kMostMarks || latest_ - marks_.front().history.mark().time > kMaxSnapshotAge)) {
    drop_oldest();
  }
}

void History::drop_oldest() {
  // Giving back hundreds of megabytes takes longer than the sender can pause.
  executor_([dropped = std::make_shared<Airing>(std::move(marks_.front()))] {});
  marks_.pop_front();
}

void History::adapt(Duration cycle, double air_rate, double change_rate) {
  const Duration life = oldest_snapshot(cycle);
  const double budget = air_rate * seconds(cycle) / 3;
  // With marks every `interval`, life / interval of them are on air, and on average half a life old.
  const auto fits = [&](Duration interval) {
    const double bytes = change_rate * seconds(life) * seconds(life) / (2 * seconds(interval));
    return interval * 3 >= life * 2 || (bytes <= budget && life <= interval * kMostMarks);
  };
  interval_ = *std::find_if(kIntervals.begin(), kIntervals.end() - 1, fits);

  const auto bytes_on_air = [&] {
    std::size_t bytes = 0;
    for (const Airing& airing : marks_) bytes += airing.history.bytes();
    return static_cast<double>(bytes);
  };
  while (!marks_.empty()) {
    const Duration age = latest_ - marks_.front().history.mark().time;
    const bool crowding =
        marks_.size() > 1 && age > std::min(cycle, life / 2) && bytes_on_air() > 1.5 * budget;
    if (age <= life && !crowding) break;
    drop_oldest();
  }
}

bool History::wants_mark(FeedTime time) const {
  return time.time_since_epoch() / interval_ > latest_.time_since_epoch() / interval_;
}

std::vector<wire::Mark> History::marks() const {
  std::vector<wire::Mark> marks;
  for (const Airing& airing : marks_) marks.push_back(airing.history.mark());
  return marks;
}

bool History::write_next(const store::Store& store, std::size_t target_bytes, Bytes& out) {
  Airing* next = nullptr;
  for (Airing& airing : marks_) {
    if (airing.between_passes && latest_ - airing.pass_started < kShortestPass) continue;
    if (next == nullptr || airing.bytes_sent < next->bytes_sent) next = &airing;
  }
  if (next == nullptr) return false;
  if (next->between_passes) next->pass_started = latest_;
  next->between_passes = next->history.write_next(store, target_bytes, out);
  next->bytes_sent += out.size();
  return true;
}

}  // namespace kestrel::broadcast
