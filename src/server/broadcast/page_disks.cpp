#include "server/broadcast/page_disks.h"

#include <numeric>

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

/// Pages are chosen for this much air at a time, and no oftener while none is due.
constexpr Duration kChoiceSpan = 150ms;
/// Pages that are this far into their periods are chosen from first, which spares sorting the rest.
constexpr double kLeastUrgency = 0.8;
// Larger pages are mostly noise, which is quick to code and costly to keep.
constexpr std::size_t kMostRememberedBytes = 8192;

/// Roughly its bytes in a report.
std::size_t weight_of(const Edit& edit) {
  const auto* text = std::get_if<std::string>(&edit.value);
  return 2 + (text != nullptr ? text->size() * 2 / 3 : 0);
}

}  // namespace

void PageDisks::committed(const Layout& layout, const Changes& changes, Instant now) {
  edits_.resize(layout.group_count(), Meter(10s));
  for (const Edit& edit : changes.edits) edits_[layout.group_of(edit.field)].add(weight_of(edit));
  for (Meter& meter : edits_) meter.add(changes.listings.size() * 8 + changes.removals.size() * 2);
  rows_.committed(layout, changes, now);
}

void PageDisks::overheard(const wire::Frame& frame, std::size_t frame_bytes, Instant now) {
  if (const auto* rows = std::get_if<wire::RowsFrame>(&frame)) rows_.overheard(*rows, now);
  if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame)) {
    if (std::ranges::is_permutation(beacon->cache_order, demand_.order)) demand_.order = beacon->cache_order;
  }
  if (const auto* page = std::get_if<wire::PageFrame>(&frame)) {
    ledger_.measure(*page, frame_bytes);
    ledger_.overheard(*page, now);
  }
}

void PageDisks::retract_since(Instant time) {
  ledger_.retract_since(time);
  rows_.retract_since(time);
  slices_.clear();
}

void PageDisks::measure_demand(Instant now, const AirSettings& settings, const DiskBudget& budget) {
  edits_.resize(std::max(edits_.size(), ledger_.group_count()), Meter(10s));
  BySection<double> weights{};
  for (std::size_t group = 0; group < edits_.size(); ++group) {
    edits_[group].settle(now - planned_);
    weights[section_of(static_cast<GroupIndex>(group))] += edits_[group].per_second();
  }
  rows_.settle(now - planned_);
  demand_.groups.resize(ledger_.group_count());
  for (std::size_t index = 0; index < demand_.groups.size(); ++index) {
    const auto group = static_cast<GroupIndex>(index);
    const Section section = section_of(group);
    const std::optional<double> as_rows =
        rows_.share_to_air(group, ledger_.bytes(group), periods_.uncached,
                           static_cast<double>(settings.terminal_cache_bytes), now);
    demand_.groups[group] = {
        .bytes = ledger_.bytes(group) * as_rows.value_or(1),
        .cached_bytes = ledger_.cached_bytes(group),
        .change_rate = budget.change_rate[section] * edits_[group].per_second() / (weights[section] + 1),
        .ring = budget.ring[section],
        .cacheable = !as_rows};
  }
  demand_.order = broadcast::cache_order(demand_.groups, std::move(demand_.order));
  demand_.air = std::max(budget.air - layout_.fringe_air, budget.air / 2);
  demand_.room = budget.room;
  demand_.first_read_weight = settings.first_read_weight;
  demand_.warm_up = seconds(settings.warm_up);
}

void PageDisks::announce(Instant now) {
  announced_ = layout_.disks;
  Duration planned{};
  for (wire::DiskPlan& disk : announced_) {
    planned = std::max(planned, disk.period);
    disk.period = from_seconds(seconds(disk.period) * stretch_);
  }
  Duration longest_wait = ledger_.longest_wait(now);
  for (const GroupIndex group : demand_.order) {
    if (demand_.groups[group].cacheable) continue;
    longest_wait = std::max(longest_wait, rows_.longest_wait(group, now));
    planned = std::max(planned, uncached_period());
    announced_.push_back({wire::DiskPlan::Kind::kUncachedPages, group, 0, ledger_.page_count(),
                          std::max(rows_.longest_wait(group, now), uncached_period())});
  }
  gauge_.measure(now - longest_wait, planned);
}

void PageDisks::replan(Instant now, const AirSettings& settings, const DiskBudget& budget, bool sending) {
  ledger_.take_stock(now);
  if (ledger_.group_count() > 0) {
    measure_demand(now, settings, budget);
    periods_ = choose_periods(demand_);
    layout_ = lay_out_disks(ledger_, demand_, periods_);
    ledger_.set_disks(layout_.disks, now);
    if (sending) ledger_.start_sending(now);
    announce(now);
  }
  planned_ = now;
}

std::vector<double> PageDisks::bytes() const {
  std::vector<double> bytes;
  for (std::size_t group = 0; group < ledger_.group_count(); ++group)
    bytes.push_back(ledger_.bytes(static_cast<GroupIndex>(group)));
  return bytes;
}

