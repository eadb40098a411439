#include "terminal/cache/live_table.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace kestrel::core {
namespace {

/// Each look goes through all that is wanted, and each solving through the whole ring.
constexpr Version kVersionsBetweenLooks = 6;
/// For more strands, a filter of their records takes longer to make than it saves on so few reports.
constexpr std::size_t kFilteredStrandsForEachVersion = 8;
constexpr std::size_t kStrandNodeBytes = 80;
/// Solving holds up reception, so each look does only so many strands that no read waits for.
constexpr std::size_t kSpareStrandsAtOnce = 48;
/// Patching visits every share, so it waits until it would free this part of what the strands take.
constexpr std::size_t kPatchingDivisor = 32;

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
    std::optional<live_code::SymbolIndex> later;
    queue.search(stripe, [&](const live_code::Symbol& symbol) {
      if (const auto next = std::exchange(later, symbol.index)) {
        aired += std::max(rounds_between(symbol.index, *next, shape), 1U);
        ++heard;
      }
      return false;
    });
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

void LiveTable::forget_table() {
  table_.reset();
  page_stripes_.clear();
  ahead_ = {};
  strands_.clear();
  rows_.clear();
  take_stock();
}

void LiveTable::take(const live_code::Symbol& symbol) {
  queue_.take(symbol);
  ++symbols_since_look_;
  ahead_.count_symbol();
  if (table_ && table_->name() != queue_.table()) forget_table();
  adopt_layout();
}

void LiveTable::clear() {
  queue_ = {};
  forget_table();
}

std::ranges::subrange<LiveTable::Strands::iterator> LiveTable::strands_of(std::uint32_t stripe) {
  return {strands_.lower_bound(stripe * table_->records_in_row()),
          strands_.lower_bound((stripe + 1) * table_->records_in_row())};
}

ByteView LiveTable::share_of(const live_code::Symbol& symbol, std::uint32_t strand) const {
  if (symbol.bytes.size() != table_->row_bytes() || symbol.index >= table_->shape().symbols())
    throw FormatError("a symbol does not fit its table");
  const std::size_t width = table_->packing().record_bytes();
  return symbol.bytes.subspan(strand % table_->records_in_row() * width, width);
}

live_code::SymbolSet LiveTable::symbols_for(std::uint32_t strand) const {
  const auto found = strands_.find(strand);
  return queue_.may_have(stripe_of(strand)) |
         (found != strands_.end() ? found->second.strand.held() : live_code::SymbolSet());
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
    const std::uint32_t strand = item.place.strand;
    const live_code::SymbolIndex row = item.place.row;
    const auto gives_it = [&](const live_code::Symbol& symbol) {
      return symbol.index == row && try_copy(item.id, symbol.version, share_of(symbol, strand));
    };
    if (queue_.may_have(stripe_of(strand))[row] && queue_.search(stripe_of(strand), gives_it)) return true;
    const auto found = strands_.find(strand);
    const auto record = found != strands_.end() ? found->second.strand.record(row) : std::nullopt;
    return record && try_copy(item.id, record->version, record->packed);
  });
  items_.stage(std::move(copies));
}

bool LiveTable::wants_row(ItemPlace item) const {
  if (!table_ || ahead_.stripes().empty() || (table_->groups() & only(item.group)) == 0 ||
      row_bytes_ > memory_bytes() / 4 || rows_.contains(item))
    return false;
  // A page that is newer than the table may lie anywhere among the keys.
  const auto [first, end] = table_->stripes_of(page_of(item.id));
  return first == end || ahead_.stripes().lower_bound(first) != ahead_.stripes().lower_bound(end);
}

void LiveTable::keep_row(ItemCopy copy) {
  row_bytes_ += bytes_of_kept_row(copy);
  strand_bytes_ += bytes_of_kept_row(copy);
  shares_from_ = std::min(shares_from_, copy.version);
  const ItemPlace item{copy.group, copy.id};
  rows_.emplace(item, std::move(copy));
}

