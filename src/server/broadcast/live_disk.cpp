#include "server/broadcast/live_disk.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <variant>

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

/// A batch of parity airs within about this long, since terminals need the reports that have followed it.
constexpr Duration kParityLife = 3s;
/// Terminals do not cache spilled records, and parity cannot stand in for them, so they air this often in a
/// turn.
constexpr std::uint64_t kSpillsInTurn = 4;

struct DueSymbol {
  live_code::Symbol heading;
  std::variant<TableRows, std::shared_ptr<ParityBatch>> source;
};

/// Appends frames of at most `records_in_frame` records each.
void write_spills(std::vector<TableRows::Spill> spills, Version version, std::span<const GroupCoder> coders,
                  std::size_t records_in_frame, std::vector<Bytes>& frames) {
  std::ranges::sort(spills, {}, &TableRows::Spill::id);
  spills.erase(std::ranges::unique(spills, {}, &TableRows::Spill::id).begin(), spills.end());
  for (std::size_t first = 0; first < spills.size(); first += records_in_frame) {
    RowChoice rows(version);
    for (auto& [id, page] :
         std::span(spills).subspan(first, std::min(records_in_frame, spills.size() - first))) {
      rows.ids.push_back(id);
      rows.pages.push_back(std::move(page));
    }
    std::ranges::move(write_rows(rows, coders), std::back_inserter(frames));
  }
}

Bytes write_due_symbol(const DueSymbol& due, std::vector<TableRows::Spill>& spills) {
  live_code::Symbol symbol = due.heading;
  const auto* row = std::get_if<TableRows>(&due.source);
  const Bytes packed = row != nullptr ? row->pack(spills) : Bytes();
  symbol.bytes = row != nullptr ? packed : std::get<1>(due.source)->bytes_of(symbol.index);
  return live_code::write_symbol(symbol);
}

}  // namespace

LiveDisk::LiveDisk(const store::Store& store, const Models& models, TablePointer table)
    : store_(store), models_(models), table_(std::move(table)), parity_(table_->stripes()) {}

double LiveDisk::stretch() const {
  return static_cast<double>(table_->shape().symbols()) / table_->shape().rows;
}

double LiveDisk::symbol_bytes() const {
  return static_cast<double>(table_->row_bytes() + live_code::kSymbolHeadingBytes);
}

double LiveDisk::bytes() const {
  const auto spills =
      static_cast<double>(spilled_records() * table_->packing().record_bytes() * kSpillsInTurn);
  return (steps() * symbol_bytes() + spills) / stretch();
}

std::size_t LiveDisk::spilled_records() const {
  return std::reduce(spills_by_page_.begin(), spills_by_page_.end(), std::size_t{0});
}

bool LiveDisk::fits(RecordId id) const {
  const store::Page* page = store_.peek(page_of(id));
  const live_code::Packing& packing = table_->packing();
  Bytes record(packing.record_bytes());
  return page == nullptr || packing.pack(columns_of(*page, packing), slot_of(id), record);
}

void LiveDisk::committed(const Changes& changes) {
  const auto is_no_mask = [this](const Edit& edit) {
    return table_->packing().effect_of(edit) == live_code::Packing::Effect::kUnknown;
  };
  for (std::span<const Edit> edits = changes.edits; !edits.empty();) {
    const RecordId id = edits.front().id;
    if (std::ranges::none_of(take_record(edits), is_no_mask) || !table_->place_of(id)) continue;
    if (fits(id)) {
      misfits_.erase(id);
    } else {
      misfits_.insert(id);
    }
  }
}

void LiveDisk::note(const wire::RowsFrame& frame) {
  if (frame.parts.empty() || (table_->groups() & only(frame.parts.front().group)) == 0) return;
  for (const RecordId id : frame.ids) {
    if (table_->place_of(id)) misfits_.insert(id);
  }
}

std::uint32_t LiveDisk::steps_in(double bytes) const {
  return static_cast<std::uint32_t>(bytes / symbol_bytes()) + 1;
}

