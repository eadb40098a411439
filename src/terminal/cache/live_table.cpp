#include "terminal/cache/live_table.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace kestrel::core {
namespace {

/// Each look goes through all that is wanted, and each solving through the whole ring.
constexpr Version kVersionsBetweenLooks = 4;
/// For more strands, a filter of their records takes longer to make than it saves on so few reports.
constexpr std::size_t kFilteredStrandsForEachVersion = 8;
constexpr std::size_t kStrandNodeBytes = 80;
/// Fewer wanted neighbours are not taken for a piece of a scan.
constexpr std::size_t kLeastRunOfScan = 512;

std::size_t bytes_of_kept_row(const ItemCopy& copy) {
  std::size_t bytes = kStrandNodeBytes + sizeof copy + std::span(copy.values).size_bytes();
  for (const Value& value : copy.values) {
    if (const auto* text = std::get_if<std::string>(&value)) bytes += text->size();
  }
  return bytes;
}

/// Each stripe's symbols air in order, one in each round.
std::uint32_t rounds_between(std::uint32_t symbol, std::uint32_t later, live_code::StripeShape shape) {
  return (later + shape.symbols() - symbol) % shape.symbols();
}

/// Judged by the holes in a few stripes' runs of symbols.
double share_lost(const SymbolQueue& queue, live_code::StripeShape shape) {
  constexpr std::size_t kSampledStripes = 16;
  double aired = 1;
  double heard = 1;
  for (std::size_t stripe = 0; stripe < kSampledStripes; ++stripe) {
    const std::span held = queue.of_stripe(stripe);
    for (std::size_t next = 1; next < held.size(); ++next, ++heard)
      aired += std::max(rounds_between(held[next - 1].index, held[next].index, shape), 1U);
  }
  return 1 - heard / aired;
}

}  // namespace

void LiveTable::take(const wire::TableFrame& frame) {
  if (table_ && std::ranges::equal(table_->bytes(), frame.bytes)) return;
  offered_.emplace(frame.bytes);
  adopt_layout();
}

void LiveTable::adopt_layout() {
  if (offered_ && offered_->name() == queue_.table() && offered_->suits(layout_) && !table_)
    table_ = std::exchange(offered_, {});
}

void LiveTable::take(const live_code::Symbol& symbol) {
  queue_.take(symbol);
  if (ahead_for_ > 0) --ahead_for_;
  if (table_ && table_->name() != queue_.table()) {
    table_.reset();
    strands_.clear();
    rows_.clear();
    page_stripes_.clear();
    take_stock();
  }
  adopt_layout();
}

void LiveTable::clear() {
  table_.reset();
  queue_ = {};
  page_stripes_.clear();
  strands_.clear();
  rows_.clear();
  take_stock();
}

std::span<const SymbolQueue::Held> LiveTable::queued_for(std::uint32_t strand) const {
  return queue_.of_stripe(strand / table_->records_in_row());
}

ByteView LiveTable::share_of(const SymbolQueue::Held& symbol, std::uint32_t strand) const {
  if (symbol.bytes.size() != table_->row_bytes() || symbol.index >= table_->shape().symbols())
    throw FormatError("a symbol does not fit its table");
  const std::size_t width = table_->packing().record_bytes();
  return ByteView(symbol.bytes).subspan(strand % table_->records_in_row() * width, width);
}

live_code::SymbolSet LiveTable::symbols_for(std::uint32_t strand, Version through) const {
  const auto found = strands_.find(strand);
  live_code::SymbolSet symbols =
      found != strands_.end() ? found->second.strand.held() : live_code::SymbolSet();
  for (const SymbolQueue::Held& symbol : queued_for(strand)) {
    if (symbol.version <= through) symbols.set(symbol.index);
  }
  return symbols;
}

void LiveTable::take_stock() {
  row_bytes_ = 0;
  shares_from_ = UINT64_MAX;
  for (const auto& [item, copy] : rows_) {
    row_bytes_ += bytes_of_kept_row(copy);
    shares_from_ = std::min(shares_from_, copy.version);
  }
  strand_bytes_ = row_bytes_;
  for (const auto& [number, solving] : strands_) {
    strand_bytes_ += kStrandNodeBytes + solving.strand.memory_bytes();
    shares_from_ = std::min(shares_from_, solving.strand.oldest());
  }
}

