#include "server/broadcast/page_ledger.h"

#include <algorithm>

#include "server/broadcast/periods.h"

namespace kestrel::broadcast {
namespace {

constexpr double kFrameHeaderBytes = 18;
/// No block takes longer, on any link.
constexpr Duration kLongestTransit = std::chrono::minutes(1);
/// However much air there is to spare.
constexpr Duration kShortestWait = from_seconds(0.8 * kShortestPeriod);

}  // namespace

double PageLedger::bytes(PagePlace place) const {
  if (live_[place.page] == 0) return 0;
  const std::uint32_t known = groups_[place.group].pages[place.page].bytes;
  return known != 0 ? known : models_.of(place.group).bytes_per_page + kFrameHeaderBytes;
}

double PageLedger::cached_bytes(PagePlace place) const {
  const std::uint32_t known = groups_[place.group].pages[place.page].cached_bytes;
  return known != 0 && live_[place.page] != 0 ? known : bytes(place);
}

void PageLedger::take_stock(Instant now) {
  page_count_ = store_.page_count();
  live_.resize(page_count_);
  groups_.resize(models_.count());
  for (Group& group : groups_) group.pages.resize(page_count_);
  for (PageNumber page = 0; page < page_count_; ++page) {
    const bool live = store_.peek(page) != nullptr;
    if ((std::exchange(live_[page], live ? 1 : 0) != 0) == live) continue;
    // Listening terminals have a new page from the reports, so it takes the last place in its turn.
    for (Group& group : groups_) group.pages[page] = {.aired = placed_ ? now : Instant()};
  }
  for (std::size_t index = 0; index < groups_.size(); ++index) {
    Group& group = groups_[index];
    group.bytes = group.cached_bytes = 0;
    for (PagePlace place{static_cast<GroupIndex>(index), 0}; place.page < page_count_; ++place.page) {
      group.bytes += bytes(place);
      group.cached_bytes += cached_bytes(place);
    }
  }
}

void PageLedger::set_disks(const std::vector<wire::DiskPlan>& disks, Instant now) {
  float slowest_before = 0;
  for (Group& group : groups_) {
    for (Airing& airing : group.pages)
      slowest_before = std::max(slowest_before, std::exchange(airing.next_period, 0));
  }
  float slowest = 0;
  for (const wire::DiskPlan& disk : disks) {
    const auto period = static_cast<float>(seconds(disk.period));
    slowest = std::max(slowest, period);
    for (PageNumber page = disk.first_page; page < disk.end_page; ++page)
      groups_[disk.group].pages[page].next_period = period;
  }
  // Periods also change all together with the air, and that takes effect at once.
  const float another_disk = 1.5F * (slowest_before > 0 ? std::max(slowest / slowest_before, 1.0F) : 1);
  for (Group& group : groups_) {
    for (Airing& airing : group.pages) {
      const bool slowed = airing.period > 0 && airing.next_period > airing.period * another_disk;
      // A page that has yet to air keeps its place in its turn.
      if (airing.guessed && airing.period > 0 && airing.next_period > 0)
        airing.aired = now - from_seconds(seconds(now - airing.aired) * airing.next_period / airing.period);
      if (!slowed || airing.guessed || airing.aired == Instant()) airing.period = airing.next_period;
    }
  }
}

Bookmark PageLedger::bookmark(Instant now, Instant unsure_from) const {
  std::vector<std::vector<Instant>> aired(groups_.size());
  for (std::size_t group = 0; group < groups_.size(); ++group)
    std::ranges::transform(groups_[group].pages, std::back_inserter(aired[group]), &Airing::aired);
  for (auto sent = sent_.rbegin(); sent != sent_.rend() && sent->at >= unsure_from; ++sent) {
    if (knows(sent->place)) aired[sent->place.group][sent->place.page] = sent->previous;
  }
  Bookmark bookmark(now);
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    for (PageNumber page = 0; page < page_count_; ++page) {
      if (live_[page] != 0 && aired[group][page] != Instant())
        bookmark.add(static_cast<GroupIndex>(group), page, aired[group][page]);
    }
  }
  return bookmark;
}

void PageLedger::take_in(const Bookmark& bookmark) {
  for (const Bookmark::Run& run : bookmark.runs()) {
    for (PagePlace place{run.group, run.first}; place.page < run.end && knows(place); ++place.page) {
      Instant& aired = groups_[place.group].pages[place.page].aired;
      if (aired == Instant() || aired < run.aired) aired = run.aired;
    }
  }
}