void PageDisks::choose_slices(Instant now, std::size_t target_bytes) {
  // Rows take whatever air the pages leave, so then no page goes early.
  const double least_urgency =
      rows_.empty()
          ? kLeastUrgency
          : std::max(1.0, seconds(rows_.longest_wait(rows_.most_overdue(now), now)) / periods_.uncached);
  const double wanted = demand_.air * seconds(kChoiceSpan);
  std::vector<PagePlace> places = ledger_.most_overdue(now, wanted, least_urgency);
  // Air that is left idle now would be missed when all the pages fell due together.
  if (rows_.empty() && std::transform_reduce(places.begin(), places.end(), 0.0, std::plus(),
                                             [&](PagePlace place) { return ledger_.bytes(place); }) < wanted)
    places = ledger_.most_overdue(now, wanted, 0);
  double urgency = 0;
  double bytes = 0;
  for (const PagePlace place : places) {
    const store::Page* page = store_.peek(place.page);
    if (page == nullptr) continue;
    urgency = std::max(urgency, ledger_.stretch(place, now));
    bytes += ledger_.bytes(place);
    const double rows = static_cast<double>(page->slot_count() * target_bytes) / ledger_.bytes(place);
    const std::size_t width = place.group == kKeyGroup || rows >= static_cast<double>(page->slot_count())
                                  ? kSlotsPerPage
                                  : std::bit_floor(static_cast<std::size_t>(std::max(rows, 1.0)));
    for (std::size_t first = 0, end = 0; end < kSlotsPerPage; first = end) {
      end = first + width < page->slot_count() ? first + width : kSlotsPerPage;
      slices_.emplace_back(
          place.group, Slice{place.page, static_cast<std::uint16_t>(first), static_cast<std::uint16_t>(end)});
    }
  }
  if (bytes > 0) stretch_ += (std::clamp(urgency, kLeastUrgency, 2.0) - stretch_) * 0.05;
  chosen_ = bytes >= wanted ? Instant() : now;
}

PageDisks::Remembered& PageDisks::remembered(PagePlace place) {
  remembered_.resize(std::max<std::size_t>(remembered_.size(), place.group + 1));
  std::vector<Remembered>& pages = remembered_[place.group];
  pages.resize(std::max<std::size_t>(pages.size(), place.page + 1));
  return pages[place.page];
}

FrameWork PageDisks::next_slices(Instant now, std::size_t target_bytes) {
  struct Part {
    store::PagePointer page;
    Slice slice;
    Bytes known;
  };
  const GroupCoder coder(store_, models_, slices_.front().first);
  std::vector<Part> parts;
  double bytes = 0;
  for (;
       !slices_.empty() && slices_.front().first == coder.group && bytes < static_cast<double>(target_bytes);
       slices_.pop_front()) {
    const Slice slice = slices_.front().second;
    const PagePlace place{coder.group, slice.page};
    store::PagePointer page = store_.page(slice.page);
    if (!page || slice.page >= ledger_.page_count()) continue;
    if (slice.end_slot == kSlotsPerPage) ledger_.sending(place, now);
    const bool whole = slice.first_slot == 0 && slice.end_slot == kSlotsPerPage;
    const Remembered& last = remembered(place);
    const bool unchanged =
        whole && last.model == coder.model && page->changed_at[coder.group] <= last.version;
    bytes += whole ? ledger_.bytes(place) : static_cast<double>(target_bytes);
    parts.push_back({std::move(page), slice, unchanged ? last.coded : Bytes()});
  }
  auto code = [coder, version = store_.version(), parts = std::move(parts)]() mutable {
    std::vector<Bytes> frames;
    for (const Part& part : std::exchange(parts, {}))
      write_slice(coder, version, *part.page, part.slice, part.known, frames);
    return frames;
  };
  return {std::move(code), bytes};
}

FrameWork PageDisks::next_rows(Instant now, std::size_t target_bytes) {
  const GroupIndex group = rows_.most_overdue(now);
  const double row_bytes = ledger_.bytes(group) / static_cast<double>(store_.record_count() + 1);
  const auto count = static_cast<std::size_t>(
      std::clamp<double>(static_cast<double>(target_bytes) / row_bytes, 1, kSlotsPerPage));
  return {
      [rows = RowChoice(store_, rows_.take(group, count, now)), coder = GroupCoder(store_, models_, group)] {
        return write_rows(rows, {&coder, 1});
      },
      row_bytes * static_cast<double>(count)};
}

std::optional<FrameWork> PageDisks::next(Instant now, std::size_t target_bytes) {
  if (slices_.empty() && now - chosen_ >= kChoiceSpan / 2) choose_slices(now, target_bytes);
  if (!slices_.empty()) return next_slices(now, target_bytes);
  if (!rows_.empty()) return next_rows(now, target_bytes);
  return std::nullopt;
}

void PageDisks::coded(ByteView frame) {
  Reader in(frame);
  const std::optional<wire::Frame> parsed = wire::read_frame(in);
  const auto* page = std::get_if<wire::PageFrame>(&parsed.value());
  if (page == nullptr) return;
  ledger_.measure(*page, frame.size());
  const store::Page* now = store_.peek(page->page);
  Remembered& last = remembered({page->group, page->page});
  const bool steady = now != nullptr && now->changed_at[page->group] <= last.version &&
                      page->first_slot == 0 && page->end_slot == kSlotsPerPage &&
                      page->coded.size() <= kMostRememberedBytes;
  last = {page->version, page->model, steady ? Bytes(page->coded.begin(), page->coded.end()) : Bytes()};
}

}  // namespace kestrel::broadcast