void LiveTable::drop_before_tail() {
  const Version tail = ring().tail();
  queue_.drop_before(tail);
  if (shares_from_ >= tail) return;
  for (auto& [number, solving] : strands_) solving.strand.drop_before(tail);
  std::erase_if(rows_, [&](const auto& row) { return row.second.version < tail; });
  take_stock();
}

void LiveTable::stage_known(std::vector<Wanted>& wanted) {
  std::vector<ItemCopy> copies;
  const auto try_copy = [&](RecordId id, Version version, ByteView packed) {
    std::optional<std::vector<Value>> values = table_->packing().unpack(packed);
    // It had spilled. It will come as a row only if it still does not fit, so the search goes on.
    if (!values) return false;
    auto next = std::make_move_iterator(values->begin());
    for (GroupSet groups = table_->groups(); groups != 0;) {
      const GroupIndex group = take_lowest(groups);
      const auto first = std::exchange(next, next + std::ssize(layout_.fields(group)));
      copies.push_back({id, group, version, {first, next}});
    }
    return true;
  };
  std::erase_if(wanted, [&](const Wanted& item) {
    const auto [strand, row] = item.place;
    // A large cache holds many turns, and the latest needs the fewest reports.
    for (const SymbolQueue::Held& symbol : queued_for(strand) | std::views::reverse) {
      if (symbol.index == row && try_copy(item.id, symbol.version, share_of(symbol, strand))) return true;
    }
    const auto found = strands_.find(strand);
    const auto record = found != strands_.end() ? found->second.strand.record(row) : std::nullopt;
    return record && try_copy(item.id, record->version, record->packed);
  });
  items_.stage(std::move(copies));
}

bool LiveTable::wants_row(ItemPlace item) const {
  if (!table_ || ahead_for_ == 0 || (table_->groups() & only(item.group)) == 0 ||
      row_bytes_ > memory_bytes() / 4 || rows_.contains(item))
    return false;
  // A page that is newer than the table may lie anywhere among the keys.
  const auto [first, end] = table_->stripes_of(page_of(item.id));
  return first == end || (end > stripes_ahead_.first && first < stripes_ahead_.second);
}

void LiveTable::keep_row(ItemCopy copy) {
  row_bytes_ += bytes_of_kept_row(copy);
  strand_bytes_ += bytes_of_kept_row(copy);
  shares_from_ = std::min(shares_from_, copy.version);
  const ItemPlace item{copy.group, copy.id};
  rows_.emplace(item, std::move(copy));
}

void LiveTable::stage_rows() {
  if (ahead_for_ == 0) rows_.clear();
  std::vector<ItemCopy> copies;
  for (auto row = rows_.begin(); row != rows_.end();) {
    const auto [group, id] = row->first;
    const auto here = row++;
    if (items_.lacking_ids().contains(id) && items_.lacks(id, only(group)))
      copies.push_back(std::move(rows_.extract(here).mapped()));
  }
  items_.stage(std::move(copies));
}

void LiveTable::advance_rows(Version through) {
  std::vector<ItemCopy> copies;
  for (const auto& [item, copy] : rows_) {
    if (copy.version <= through && copy.version < ring().head()) copies.push_back(copy);
  }
  if (copies.empty()) return;
  roll_forward(layout_, ring(), copies, ring().head());
  for (ItemCopy& copy : copies) std::swap(rows_.at({copy.group, copy.id}), copy);
}

void LiveTable::read_ahead(std::span<const Wanted> wanted) {
  if (wanted.size() < kLeastRunOfScan) return;
  // Only the middle half is judged, since a page that has been split off lies far from its neighbours.
  const std::span middle = wanted.subspan(wanted.size() / 4, wanted.size() / 2);
  const std::uint32_t position = table_->position_of(middle.back().place);
  if (position - table_->position_of(middle.front().place) > 4 * middle.size()) return;
  const std::uint32_t last = position / table_->records_in_stripe();
  const std::size_t stripes = memory_bytes() / 2 / (table_->row_bytes() * table_->shape().rows);
  stripes_ahead_ = {last, last + stripes};
  ahead_for_ = std::size_t{table_->stripes()} * table_->shape().symbols();
}

std::set<std::uint32_t> LiveTable::whole_stripes() const {
  std::set<std::uint32_t> stripes = page_stripes_;
  const std::uint32_t end = ahead_for_ > 0 ? std::min(stripes_ahead_.second, table_->stripes()) : 0;
  for (std::uint32_t stripe = stripes_ahead_.first; stripe < end; ++stripe) stripes.insert(stripe);
  return stripes;
}

