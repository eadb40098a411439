#include "terminal/cache/solved_pages.h"

#include <algorithm>

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOwnPagesChoiceInterval = 2s;
/// Coding them holds up reception, so only a few are done at a time.
constexpr Duration kOwnPagesInterval = 100ms;
constexpr std::size_t kOwnBytesAtOnce = 300'000;

}  // namespace

bool SolvedPages::is_cached(PageNumber page, GroupSet groups) const {
  while (groups != 0) {
    const std::span slices = pages_.table(take_lowest(groups)).overlapping(page, 0, kSlotsPerPage);
    if (std::ranges::all_of(slices, [](const CachedPage& cached) { return cached.suspect; })) return false;
  }
  return true;
}

void SolvedPages::choose(const live_code::Table& table, std::size_t bytes) {
  wanted_.clear();
  const PageNumber end = page_of(table.id_at(table.positions()));
  std::size_t taken = 0;
  for (const OwnMarket::Claim claim : {OwnMarket::Claim::kKept, OwnMarket::Claim::kRead}) {
    for (PageNumber page = 0; page < end && taken < bytes; ++page) {
      if (market_.claim_of(page) != claim || table.slots_of(page) == 0) continue;
      taken += table.slots_of(page) * table.packing().record_bytes();
      if (!is_cached(page, table.groups())) wanted_.push_back(page);
    }
  }
  live_.want_pages(wanted_);
}

void SolvedPages::put_slice(GroupSet groups, wire::PageFrame slice, std::span<const Column> columns) {
  for (auto column = columns.begin(); groups != 0;) {
    slice.group = take_lowest(groups);
    page_codec::PageToCode page;
    while (page.columns.size() < layout_.fields(slice.group).size()) page.columns.push_back(&*column++);
    if (!reader_.can_encode(slice.group)) continue;
    const auto [model, coded] = reader_.encode(slice.group, {&page, 1});
    slice.model = model;
    slice.coded = coded.front();
    if (slice.coded.size() <= kMaxCodedPageBytes) pages_.put(slice);
  }
}

void SolvedPages::put(const live_code::Table& table, PageNumber page, const LiveTable::PackedPage& packed) {
  const live_code::Packing& packing = table.packing();
  const std::size_t most_rows = kMaxCodedPageBytes * 3 / 4 / packing.record_bytes();
  for (std::uint16_t slot = 0; slot < packed.records.size();) {
    wire::PageFrame slice{.version = packed.version, .page = page, .first_slot = slot, .end_slot = slot};
    std::vector<Column> columns;
    for (const live_code::Cell& cell : packing.cells()) columns.emplace_back(cell.alphabet.has_value());
    for (std::size_t row = 0; row < most_rows && slot < packed.records.size(); ++row, ++slice.end_slot) {
      const std::optional<std::vector<Value>> values = packing.unpack(packed.records[slot++]);
      if (!values) {
        spilled_.consider(record_id(page, slice.end_slot));
        break;
      }
      for (std::size_t place = 0; place < columns.size(); ++place) columns[place].set(row, (*values)[place]);
    }
    if (slice.end_slot > slice.first_slot) put_slice(table.groups(), slice, columns);
  }
}

void SolvedPages::work(std::size_t bytes, Instant now) {
  const std::optional<live_code::Table>& table = live_.table();
  if (!table || now - worked_ < kOwnPagesInterval) return;
  worked_ = now;
  if (now - chosen_ >= kOwnPagesChoiceInterval) {
    chosen_ = now;
    choose(*table, bytes);
  }
  std::size_t done = 0;
  std::erase_if(wanted_, [&](PageNumber page) {
    const auto packed = done < kOwnBytesAtOnce ? live_.solved_page(page) : std::nullopt;
    if (!packed) return false;
    put(*table, page, *packed);
    done += packed->records.size() * table->packing().record_bytes();
    return true;
  });
  if (done > 0) live_.want_pages(wanted_);
}

}  // namespace kestrel::core
