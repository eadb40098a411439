#include "server/broadcast/page_disks.h"

#include <bit>

namespace kestrel::broadcast {
namespace {

/// Each piece of work takes at least this long of its disk's air, so that few threads are woken, and
/// enough pages are coded side by side.
constexpr Duration kLeastWork = std::chrono::milliseconds(25);
/// More than this in one piece of work would save little.
constexpr std::size_t kPagesSideBySide = 64;

/// About the most that a slow link has on their way, where that is more than a sector of the disk.
constexpr PageNumber kPagesInFlight = 4;

/// Each byte of the quick disk airs several times in a cycle, at the expense of every wait for whole records.
/// So later groups join it only up to these shares of a cache: those that a total waits for, and names.
constexpr double kShareForNeeded = 1.0 / 4;
constexpr double kShareForShown = 1.0 / 16;
/// A group leaves it only once it passes that by so much.
constexpr double kSlackToStay = 1.25;

/// For pages that are being mended, a disk goes back by at most this part of a turn in all, or of its
/// sender's time. So it turns on however often the sender changes.
constexpr int kSetbackDivisor = 16;

constexpr std::array kTurningDisks{kQuickDisk, kFlatDisk};

}  // namespace

void PageDisks::committed(const Layout& layout, const FlatChanges& changes) {
  rows_.committed(layout, changes);
  for (const RangeChange& change : changes.keys.range_changes) {
    if (change.kind == RangeChange::Kind::kResized) continue;
    // The closed pages after it are now timed by another page, which the disk may just have passed.
    const PageNumber pages = std::max(store_.page_count(), change.page + 1);
    for (PageNumber ahead = 0; ahead < pages; ++ahead) {
      const PageNumber page = (change.page + ahead) % pages;
      if (ahead > 0 && store_.peek(page) != nullptr) break;
      for (const Disk disk : kTurningDisks) turning_[disk].meter.forget(page, clock_.at_most());
    }
  }
  // Closed pages that are now past the end will never air, so their waits would only grow.
  for (PageNumber page = store_.page_count(); page < page_count_; ++page) {
    for (const Disk disk : kTurningDisks) turning_[disk].meter.forget(page, clock_.at_most());
  }
  page_count_ = store_.page_count();
}

void PageDisks::overheard(const wire::Frame& frame, std::size_t frame_bytes) {
  if (const auto* rows = std::get_if<wire::RowsFrame>(&frame)) rows_.overheard(*rows);
  if (const auto* page = std::get_if<wire::PageFrame>(&frame)) sizes_.measure(*page, frame_bytes);
}

Disk PageDisks::disk_of(GroupIndex group) const {
  if (rows_.carries(group)) return kRowDisk;
  return (quick_groups_ & only(group)) != 0 ? kQuickDisk : kFlatDisk;
}

void PageDisks::choose_quick_groups(double cache_bytes) {
  valued_ = ValuedGroups(store_.schema());
  std::vector<double> bytes = group_bytes_;
  for (std::size_t group = 0; group < bytes.size(); ++group) {
    if ((quick_groups_ & only(group)) != 0) bytes[group] /= kSlackToStay;
    if (group <= kFirstGroup) bytes[group] = 0;  // They are on it whatever they take.
  }
  quick_groups_ = groups_of(kFirstSection) |
                  (valued_.within(cache_bytes * kShareForNeeded, bytes) & valued_.needed()) |
                  valued_.within(cache_bytes * kShareForShown, bytes);
}

ByDisk<double> PageDisks::take_stock(Duration elapsed, const AirSettings& settings) {
  rows_.settle(elapsed);
  group_bytes_ = sizes_.by_group();
  choose_quick_groups(static_cast<double>(settings.terminal_cache_bytes));
  disk_bytes_ = {};
  for (std::size_t index = 0; index < group_bytes_.size(); ++index) {
    const auto group = static_cast<GroupIndex>(index);
    const std::optional<double> share =
        rows_.share_to_air(group, group_bytes_[group], seconds(periods_[kRowDisk]),
                           static_cast<double>(settings.terminal_cache_bytes));
    disk_bytes_[disk_of(group)] += group_bytes_[group] * share.value_or(1);
  }
  if (!swept_disks_.empty() && swept_disks_ != disks_by_group()) begin_sweep();
  for (const Disk disk : kTurningDisks) {
    std::erase_if(turning_[disk].slices, [&](const auto& slice) { return disk_of(slice.first) != disk; });
    // No turn is under way until the first page has left, which on a slow channel is seconds after its model.
    turning_[disk].meter.forget(std::nullopt, clock_.at_most());
    // A server that has just started has no sizes until it has models, and the last sender's waits go on.
    if (!group_bytes_.empty() && disk_bytes_[disk] <= 0) {
      turning_[disk].meter.start({}, clock_.at_most());
      turning_[disk].lap = {};
    }
  }
  return disk_bytes_;
}

double PageDisks::valued_flat_bytes(std::size_t cache_bytes) const {
  const double room = ValuedGroups::kMostOfCache * static_cast<double>(cache_bytes);
  double bytes = 0;
  for (GroupSet groups = valued_.within(room, group_bytes_); groups != 0;) {
    const GroupIndex group = take_lowest(groups);
    if (disk_of(group) == kFlatDisk) bytes += group_bytes_[group];
  }
  return bytes;
}

void PageDisks::follow(const AirPlan& plan) {
  air_ = plan.disk_air;
  periods_ = plan.periods;
  // What a disk took while the plan gave it next to no air must not keep it waiting for more than a turn.
  for (std::size_t disk = 0; disk < kDiskCount; ++disk)
    served_[disk] = std::min(served_[disk], seconds(periods_[disk]));
}

void PageDisks::start(const Bookmark& bookmark, Instant now) {
  started_ = now;
  rows_.start(bookmark.row_wait);
  for (const Disk disk : kTurningDisks) {
    const Bookmark::Turn& turn = bookmark.turns[disk];
    turning_[disk].cursor.start(turn.page, now);
    turning_[disk].meter.start(turn.waits, clock_.at_most());
    turning_[disk].slices.clear();
    turning_[disk].unsent = turn.page;
    turning_[disk].lap = {};
    // The last sender may have aired the next pages after its bookmark.
    turning_[disk].meter = meter_without_next_pages(disk);
  }
}

TurnMeter PageDisks::meter_without_next_pages(Disk disk) const {
  const Turning& turning = turning_[disk];
  const PageNumber pages = std::max<PageNumber>(store_.page_count(), 1);
  TurnMeter meter = turning.meter;
  meter.forget_run(turning.unsent, pages / TurnMeter::kSectors + kPagesInFlight, pages, clock_.at_most());
  return meter;
}

void PageDisks::retract_since(Instant time) {
  for (Turning& turning : turning_) {
    turning.cursor.retract(time);
    turning.sweep.retract_since(time);
    turning.slices.clear();
  }
  rows_.retract_since(time);
  if (rows_swept_by_ >= time) rows_swept_by_ = Instant::max();
}

void PageDisks::mark(Bookmark& bookmark, Instant unsure_from) const {
  bookmark.row_wait = rows_.longest_wait();
  const Duration most = std::min(unsure_from - started_, periods_[kFlatDisk]) / kSetbackDivisor;
  const Duration setback = std::clamp(most - transit_, Duration(), mending_);
  // The place is where the monitors have got to, so a successor cannot tell which pages are about to leave.
  for (const Disk disk : kTurningDisks)
    bookmark.turns[disk] = {
        turning_[disk].cursor.page_at(unsure_from - (disk == kFlatDisk ? setback : Duration())),
        meter_without_next_pages(disk).waits(clock_.on_air())};
}

bool PageDisks::is_due(Disk disk, Instant now) const {
  if (disk_bytes_[disk] <= 0) return false;
  return disk == kRowDisk || !turning_[disk].slices.empty() ||
         !turning_[disk].cursor.has_aired_within(kShortestPeriod, now);
}

void PageDisks::cut_page(Disk disk, std::size_t frame_bytes) {
  const PageNumber number = turning_[disk].cursor.page();
  turning_[disk].sweep.cut(number);
  const store::Page* page = store_.peek(number);
  for (std::size_t index = 0; page != nullptr && index < group_bytes_.size(); ++index) {
    const auto group = static_cast<GroupIndex>(index);
    if (disk_of(group) != disk) continue;
    const double rows = static_cast<double>(page->slot_count() * frame_bytes) / sizes_.of(group, number);
    const std::size_t width = group == kKeyGroup || rows >= static_cast<double>(page->slot_count())
                                  ? kSlotsPerPage
                                  : std::bit_floor(static_cast<std::size_t>(std::max(rows, 1.0)));
    for (std::size_t first = 0, end = 0; end < kSlotsPerPage; first = end) {
      end = first + width < page->slot_count() ? first + width : kSlotsPerPage;
      turning_[disk].slices.emplace_back(
          group, Slice{number, static_cast<std::uint16_t>(first), static_cast<std::uint16_t>(end)});
    }
  }
}

FrameWork PageDisks::next_slices(Disk disk, Instant now, std::size_t frame_bytes, double most_scale) {
  auto& [cursor, meter, sweep, slices, unsent, lap] = turning_[disk];
  std::map<GroupIndex, GroupCoder> coders;
  std::vector<SliceToWrite> parts;
  double bytes = 0;
  const double least = air_[disk] * seconds(kLeastWork);
  for (std::size_t pages = 0;
       bytes < least * (pages < kPagesSideBySide ? most_scale : 1) && is_due(disk, now);) {
    if (slices.empty()) cut_page(disk, frame_bytes);
    if (store::PagePointer page = store_.page(cursor.page()); page && !slices.empty()) {
      const auto [group, slice] = slices.front();
      const std::size_t slots = std::max<std::size_t>(page->slot_count(), slice.first_slot + 1);
      bytes += sizes_.of(group, slice.page) *
               static_cast<double>(std::min<std::size_t>(slice.end_slot, slots) - slice.first_slot) /
               static_cast<double>(slots);
      std::vector<CodedSlice> known =
          known_.find(coders.try_emplace(group, store_, models_, group).first->second, *page, slice);
      parts.push_back({group, std::move(page), slice, std::move(known)});
    }
    if (!slices.empty()) slices.pop_front();
    if (!slices.empty()) continue;
    ++pages;
    sweep.given(cursor.page(), now);
    cursor.advance(store_.page_count(), now);
  }
  auto code = [coders = std::move(coders), version = store_.version(), parts = std::move(parts)]() mutable {
    return write_slices(coders, version, std::move(parts));
  };
  return {std::move(code), bytes};
}

FrameWork PageDisks::next_rows(Instant now, std::size_t frame_bytes) {
  const GroupIndex group = rows_.most_overdue();
  const double row_bytes = group_bytes_[group] / static_cast<double>(store_.record_count() + 1);
  const auto count = static_cast<std::size_t>(
      std::clamp<double>(static_cast<double>(frame_bytes) / row_bytes, 1, kSlotsPerPage));
  return {
      [rows = RowChoice(store_, rows_.take(group, count, now)), coder = GroupCoder(store_, models_, group)] {
        return write_rows(rows, {&coder, 1});
      },
      row_bytes * static_cast<double>(count)};
}

std::optional<FrameWork> PageDisks::next(Instant now, std::size_t frame_bytes, double most_scale) {
  std::optional<Disk> next;
  for (const Disk disk : {kQuickDisk, kFlatDisk, kRowDisk}) {
    if (is_due(disk, now) && (!next || served_[disk] < served_[*next])) next = disk;
  }
  if (!next) return std::nullopt;
  // A disk that had nothing to air does not make up for that later.
  const double level = served_[*next];
  for (double& served : served_) served = std::max(served - level, 0.0);
  FrameWork work =
      *next == kRowDisk ? next_rows(now, frame_bytes) : next_slices(*next, now, frame_bytes, most_scale);
  served_[*next] += work.expected_bytes / air_[*next];
  return work;
}

void PageDisks::coded(ByteView frame) {
  Reader in(frame);
  const std::optional<wire::Frame> parsed = wire::read_frame(in);
  const auto* page = std::get_if<wire::PageFrame>(&parsed.value());
  if (page == nullptr) return;
  sizes_.measure(*page, frame.size());
  known_.note(*page, store_.peek(page->page));
}

void PageDisks::sent(GroupIndex group, PageNumber page) {
  const Disk disk = disk_of(group);
  if (disk == kRowDisk) return;
  TurnMeter& meter = turning_[disk].meter;
  const PageNumber pages = store_.page_count();
  meter.aired(page, pages, clock_.at_most());
  // A closed page has no frame to be sent, so it is timed by the disk's first group of the page before.
  for (GroupIndex earlier = 0; earlier < group; ++earlier) {
    if (disk_of(earlier) == disk) return;
  }
  PageNumber ahead = 1;
  for (; ahead < pages && store_.peek((page + ahead) % pages) == nullptr; ++ahead)
    meter.aired((page + ahead) % pages, pages, clock_.at_most());
  turning_[disk].unsent = page + ahead;
  Lap& lap = turning_[disk].lap;
  if (page > std::exchange(lap.page, page)) return;
  lap.last_length = clock_.on_air() - lap.began.value_or(clock_.on_air());
  lap.began = clock_.at_most();
}

std::vector<Disk> PageDisks::disks_by_group() const {
  std::vector<Disk> disks;
  for (std::size_t group = 0; group < store_.schema().groups.size(); ++group)
    disks.push_back(disk_of(static_cast<GroupIndex>(group)));
  return disks;
}

void PageDisks::begin_sweep() {
  swept_disks_ = disks_by_group();
  for (const Disk disk : kTurningDisks) turning_[disk].sweep.begin(store_.page_count());
  sweep_began_ = clock_.at_most();
  rows_swept_since_ = rows_.latest_airing();
  rows_swept_by_ = Instant::max();
}

bool PageDisks::swept(Instant unsure_from, Instant now) {
  if (rows_.aired_since(rows_swept_since_)) rows_swept_by_ = std::min(rows_swept_by_, now);
  // However small the feed, terminals get the shortest cycle in which to find the signal again.
  if (clock_.on_air() - sweep_began_ <= kMinCycle) return false;
  return std::ranges::all_of(swept_disks_, [&](Disk disk) {
    return disk == kRowDisk ? rows_swept_by_ < unsure_from
                            : turning_[disk].sweep.ended_before(unsure_from, store_.page_count());
  });
}

std::vector<wire::DiskPlan> PageDisks::describe() const {
  std::vector<wire::DiskPlan> disks;
  // Terminals need to know the size of each group that they would keep longest.
  const GroupSet shared = groups_of(kOtherSection) & ~valued_.all();
  for (std::size_t index = 0; index < group_bytes_.size(); ++index) {
    const auto group = static_cast<GroupIndex>(index);
    const Disk disk = disk_of(group);
    using enum wire::DiskPlan::Kind;
    auto plan = std::ranges::find_if(disks, [&](const wire::DiskPlan& other) {
      GroupSet groups = other.groups & shared;
      return groups != 0 && (shared & only(group)) != 0 && disk_of(take_lowest(groups)) == disk;
    });
    if (plan == disks.end())
      plan = disks.insert(plan, {.kind = disk == kRowDisk ? kRows : kPages, .period = periods_[disk]});
    plan->groups |= only(group);
    plan->bytes += static_cast<std::uint64_t>(group_bytes_[group]);
  }
  return disks;
}

Duration PageDisks::last_turn() const {
  return std::max(turning_[kQuickDisk].lap.last_length, turning_[kFlatDisk].lap.last_length);
}

Duration PageDisks::cycle() const {
  Duration cycle = rows_.longest_wait();
  for (const Disk disk : kTurningDisks)
    cycle = std::max(cycle, turning_[disk].meter.longest_wait(clock_.on_air()));
  return cycle;
}

}  // namespace kestrel::broadcast