void LiveTable::keep_strands(std::span<const Wanted> wanted) {
  std::vector<bool> is_wanted(std::size_t{table_->stripes()} * table_->records_in_row());
  std::vector<std::uint32_t> numbers;
  for (const Wanted& item : wanted) numbers.push_back(item.place.strand);
  for (const std::uint32_t stripe : whole_stripes()) {
    for (std::uint32_t place = 0; place < table_->records_in_row(); ++place)
      numbers.push_back(stripe * table_->records_in_row() + place);
  }
  for (const std::uint32_t number : numbers) is_wanted[number] = true;
  std::erase_if(strands_, [&](const auto& strand) { return !is_wanted[strand.first]; });
  for (const auto& [number, solving] : strands_) is_wanted[number] = false;
  if (queue_.memory_bytes() >= strand_bytes_) most_strands_ = SIZE_MAX;
  for (const std::uint32_t number : numbers) {
    if (is_wanted[number] && strands_.size() < most_strands_)
      strands_.try_emplace(number, Solving{{table_->shape(), table_->packing().record_bytes()}});
  }
}

void LiveTable::advance(std::span<Strands::value_type* const> strands, Version through) {
  Version after = through;
  std::vector<bool> is_chosen(std::size_t{table_->stripes()} * table_->records_in_row());
  for (Strands::value_type* chosen : strands) {
    auto& [number, solving] = *chosen;
    const bool is_whole = solving.strand.is_whole();
    for (const SymbolQueue::Held& symbol : queued_for(number)) {
      if (symbol.version > through || is_whole) break;
      solving.strand.add(symbol.index, symbol.version, share_of(symbol, number));
    }
    after = std::min(after, solving.strand.oldest());
    is_chosen[number] = true;
  }
  if (after == through) return;

  const bool is_filtered = strands.size() <= kFilteredStrandsForEachVersion * (through - after);
  IdFilter filter = is_filtered ? IdFilter(strands.size() * table_->shape().rows) : IdFilter::of_all();
  for (const Strands::value_type* chosen : strands.first(is_filtered ? strands.size() : 0)) {
    for (std::uint32_t row = 0; row < table_->shape().rows; ++row)
      filter.add(
          table_->id_at(table_->position_of({chosen->first, static_cast<live_code::SymbolIndex>(row)})));
  }
  EditQuery query{std::vector(layout_.group_count(), UINT64_MAX), through, &filter,
                  [&](RecordId id, Version, GroupSet) {
                    const std::optional<live_code::Table::Place> place = table_->place_of(id);
                    return place && is_chosen[place->strand];
                  }};
  for (GroupSet groups = table_->groups(); groups != 0;) query.after[take_lowest(groups)] = after;
  Bytes change;
  ring().each_edit(query, [&](Version version, const Edit& edit) {
    const auto [number, row] = table_->place_of(edit.id).value();
    live_code::Strand& strand = strands_.at(number).strand;
    const live_code::Packing::Effect effect = table_->packing().effect_of(edit, change);
    if (effect == live_code::Packing::Effect::kKnown) strand.patch(row, version, change);
    if (effect == live_code::Packing::Effect::kUnknown) strand.patch_unknown(row, version);
  });
  for (Strands::value_type* chosen : strands) chosen->second.strand.reach(through);
}

bool LiveTable::is_ready(Strands::value_type& entry) {
  auto& [strand, tried_with] = entry.second;
  if (strand.held().count() + queued_for(entry.first).size() < strand.needed() || strand.is_whole())
    return false;
  const std::size_t symbols = symbols_for(entry.first, ring().head()).count();
  return symbols >= strand.needed() && std::exchange(tried_with, symbols) != symbols;
}

void LiveTable::look() {
  const Version head = ring().head();
  looked_at_ = head;
  drop_before_tail();
  stage_rows();
  std::vector<Wanted> wanted;
  for (const RecordId id : items_.lacking_ids()) {
    const auto place = items_.lacks(id, table_->groups()) ? table_->place_of(id) : std::nullopt;
    if (place) wanted.push_back({*place, id});
  }
  if (reads_ahead_) read_ahead(wanted);
  keep_strands(wanted);
  stage_known(wanted);

  std::vector<Strands::value_type*> ready;
  for (const Wanted& item : wanted) {
    const auto found = strands_.find(item.place.strand);
    if (found != strands_.end() && is_ready(*found)) ready.push_back(&*found);
  }
  for (const std::uint32_t stripe : whole_stripes()) {
    const auto end = strands_.lower_bound((stripe + 1) * table_->records_in_row());
    for (auto entry = strands_.lower_bound(stripe * table_->records_in_row()); entry != end; ++entry) {
      if (is_ready(*entry)) ready.push_back(&*entry);
    }
  }
  if (!ready.empty()) {
    advance(ready, head);
    for (Strands::value_type* chosen : ready) {
      if (chosen->second.strand.solve()) chosen->second.tried_with = 0;
    }
    stage_known(wanted);
  }
  take_stock();
}