std::shared_ptr<ParityBatch> LiveDisk::parity_for(std::uint32_t stripe, live_code::SymbolIndex symbol,
                                                  double air, Instant now) {
  HeldParity& held = parity_[stripe];
  if (!held.batch || !held.batch->has(symbol) || now - held.begun.value() > kParityLife + kParityLife / 4) {
    const double rounds = seconds(kParityLife) * air / (table_->stripes() * symbol_bytes());
    // However quick the turn, a terminal with a small cache holds only a little of it.
    const auto count = static_cast<std::size_t>(1 + std::min(rounds, table_->shape().rows / 16.0));
    held.batch = std::make_shared<ParityBatch>(store_, table_, stripe, symbol, count);
    if (!std::exchange(held.begun, now)) first_batches_.push_back(held.batch);
  }
  return held.batch->has(symbol + 1) ? held.batch : std::exchange(held.batch, nullptr);
}

void LiveDisk::add_spills(PageNumber number, std::vector<RecordId>& ids) {
  const store::Page* page = store_.peek(number);
  const std::size_t before = ids.size();
  for (auto id = misfits_.lower_bound(record_id(number, 0));
       id != misfits_.end() && page_of(*id) == number;) {
    if (fits(*id)) {
      id = misfits_.erase(id);
    } else {
      ids.push_back(*id++);
    }
  }
  for (std::size_t slot = table_->slots_of(number); page != nullptr && slot < page->slot_count(); ++slot) {
    if (page->holds(slot)) ids.push_back(record_id(number, slot));
  }
  spills_by_page_[number] = static_cast<std::uint16_t>(ids.size() - before);
}

std::vector<RecordId> LiveDisk::spills_among(std::uint32_t first, std::uint32_t end) {
  const std::uint64_t pages = store_.page_count();
  spills_by_page_.resize(pages);
  const auto pass_at = [&](std::uint32_t step) { return step * kSpillsInTurn / steps(); };
  const auto page_at = [&](std::uint32_t step) {
    return static_cast<PageNumber>(step * kSpillsInTurn % steps() * pages / steps());
  };
  // Unless the disk has jumped, it goes on from where it was, since the pages may have become more.
  if (std::exchange(next_step_, end % steps()) != first) next_spills_ = page_at(first);
  std::vector<RecordId> ids;
  if (pass_at(first) != pass_at(end)) {
    for (; next_spills_ < pages; ++next_spills_) add_spills(next_spills_, ids);
    next_spills_ = 0;
  }
  for (; next_spills_ < page_at(end); ++next_spills_) add_spills(next_spills_, ids);
  return ids;
}

FrameWork LiveDisk::take(std::uint32_t first, std::uint32_t count, double air, std::size_t frame_bytes,
                         Instant now) {
  const live_code::StripeShape shape = table_->shape();
  std::vector<DueSymbol> symbols;
  for (std::uint32_t step = first; step < first + count; ++step) {
    const auto stripe = static_cast<std::uint16_t>(step % table_->stripes());
    const auto index =
        static_cast<live_code::SymbolIndex>((step / table_->stripes() + stripe) % shape.symbols());
    if (index < shape.rows) {
      symbols.push_back({{table_->name(), store_.version(), stripe, index},
                         TableRows(store_, table_, stripe * shape.rows + index, 1)});
    } else {
      const std::shared_ptr<ParityBatch> batch = parity_for(stripe, index, air, now);
      symbols.push_back({{table_->name(), batch->version(), stripe, index}, batch});
    }
  }
  // Once nothing else holds a batch, its work is over.
  for (; !first_batches_.empty() && first_batches_.front().use_count() == 1; first_batches_.pop_front())
    std::ranges::copy(first_batches_.front()->spilled(), std::inserter(misfits_, misfits_.end()));
  std::vector<TableRows::Spill> spills;
  for (const RecordId id : spills_among(first, first + count))
    spills.push_back({id, store_.page(page_of(id))});
  std::vector<GroupCoder> coders;
  for (GroupSet groups = table_->groups(); groups != 0;)
    coders.emplace_back(store_, models_, take_lowest(groups));

  const std::size_t record_bytes = table_->packing().record_bytes();
  const double bytes = count * symbol_bytes() + static_cast<double>(spills.size() * record_bytes);
  auto code = [symbols = std::move(symbols), spills = std::move(spills), coders = std::move(coders),
               version = store_.version(),
               records_in_frame =
                   std::clamp<std::size_t>(frame_bytes / record_bytes, 1, kSlotsPerPage)]() mutable {
    std::vector<Bytes> frames;
    for (const DueSymbol& due : std::exchange(symbols, {})) frames.push_back(write_due_symbol(due, spills));
    write_spills(std::move(spills), version, coders, records_in_frame, frames);
    return frames;
  };
  return {std::move(code), bytes};
}

}  // namespace kestrel::broadcast
