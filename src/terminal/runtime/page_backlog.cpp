#include "terminal/runtime/page_backlog.h"

#include <utility>

#include "format/wire/block.h"

namespace kestrel::runtime {
namespace {

using namespace std::chrono_literals;

/// A thread that queues for the processor gets it more often than this. The rest of a longer absence is a
/// stall, which says nothing of how quickly the terminal works when it runs.
constexpr Duration kLongestAbsence = 250ms;
/// With the processor to itself, a terminal empties a full backlog in a twentieth of this.
constexpr Duration kTimeToCatchUp = 1s;
/// A later page might find that the reports since its version have gone, or the sums of its manifest.
constexpr Duration kLongestWaitOfPage = wire::kPacketPatience / 2;

constexpr std::size_t kChunkBytes = std::size_t{32} << 10U;
/// The rest of the room and of that wait is for skimming to make headway in.
constexpr double kShareBeforeSkimming = 0.75;
constexpr Duration kTrialOfSkimming = 500ms;

}  // namespace

void PageBacklog::begin(Turn turn) {
  turn_ = std::move(turn);
  has_dropped_ = false;
  turn_.shed(shedding_);
  look();
  began_ = looked_;
  // Pages have the core for as long as they were left, so callers alone cannot put a terminal behind.
  owed_ = empty() ? Duration() : std::min(began_ - left_, kLongestAbsence);
}

void PageBacklog::offer(ByteView datagram, Instant arrival, std::size_t bytes_elsewhere) {
  look();
  if (empty() && has_time()) return turn_.take(datagram, arrival);
  if (chunks_.empty() || chunks_.back().size() + datagram.size() > chunks_.back().capacity())
    chunks_.emplace_back().reserve(std::max(kChunkBytes, datagram.size()));
  Writer(chunks_.back()).raw(datagram);
  const Page page{ByteView(chunks_.back()).last(datagram.size()), arrival, standing_, chunks_.back().data()};
  bytes_ += pages_.emplace_back(page).memory_bytes();
  if (pages_.size() == 1) {
    left_ = looked_;
    judge_from_now();
  }
  // The sockets of a fast link hold more than this does.
  while (!empty() && bytes_ + bytes_elsewhere > kMostBytes) {
    look();
    if (!empty()) give_oldest();
  }
}

void PageBacklog::work() {
  for (look(); !empty() && has_time(); look()) give_oldest();
  if (empty() && has_time() && !has_dropped_) shed(Shedding::kNothing);
}

void PageBacklog::look() {
  const Instant before = std::exchange(looked_, turn_.now());
  if (empty()) return;
  standing_ += std::min(looked_ - before, kLongestAbsence);
  switch (shedding_) {
    case Shedding::kNothing:
      if (standing_ - judged_at_ < kTimeToCatchUp) break;
      if (pages_.front().arrival - oldest_then_ <= standing_ - judged_at_) shed(Shedding::kSpareWork);
      judge_from_now();
      break;
    case Shedding::kSpareWork:
      if (is_past(kShareBeforeSkimming)) shed(Shedding::kUnwantedPages);
      break;
    case Shedding::kUnwantedPages:
      if (!is_past(1) || standing_ - judged_at_ < kTrialOfSkimming) break;
      // All go, since scattered holes would add the work of mending them.
      dropped_ += std::exchange(pages_, {}).size();
      chunks_.clear();
      bytes_ = 0;
      has_dropped_ = true;
  }
}

bool PageBacklog::is_past(double share) const {
  return static_cast<double>(bytes_) > share * kMostBytes ||
         standing_ - pages_.front().kept_at > share * kLongestWaitOfPage;
}

void PageBacklog::shed(Shedding shedding) {
  judged_at_ = standing_;
  if (std::exchange(shedding_, shedding) != shedding) turn_.shed(shedding);
}

void PageBacklog::judge_from_now() {
  judged_at_ = standing_;
  oldest_then_ = pages_.front().arrival;
}

bool PageBacklog::has_time() const {
  const Duration taken = looked_ - began_;
  return turn_.length && (taken < owed_ || (taken < *turn_.length && !turn_.is_awaited()));
}

void PageBacklog::give_oldest() {
  const Page page = pages_.front();
  pages_.pop_front();
  bytes_ -= page.memory_bytes();
  left_ = looked_;
  turn_.take(page.datagram, page.arrival);
  while (!chunks_.empty() && (empty() || chunks_.front().data() != pages_.front().chunk)) chunks_.pop_front();
  if (empty()) shed(Shedding::kNothing);
}

}  // namespace kestrel::runtime