void LiveTable::supply() {
  if (table_ && (!looked_at_ || ring().head() >= *looked_at_ + kVersionsBetweenLooks)) look();
}

void LiveTable::want_pages(std::span<const PageNumber> pages) {
  page_stripes_.clear();
  for (const PageNumber page : pages) {
    const auto [first, end] = table_->stripes_of(page);
    for (std::uint32_t stripe = first; stripe < end; ++stripe) page_stripes_.insert(stripe);
  }
}

std::optional<LiveTable::PackedPage> LiveTable::solved_page(PageNumber page) {
  drop_before_tail();
  const auto [first, end] = table_->stripes_of(page);
  std::vector<Strands::value_type*> strands;
  for (std::uint32_t number = first * table_->records_in_row(); number < end * table_->records_in_row();
       ++number) {
    const auto found = strands_.find(number);
    if (found == strands_.end() || !found->second.strand.is_whole()) return std::nullopt;
    strands.push_back(&*found);
  }
  PackedPage packed{ring().head()};
  advance(strands, packed.version);
  for (std::size_t slot = 0; slot < table_->slots_of(page); ++slot) {
    const auto [number, row] = table_->place_of(record_id(page, slot)).value();
    const std::optional<live_code::Strand::Record> record = strands_.at(number).strand.record(row);
    if (!record) return std::nullopt;
    packed.records.push_back(record->packed);
  }
  return packed;
}

bool LiveTable::evict(std::size_t bytes) {
  if (queue_.empty() && (!table_ || shares_from_ >= ring().head())) return false;
  const Version through = queue_.empty() ? ring().head() : queue_.version_after(bytes);
  if (table_) {
    // A symbol that no look has met may be the row of an item that has no strand.
    !looked_at_ || queue_.memory_bytes() < strand_bytes_ + 8 * bytes ? look() : drop_before_tail();
    std::vector<Strands::value_type*> all;
    for (Strands::value_type& strand : strands_) all.push_back(&strand);
    advance(all, std::min(through, ring().head()));
    advance_rows(through);
    take_stock();
  }
  queue_.drop_before(through + 1);
  return true;
}

void LiveTable::shrink_strands(std::size_t bytes) {
  if (strand_bytes_ <= bytes) return;
  std::vector<std::pair<std::size_t, std::uint32_t>> order;
  for (const auto& [number, solving] : strands_) order.emplace_back(solving.strand.held().count(), number);
  std::ranges::sort(order);
  for (auto next = order.begin(); next != order.end() && strand_bytes_ > bytes; ++next)
    strand_bytes_ -= kStrandNodeBytes + strands_.extract(next->second).mapped().strand.memory_bytes();
  if (strand_bytes_ > bytes) rows_.clear();
  most_strands_ = strands_.size();
  take_stock();
}

std::optional<double> LiveTable::turns_until(std::span<const ItemPlace> items) const {
  if (!table_ || items.empty()) return std::nullopt;
  const live_code::StripeShape shape = table_->shape();
  const double loss = share_lost(queue_, shape);
  double longest = 0;
  for (const auto [group, id] : items) {
    const std::optional<live_code::Table::Place> place = table_->place_of(id);
    if (!place || (table_->groups() & only(group)) == 0) return std::nullopt;
    const auto held = static_cast<double>(symbols_for(place->strand, UINT64_MAX).count());
    double rounds = std::max(shape.rows - held, 1.0) / (1 - loss);
    if (const std::span queued = queued_for(place->strand); !queued.empty())
      rounds = std::min<double>(rounds, rounds_between(queued.back().index, place->row, shape));
    longest = std::max(longest, rounds);
  }
  return longest / shape.symbols();
}

std::size_t LiveTable::memory_bytes() const {
  return queue_.memory_bytes() + strand_bytes_ + (table_ ? table_->memory_bytes() : 0) +
         (offered_ ? offered_->memory_bytes() : 0);
}

}  // namespace kestrel::core