void LiveTable::stage_rows() {
  if (ahead_.stripes().empty()) rows_.clear();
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

void LiveTable::read_ahead(const KeyRange& range, ReadAhead::Reach reach, const PageCache& pages) {
  ahead_.follow(range, reach, pages, table_.value());
}

void LiveTable::keep_strands(std::span<const Wanted> wanted) {
  std::vector<bool> is_wanted(std::size_t{table_->stripes()} * table_->records_in_row());
  std::vector<std::uint32_t> numbers;
  for (const Wanted& item : wanted) numbers.push_back(item.place.strand);
  const auto add_stripe = [&](std::uint32_t stripe) {
    for (std::uint32_t place = 0; place < table_->records_in_row(); ++place)
      numbers.push_back(stripe * table_->records_in_row() + place);
  };
  std::ranges::for_each(page_stripes_, add_stripe);
  std::ranges::for_each(ahead_.stripes(), add_stripe);
  for (const std::uint32_t number : numbers) is_wanted[number] = true;
  std::erase_if(strands_, [&](const auto& strand) { return !is_wanted[strand.first]; });
  for (auto& [number, solving] : strands_) solving.is_awaited = is_wanted[number] = false;
  if (queue_.memory_bytes() >= strand_bytes_ / 8) most_strands_ = most_awaited_ = SIZE_MAX;
  for (std::size_t place = 0; const std::uint32_t number : numbers) {
    const bool is_awaited = place++ < wanted.size();
    if (is_wanted[number] ? strands_.size() >= (is_awaited ? most_awaited_ : most_strands_) : !is_awaited)
      continue;
    strands_.try_emplace(number, table_->shape(), table_->packing().record_bytes())
        .first->second.is_awaited |= is_awaited;
  }
}

void LiveTable::advance(std::span<Strands::value_type* const> strands, Version through) {
  Version after = through;
  std::vector<bool> is_chosen(std::size_t{table_->stripes()} * table_->records_in_row());
  for (const Strands::value_type* chosen : strands) {
    after = std::min(after, chosen->second.strand.oldest());
    is_chosen[chosen->first] = true;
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
  auto& [strand, is_awaited, tried_with] = entry.second;
  if ((strand.held() | queue_.may_have(stripe_of(entry.first))).count() < strand.needed() ||
      strand.is_whole())
    return false;
  live_code::SymbolSet usable = strand.held();
  queue_.search(stripe_of(entry.first), [&](const live_code::Symbol& symbol) {
    if (symbol.version <= ring().head()) usable.set(symbol.index);
    return false;
  });
  const std::size_t symbols = usable.count();
  return symbols >= strand.needed() && std::exchange(tried_with, symbols) != symbols;
}

std::vector<LiveTable::Strands::value_type*> LiveTable::ready_strands(std::span<const Wanted> wanted) {
  std::vector<Strands::value_type*> ready;
  for (const Wanted& item : wanted) {
    const auto found = strands_.find(item.place.strand);
    if (found != strands_.end() && is_ready(*found)) ready.push_back(&*found);
  }
  const std::size_t most = ready.size() + kSpareStrandsAtOnce;
  for (const std::uint32_t stripe : page_stripes_) {
    for (Strands::value_type& entry : strands_of(stripe)) {
      if (ready.size() < most && is_ready(entry)) ready.push_back(&entry);
    }
  }
  // Solving these any sooner would hold their records twice, here and in the queue.
  for (const std::uint32_t stripe : ahead_.stripes()) {
    for (Strands::value_type& entry : strands_of(stripe)) {
      const live_code::Strand& strand = entry.second.strand;
      if (ready.size() < most && strand.held().count() >= strand.needed() && is_ready(entry))
        ready.push_back(&entry);
    }
  }
  return ready;
}

void LiveTable::solve(std::span<Strands::value_type* const> strands) {
  for (Strands::value_type* chosen : strands) {
    queue_.search(stripe_of(chosen->first), [&](const live_code::Symbol& symbol) {
      if (symbol.version <= ring().head())
        chosen->second.strand.add(symbol.index, symbol.version, share_of(symbol, chosen->first));
      return false;
    });
  }
  advance(strands, ring().head());
  for (Strands::value_type* chosen : strands) {
    if (chosen->second.strand.solve()) chosen->second.tried_with = 0;
  }
}

void LiveTable::look() {
  looked_at_ = ring().head();
  symbols_since_look_ = 0;
  drop_before_tail();
  stage_rows();
  std::vector<Wanted> wanted;
  for (const RecordId id : items_.lacking_ids()) {
    const auto place = items_.lacks(id, table_->groups()) ? table_->place_of(id) : std::nullopt;
    if (place) wanted.push_back({*place, id});
  }
  keep_strands(wanted);
  stage_known(wanted);
  if (const std::vector<Strands::value_type*> ready = ready_strands(wanted); !ready.empty()) {
    solve(ready);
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
    // A row may have come before its reports. The page then waits until the ring has reached it.
    if (!record || record->version != packed.version) return std::nullopt;
    packed.records.push_back(record->packed);
  }
  return packed;
}

void LiveTable::retire_symbol() {
  const live_code::Symbol symbol = queue_.front();
  if (!strands_.empty()) {
    for (auto& [number, solving] : strands_of(symbol.stripe)) {
      const bool has_enough = !solving.is_awaited && solving.strand.held().count() >= solving.strand.needed();
      if (has_enough || solving.strand.is_whole()) continue;
      strand_bytes_ -= solving.strand.memory_bytes();
      solving.strand.add(symbol.index, symbol.version, share_of(symbol, number));
      strand_bytes_ += solving.strand.memory_bytes();
      shares_from_ = std::min(shares_from_, symbol.version);
      ++unpatched_shares_;
    }
  }
  queue_.pop();
}

bool LiveTable::evict(std::size_t bytes) {
  const bool had_symbols = !queue_.empty();
  std::size_t count = bytes / (queue_.symbol_bytes() + 1) + 1;
  if (table_) {
    // A symbol that no look has met may be the row of an item that has no strand.
    const bool takes_unmet = symbols_since_look_ > 0 && count + symbols_since_look_ > queue_.size();
    !looked_at_ || takes_unmet ? look() : drop_before_tail();
  }
  for (; count > 0 && !queue_.empty(); --count) retire_symbol();
  if (!table_) return had_symbols;

  const Version through = std::min(queue_.oldest(), ring().head());
  if (shares_from_ >= through) return had_symbols;
  const std::size_t gain = ring().bytes_between(shares_from_, through) + unpatched_shares_ * sizeof(Version);
  if (gain < strand_bytes_ / kPatchingDivisor) return had_symbols;
  unpatched_shares_ = 0;
  std::vector<Strands::value_type*> all;
  for (Strands::value_type& strand : strands_) all.push_back(&strand);
  advance(all, through);
  advance_rows(through);
  take_stock();
  return true;
}

void LiveTable::shrink_strands(std::size_t bytes) {
  for (std::size_t left = strand_bytes_; left > bytes && !ahead_.stripes().empty();) {
    for (const auto& [number, solving] : strands_of(ahead_.shorten().value()))
      left -= kStrandNodeBytes + solving.strand.memory_bytes();
    // That keeps the strands which reads wait for.
    if (left <= bytes || ahead_.stripes().empty()) {
      look();
      left = strand_bytes_;
    }
  }
  if (strand_bytes_ <= bytes) return;
  std::vector<std::pair<std::size_t, std::uint32_t>> order;
  for (const auto& [number, solving] : strands_)
    order.emplace_back(solving.is_awaited ? 1 + solving.strand.held().count() : 0, number);
  std::ranges::sort(order);
  for (auto next = order.begin(); next != order.end() && strand_bytes_ > bytes; ++next) {
    strand_bytes_ -= kStrandNodeBytes + strands_.extract(next->second).mapped().strand.memory_bytes();
    if (next->first > 0) most_awaited_ = strands_.size();
  }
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
    const auto held = static_cast<double>(symbols_for(place->strand).count());
    double rounds = std::max(shape.rows - held, 1.0) / (1 - loss);
    queue_.search(stripe_of(place->strand), [&](const live_code::Symbol& latest) {
      rounds = std::min<double>(rounds, rounds_between(latest.index, place->row, shape));
      return true;
    });
    longest = std::max(longest, rounds);
  }
  return longest / shape.symbols();
}

std::size_t LiveTable::memory_bytes() const {
  return queue_.memory_bytes() + strand_bytes_ + (table_ ? table_->memory_bytes() : 0) +
         (offered_ ? offered_->memory_bytes() : 0);
}

}  // namespace kestrel::core
