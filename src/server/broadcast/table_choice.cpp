#include "server/broadcast/table_choice.h"

#include <algorithm>
#include <numeric>

#include "format/wire/packet.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

/// Longer stripes even out loss better, and cost a read more memory. They are as long as keeps a read within
/// this share of the cache.
constexpr double kUsualReadInCaches = 1.0 / 32;
constexpr double kUsualStripeRows = 96;
constexpr double kMostStripeRows = 170;
/// The longer a turn, the more reads are open at once. So stripes are shorter still where a read's share of
/// the cache, times the seconds of a turn, would pass this.
constexpr double kUsualReadLoad = 1.5;
constexpr double kLeastStripeRows = 64;

struct TableBounds {
  double packed_share = 0;     ///< The most that a group may take packed, for each byte of its pages.
  double unmasked_share = 0;   ///< Of its records, the most that may change other than by masks in a turn.
  double least_in_caches = 0;  ///< The least that all of the table's groups may take.
  double rest_in_caches = 0;   ///< The most that the others may take, since terminals keep those first.
  double read_in_caches = 0;   ///< The most that a portfolio's read may take while it waits.
  double read_load = 0;        ///< The same, times the seconds of a turn.
};
constexpr TableBounds kToEnter{1.1, 0.03, 2, 0.5, 1.0 / 8, 3};
constexpr TableBounds kToStay{1.3, 0.1, 1.5, 0.75, 1.0 / 5, 4.5};

/// A table is laid out afresh once this share of the records have spilled, or it has become so many times as
/// large as it need be.
constexpr double kMostSpilledShare = 0.015;
constexpr double kMostTableGrowth = 1.08;

/// At its peak, the read of a portfolio of 500 keys holds about a quarter of each key's strand.
constexpr double kStrandsOfRead = 500 / 4.0;

constexpr Duration kUnmaskedMemory = 120s;
constexpr Duration kReviewInterval = 10s;
/// A choice stands for at least this many turns, so that reads end however the data swings.
constexpr double kLeastTurnsOfChoice = 4;
/// Cells are fitted to about this many bytes of a group's pages.
constexpr double kSampledBytes = 500'000;

double bytes_of_groups(std::span<const double> group_bytes, GroupSet groups) {
  double bytes = 0;
  for (std::size_t group = 0; group < group_bytes.size(); ++group)
    bytes += (groups & only(group)) != 0 ? group_bytes[group] : 0;
  return bytes;
}

/// In seconds, if it had the whole link. That does not swing with the updates.
double least_turn(const AirSettings& settings, std::span<const double> group_bytes) {
  return 8 * bytes_of_groups(group_bytes, ~GroupSet{0}) / static_cast<double>(settings.rate_bits_per_second);
}

std::size_t room_for_row(const AirSettings& settings) {
  return wire::body_bytes_in(settings.max_packet_bytes) - live_code::kSymbolHeadingBytes;
}

double packed_bytes(const live_code::Table& table) {
  return static_cast<double>(table.positions() * table.packing().record_bytes());
}

bool is_mask(const Edit& edit) { return edit.relative && std::holds_alternative<std::string>(edit.value); }

/// A rare text that is much longer than the rest had better spill than widen every record.
void drop_rare_long_texts(std::vector<live_code::SampledValue>& sample) {
  constexpr std::ptrdiff_t kRarity = 500;
  if (!sample.front().column->textual) return;
  const auto length = [](live_code::SampledValue value) { return value.column->text(value.row).size(); };
  const auto usual = sample.begin() + std::ssize(sample) / kRarity;
  std::ranges::nth_element(sample, usual, std::greater(), length);
  std::erase_if(sample, [&, most = length(*usual) * 17 / 16](auto value) { return length(value) > most; });
}

std::vector<std::uint16_t> slots_in_use(const store::Store& store) {
  std::vector<std::uint16_t> slots(store.page_count());
  for (PageNumber number = 0; number < slots.size(); ++number) {
    if (const store::Page* page = store.peek(number))
      slots[number] = static_cast<std::uint16_t>(page->slot_count());
  }
  return slots;
}

}  // namespace

void TableChoice::committed(const Layout& layout, const Changes& changes) {
  unmasked_.resize(layout.group_count(), Meter(kUnmaskedMemory));
  for (Meter& meter : unmasked_) meter.add(changes.removals.size() + changes.listings.size());
  for (std::span<const Edit> edits = changes.edits; !edits.empty();) {
    GroupSet groups = 0;
    for (const Edit& edit : take_record(edits))
      groups |= is_mask(edit) ? 0 : only(layout.group_of(edit.field));
    while (groups != 0) unmasked_[take_lowest(groups)].add(1);
  }
}

void TableChoice::settle(Duration elapsed) {
  for (Meter& meter : unmasked_) meter.settle(elapsed);
  if (!unmasked_.empty()) until_review_ -= std::min<Duration>({until_review_, elapsed, 1s});
}

std::vector<live_code::Cell> TableChoice::fit_cells(GroupIndex group, double bytes) const {
  // A few records of very many pages, since neighbours are alike. An odd stride meets every slot.
  const std::size_t stride = static_cast<std::size_t>(bytes / kSampledBytes) | 1U;
  std::vector<live_code::Cell> cells;
  for (const FieldIndex field : store_.schema().groups[group]) {
    std::vector<live_code::SampledValue> sample;
    for (RecordId id = 0; page_of(id) < store_.page_count(); id += sample.empty() ? 1 : stride) {
      const store::Page* page = store_.peek(page_of(id));
      if (page != nullptr && page->holds(slot_of(id)))
        sample.push_back({page->columns[field].get(), slot_of(id)});
    }
    drop_rare_long_texts(sample);
    cells.push_back(live_code::fit_cell(field, sample));
  }
  return cells;
}

