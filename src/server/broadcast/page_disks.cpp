#include "server/broadcast/page_disks.h"

#include "format/report_codec/edit_log.h"

namespace kestrel::broadcast {

using namespace std::chrono_literals;

namespace {

// From writing a frame to the end of its block.
constexpr Duration kInFlight = 1500ms;
// Keys and prices leave the unkept disk once a turn of it takes the first, and return below the second.
constexpr double kHurryAboveSeconds = 85;
constexpr double kHurryDownToSeconds = 65;

}  // namespace

void PageDisks::count_rewrites(const Layout& layout, const Changes& changes, Instant now) {
  rewrites_.resize(layout.group_count(), Meter(2s));
  for (auto& [group, order] : unpaged_) {
    for (const RecordId id : changes.removals) order.remove(id);
    for (const Listing& listing : changes.listings) order.aired(listing.id, now);
  }
  for (std::span<const Edit> edits = changes.edits; !edits.empty();) {
    const std::span<const Edit> record = report_codec::take_record(edits);
    for (GroupSet whole = layout.restated_by(record); whole != 0;) {
      const GroupIndex group = take_lowest(whole);
      rewrites_[group].add(1);
      if (const auto found = unpaged_.find(group); found != unpaged_.end())
        found->second.aired(record.front().id, now);
    }
  }
}

void PageDisks::overheard(const wire::PageFrame& frame) {
  forecast_.aired(frame.group, frame.page, frame.coded.size());
  for (const wire::DiskPlan& disk : senders_plan_) {
    if (disk.kind == wire::DiskPlan::Kind::kHotRecords || disk.group != frame.group) continue;
    if (frame.page < disk.first_page || frame.page >= disk.end_page) continue;
    if (disk.kind == wire::DiskPlan::Kind::kUnkeptPages && !hurried(frame.group)) {
      unkept_turn_.resume_after(frame.page);
    } else if (frame.group < kept_turns_.size()) {
      kept_turns_[frame.group].turn.resume_after(frame.page);
    }
  }
}

void PageDisks::overheard(const wire::RowsFrame& frame, Instant now) {
  for (const wire::RowsFrame::Part& part : frame.parts) {
    const auto found = unpaged_.find(part.group);
    if (found == unpaged_.end()) continue;
    for (const RecordId id : frame.ids) found->second.aired(id, now);
  }
}

void PageDisks::go_back() {
  unkept_turn_.go_back(seconds(kInFlight) / periods_.unkept);
  for (std::size_t group = 0; group < std::min(kept_turns_.size(), periods_.kept.size()); ++group) {
    kept_turns_[group].turn.go_back(seconds(kInFlight) / periods_.kept[group]);
  }
  for (const AiredRows& rows : std::exchange(rows_in_flight_, {})) {
    const auto order = unpaged_.find(rows.group);
    for (std::size_t at = 0; order != unpaged_.end() && at < rows.ids.size(); ++at)
      order->second.unaired(rows.ids[at]);
  }
}

GroupSet PageDisks::unpaged() const {
  GroupSet groups = 0;
  for (const auto& [group, order] : unpaged_) groups |= only(group);
  return groups;
}

void PageDisks::choose_unpaged(Instant now, double cache_bytes) {
  for (std::size_t index = kFirstGroup; index < std::min(rewrites_.size(), models_.count()); ++index) {
    const auto group = static_cast<GroupIndex>(index);
    rewrites_[group].settle(now - assigned_);
    const double rewrites_per_turn =
        rewrites_[group].per_second() * periods_.unkept / static_cast<double>(store_.record_count() + 1);
    if (rewrites_per_turn < 0.2) unpaged_.erase(group);
    // Rows cannot be kept as pages can, so this pays only where most of the group would not be kept anyway.
    if (unpaged_.contains(group) || rewrites_per_turn < 1 || forecast_.group_bytes(group) < 2 * cache_bytes)
      continue;
    AiringOrder& order = unpaged_[group];
    for (PageNumber number = 0; number < store_.page_count(); ++number) {
      const store::PagePointer page = store_.page(number);
      for (std::size_t slot = 0; page && slot < page->columns[kKeyField]->size(); ++slot) {
        if (page->columns[kKeyField]->present[slot] != 0) order.aired(record_id(number, slot), now);
      }
    }
  }
}

void PageDisks::assign(Instant now, double room, double cache_bytes) {
  forecast_.update(now, room, unpaged(),
                   std::min<Duration>(from_seconds(periods_.unkept * 1.25) + 2s, 10min));
  kept_turns_.resize(forecast_.keep_order().size());
  choose_unpaged(now, cache_bytes);
  assigned_ = now;
}

void PageDisks::set_air(double air) {
  loads_ = forecast_.loads();
  periods_ = choose_periods(loads_, air);
  const bool slow = periods_.unkept > (hurried_ != 0 ? kHurryDownToSeconds : kHurryAboveSeconds);
  hurried_ = slow ? (only(kKeyGroup) | only(kFirstGroup)) & ~unpaged() : 0;
  if (!slow) return;
  for (std::size_t group = 0; group < loads_.kept.size(); ++group) {
    if (!hurried(static_cast<GroupIndex>(group))) continue;
    const double bytes = forecast_.group_bytes(static_cast<GroupIndex>(group));
    const double moved = bytes - std::exchange(loads_.kept[group].bytes, bytes);
    loads_.unkept_bytes = std::max(0.0, loads_.unkept_bytes - moved);
  }
  periods_ = choose_periods(loads_, air);
}

PageNumber PageDisks::kept_turn_end(GroupIndex group) const {
  return hurried(group) ? kMaxPages : forecast_.kept_end(group);
}

void PageDisks::add_places(PageNumber page, GroupSet groups, bool kept,
                           std::vector<PagePlace>& places) const {
  if (page >= store_.page_count() || store_.peek(page) == nullptr) return;
  for (groups &= ~unpaged(); groups != 0;) {
    const GroupIndex group = take_lowest(groups);
    if (group >= std::min(models_.count(), kept_turns_.size())) return;
    if (kept == (page < kept_turn_end(group))) places.push_back({group, page});
  }
}

Duration PageDisks::step(Turn& turn, GroupSet groups, bool kept, double period, FrameQueue& out) {
  constexpr double kSecondsAhead = 0.05;
  std::vector<PagePlace> places;
  for (const PageNumber page : turn.look_ahead(store_.page_count(), kSecondsAhead / period))
    add_places(page, groups, kept, places);
  if (!places.empty()) coder_.code_ahead(places);

  const auto [page, share] = turn.step(store_.page_count());
  places.clear();
  add_places(page, groups, kept, places);
  for (const PagePlace place : places) {
    const CodedPage coded = coder_.code(place);
    writer_.write_page(place, coded, out);
    forecast_.aired(place.group, place.page, coded.bytes.size());
    if (!kept && !unpaged_.empty()) unpaged_credit_ += static_cast<double>(coded.bytes.size());
  }
  return from_seconds(period * share);
}

Duration PageDisks::step_kept(FrameQueue& out) {
  const auto next = std::ranges::min_element(kept_turns_, {}, &KeptTurn::due);
  const auto group = static_cast<GroupIndex>(next - kept_turns_.begin());
  next->due +=
      kept_turn_end(group) == 0 ? 250ms : step(next->turn, only(group), true, periods_.kept[group], out);
  const Duration pause = std::ranges::min_element(kept_turns_, {}, &KeptTurn::due)->due;
  for (KeptTurn& turn : kept_turns_) turn.due -= pause;
  return pause;
}

Duration PageDisks::step_unkept(FrameQueue& out) {
  if (loads_.unkept_bytes == 0) return from_seconds(periods_.unkept);
  return step(unkept_turn_, ~GroupSet{0}, false, periods_.unkept, out);
}

bool PageDisks::write_unpaged(Instant now, std::size_t target_bytes, FrameQueue& out) {
  const auto oldest = std::ranges::max_element(
      unpaged_, {}, [&](const auto& entry) { return entry.second.longest_wait(now); });
  if (oldest == unpaged_.end()) return false;
  auto& [group, order] = *oldest;
  double unpaged_bytes = 0;
  for (const auto& entry : unpaged_) unpaged_bytes += forecast_.group_bytes(entry.first);
  const double paged_share = std::max(0.0, loads_.unkept_bytes / unpaged_bytes - 1);
  if (paged_share > 1e-6 && unpaged_credit_ < 0) return false;

  const double row_bytes = forecast_.group_bytes(group) / static_cast<double>(store_.record_count() + 1);
  const auto rows = std::clamp<std::size_t>(
      static_cast<std::size_t>(static_cast<double>(target_bytes) / row_bytes), 1, kSlotsPerPage);
  std::vector<RecordId> ids;
  for (std::size_t left = std::min(rows, order.size()); left > 0; --left) {
    const RecordId id = order.oldest();
    if (page_of(id) < store_.page_count() && store_.page(page_of(id))) {
      ids.push_back(id);
      order.aired(id, now);
    } else {
      order.remove(id);
    }
  }
  std::ranges::sort(ids);
  writer_.write_rows(ids, only(group), out);
  rows_in_flight_.push_back({now, group, ids});
  while (now - rows_in_flight_.front().at > kInFlight) rows_in_flight_.pop_front();
  unpaged_credit_ -= row_bytes * static_cast<double>(ids.size()) * paged_share;
  return !ids.empty();
}

std::vector<wire::DiskPlan> PageDisks::plan(Instant now) const {
  std::vector<wire::DiskPlan> disks;
  const PageNumber end = store_.page_count();
  for (const GroupIndex group : forecast_.keep_order()) {
    if (group >= periods_.kept.size()) continue;
    if (const auto found = unpaged_.find(group); found != unpaged_.end()) {
      disks.push_back({wire::DiskPlan::Kind::kUnkeptPages, group, 0, end, found->second.longest_wait(now)});
      continue;
    }
    const PageNumber split = std::min(forecast_.kept_end(group), end);
    if (split > 0)
      disks.push_back(
          {wire::DiskPlan::Kind::kKeptPages, group, 0, split, from_seconds(periods_.kept[group])});
    const double period = hurried(group) ? periods_.kept[group] : periods_.unkept;
    if (split < end)
      disks.push_back({wire::DiskPlan::Kind::kUnkeptPages, group, split, end, from_seconds(period)});
  }
  return disks;
}

Duration PageDisks::cycle(Instant now) const {
  Duration cycle = kMinCycle;
  for (const wire::DiskPlan& disk : plan(now)) cycle = std::max(cycle, disk.period);
  return cycle;
}

}  // namespace kestrel::broadcast
