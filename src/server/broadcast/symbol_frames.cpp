#include "server/broadcast/symbol_frames.h"

#include <utility>

namespace kestrel::broadcast {

ColumnRefs columns_of(const store::Page& page, const live_code::Packing& packing) {
  ColumnRefs columns;
  columns.reserve(packing.cells().size());
  for (const live_code::Cell& cell : packing.cells()) columns.push_back(page.columns[cell.field].get());
  return columns;
}

TableRows::TableRows(const store::Store& store, TablePointer table, std::uint32_t first_row,
                     std::uint32_t rows)
    : table_(std::move(table)), rows_(rows) {
  const std::uint32_t end = std::min((first_row + rows) * table_->records_in_row(), table_->positions());
  for (std::uint32_t position = first_row * table_->records_in_row(); position < end;) {
    const RecordId first = table_->id_at(position);
    const auto slots =
        std::min<std::uint32_t>(table_->slots_of(page_of(first)) - slot_of(first), end - position);
    runs_.push_back({store.page(page_of(first)), first, slots});
    position += slots;
  }
}

Bytes TableRows::pack(std::vector<Spill>& spills) const {
  const live_code::Packing& packing = table_->packing();
  const std::size_t width = packing.record_bytes();
  Bytes bytes(rows_ * table_->row_bytes());
  std::size_t done = 0;
  for (const auto& [page, first, slots] : runs_) {
    const ColumnRefs columns = page ? columns_of(*page, packing) : ColumnRefs();
    for (RecordId id = first; page && id < first + slots; ++id) {
      if (!packing.pack(columns, slot_of(id), std::span(bytes).subspan((done + id - first) * width, width)))
        spills.push_back({id, page});
    }
    done += slots;
  }
  return bytes;
}

ParityBatch::ParityBatch(const store::Store& store, const TablePointer& table, std::uint32_t stripe,
                         live_code::SymbolIndex first, std::size_t count)
    : version_(store.version()),
      shape_(table->shape()),
      first_(first),
      count_(std::min<std::size_t>(count, shape_.symbols() - first)),
      rows_(std::in_place, store, table, stripe * shape_.rows, shape_.rows) {}

void ParityBatch::make() {
  std::call_once(made_, [this] {
    std::vector<TableRows::Spill> spills;
    parity_ = live_code::make_parity(shape_, std::exchange(rows_, {}).value().pack(spills), first_, count_);
    std::ranges::transform(spills, std::back_inserter(spilled_), &TableRows::Spill::id);
  });
}

const std::vector<RecordId>& ParityBatch::spilled() {
  make();
  return spilled_;
}

ByteView ParityBatch::bytes_of(live_code::SymbolIndex symbol) {
  make();
  return parity_[symbol - first_];
}

}  // namespace kestrel::broadcast