void PageLedger::start_sending(Instant now) {
  if (resumed_) take_in(*std::exchange(resumed_, std::nullopt));
  for (Group& group : groups_) {
    std::vector<Airing*> unheard;
    Instant oldest_heard = now;
    for (PageNumber page = 0; page < page_count_; ++page) {
      Airing& airing = group.pages[page];
      if (!on_a_disk(airing, page)) continue;
      if (airing.aired == Instant()) unheard.push_back(&airing);
      if (airing.aired != Instant()) oldest_heard = std::min(oldest_heard, airing.aired);
    }
    for (std::span<Airing*> rest = unheard; !rest.empty();) {
      const float period = rest.front()->period;
      const std::span disk(rest.begin(), std::ranges::find_if(rest, [&](const Airing* airing) {
                             return airing->period != period;
                           }));
      const Instant due_now = std::min(now - from_seconds(period), oldest_heard);
      for (std::size_t rank = 0; rank < disk.size(); ++rank) {
        disk[rank]->aired = due_now + (oldest_heard - due_now) / disk.size() * rank;
        disk[rank]->guessed = true;
      }
      rest = rest.subspan(disk.size());
    }
    placed_ = true;
  }
}

double PageLedger::urgency(PagePlace place, Instant now) const {
  const Airing& airing = groups_[place.group].pages[place.page];
  return seconds(now - airing.aired) / airing.period;
}

double PageLedger::stretch(PagePlace place, Instant now) const {
  const Airing& airing = groups_[place.group].pages[place.page];
  return seconds(now - airing.aired) / std::max(airing.period, airing.next_period);
}

std::vector<PagePlace> PageLedger::most_overdue(Instant now, double bytes_wanted,
                                                double least_urgency) const {
  std::vector<std::pair<double, PagePlace>> due;
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    for (PagePlace place{static_cast<GroupIndex>(group), 0}; place.page < page_count_; ++place.page) {
      const Airing& airing = groups_[group].pages[place.page];
      if (!on_a_disk(airing, place.page) || now - airing.aired < kShortestWait) continue;
      if (const double waited = urgency(place, now); waited >= least_urgency)
        due.emplace_back(-waited, place);
    }
  }
  std::vector<PagePlace> chosen;
  std::ranges::make_heap(due, std::greater());
  for (; !due.empty() && bytes_wanted > 0; due.pop_back()) {
    std::ranges::pop_heap(due, std::greater());
    bytes_wanted -= bytes(chosen.emplace_back(due.back().second));
  }
  std::ranges::sort(chosen);
  return chosen;
}

void PageLedger::sending(PagePlace place, Instant now) {
  if (!knows(place)) return;
  Airing& airing = groups_[place.group].pages[place.page];
  sent_.push_back({now, place, std::exchange(airing.aired, now)});
  airing.guessed = false;
  airing.period = airing.next_period;
  while (now - sent_.front().at > kLongestTransit) sent_.pop_front();
}

void PageLedger::measure(const wire::PageFrame& frame, std::size_t frame_bytes) {
  if (!knows({frame.group, frame.page})) return;
  Group& group = groups_[frame.group];
  if (frame.first_slot == 0) {
    group.measuring = frame.page;
    group.measured = {};
  } else if (group.measuring != frame.page || group.measured_slots != frame.first_slot) {
    return;
  }
  group.measured_slots = frame.end_slot;
  group.measured.bytes += frame_bytes;
  group.measured.cached_bytes += wire::cached_bytes_of(frame);
  if (frame.end_slot < kSlotsPerPage) return;
  group.pages[frame.page].bytes = group.measured.bytes;
  group.pages[frame.page].cached_bytes = group.measured.cached_bytes;
}

void PageLedger::overheard(const wire::PageFrame& frame, Instant now) {
  if (!knows({frame.group, frame.page}) || frame.end_slot < kSlotsPerPage) return;
  Airing& airing = groups_[frame.group].pages[frame.page];
  airing.aired = now;
  airing.guessed = false;
  airing.period = airing.next_period;
}

void PageLedger::retract_since(Instant time) {
  for (; !sent_.empty() && sent_.back().at >= time; sent_.pop_back()) {
    const auto [group, page] = sent_.back().place;
    if (knows({group, page})) groups_[group].pages[page].aired = sent_.back().previous;
  }
}

Duration PageLedger::longest_wait(Instant now) const {
  Instant oldest = now;
  for (const Group& group : groups_) {
    for (PageNumber page = 0; page < page_count_; ++page) {
      const Airing& airing = group.pages[page];
      if (on_a_disk(airing, page) && airing.aired != Instant()) oldest = std::min(oldest, airing.aired);
    }
  }
  return now - oldest;
}

}  // namespace kestrel::broadcast