TablePointer TableChoice::lay_out(const AirSettings& settings, const Market& market, GroupSet present,
                                  Section section) const {
  const bool forced = settings.live_code == LiveCodeUse::kAlways;
  const auto bounds_for = [&](GroupSet groups) { return (groups & present) != 0 ? kToStay : kToEnter; };
  const auto is_worth_it = [&](GroupSet groups) {
    const auto cache = static_cast<double>(settings.terminal_cache_bytes);
    return groups != 0 &&
           (forced ||
            (bytes_of_groups(market.group_bytes, groups) >= bounds_for(groups).least_in_caches * cache &&
             bytes_of_groups(market.group_bytes, ~groups) <= bounds_for(groups).rest_in_caches * cache));
  };
  GroupSet steady = 0;
  for (std::size_t group = kFirstGroup; group < std::min(market.group_bytes.size(), unmasked_.size());
       ++group) {
    const double unmasked = unmasked_[group].per_second() * least_turn(settings, market.group_bytes);
    if (forced ||
        unmasked <= bounds_for(only(group)).unmasked_share * static_cast<double>(store_.record_count()))
      steady |= only(group) & groups_of(section) & ~market.taken;
  }
  if (!is_worth_it(steady) || store_.record_count() == 0) return nullptr;

  const std::vector<std::uint16_t> slots = slots_in_use(store_);
  const double positions = std::accumulate(slots.begin(), slots.end(), 0.0);
  GroupSet groups = 0;
  std::vector<live_code::Cell> cells;
  for (GroupSet left = steady; left != 0;) {
    const GroupIndex group = take_lowest(left);
    const std::vector<live_code::Cell> fitted = fit_cells(group, bytes_of_groups(market.group_bytes, steady));
    double bytes = 0;
    for (const live_code::Cell& cell : fitted) bytes += positions * static_cast<double>(cell.bits()) / 8;
    if (!forced && bytes > bounds_for(only(group)).packed_share * market.group_bytes[group]) continue;
    groups |= only(group);
    std::ranges::copy(fitted, std::back_inserter(cells));
  }
  const live_code::Packing packing(std::move(cells));
  const std::size_t records_in_row = room_for_row(settings) / packing.record_bytes();
  if (!is_worth_it(groups) || records_in_row == 0) return nullptr;
  const double read_for_each_row = kStrandsOfRead * static_cast<double>(packing.record_bytes()) /
                                   static_cast<double>(settings.terminal_cache_bytes);
  const double load_for_each_row = read_for_each_row * least_turn(settings, market.group_bytes);
  if (!forced && (kUsualStripeRows * read_for_each_row > bounds_for(groups).read_in_caches ||
                  kLeastStripeRows * load_for_each_row > bounds_for(groups).read_load))
    return nullptr;
  const double for_one_read =
      std::clamp(kUsualReadInCaches / read_for_each_row, kUsualStripeRows, kMostStripeRows);
  const auto rows = static_cast<std::uint32_t>(
      forced ? for_one_read : std::clamp(kUsualReadLoad / load_for_each_row, kLeastStripeRows, for_one_read));
  auto table = std::make_shared<const live_code::Table>(groups, packing, slots, records_in_row,
                                                        live_code::StripeShape{rows, rows / 2});
  return table->bytes().size() <= kMaxCodedPageBytes && table->stripes() <= live_code::kMostStripes ? table
                                                                                                    : nullptr;
}

std::optional<TablePointer> TableChoice::review(const AirSettings& settings, const Market& market,
                                                const LiveDisk* present) {
  if (settings.live_code == LiveCodeUse::kNever)
    return present != nullptr ? std::optional(TablePointer()) : std::nullopt;
  const bool cannot_air = present != nullptr && present->table().row_bytes() > room_for_row(settings);
  const bool is_sized = market.group_bytes.size() == store_.schema().groups.size();
  const bool would_fit = present != nullptr && settings.live_code == LiveCodeUse::kByData &&
                         bytes_of_groups(market.group_bytes, present->table().groups()) <
                             static_cast<double>(settings.terminal_cache_bytes);
  if (!cannot_air && ((until_review_ > 0s && !would_fit) || !is_sized)) return std::nullopt;
  const Duration least_life = from_seconds(kLeastTurnsOfChoice * least_turn(settings, market.group_bytes));
  until_review_ = kReviewInterval;

  const GroupSet groups = present != nullptr ? present->table().groups() : 0;
  const GroupSet staying = std::exchange(inherited_, false) && groups == 0 ? ~GroupSet{0} : groups;
  TablePointer best = lay_out(settings, market, staying, kOtherSection);
  if (!best) best = lay_out(settings, market, staying, kFirstSection);
  if (!best && present == nullptr) return std::nullopt;
  if (best && present != nullptr && !cannot_air && best->groups() == groups) {
    const bool is_worn = static_cast<double>(present->spilled_records()) >
                             kMostSpilledShare * static_cast<double>(store_.record_count()) ||
                         packed_bytes(present->table()) > kMostTableGrowth * packed_bytes(*best);
    if (!is_worn || best->name() == present->table().name()) return std::nullopt;
  }
  until_review_ = std::max(kReviewInterval, least_life);
  return best;
}

}  // namespace kestrel::broadcast
