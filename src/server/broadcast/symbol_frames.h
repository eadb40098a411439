// Codes the live code's symbols from snapshots of pages, so that it can be done off the sending thread.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "format/live_code/table.h"
#include "server/store/store.h"

namespace kestrel::broadcast {

using TablePointer = std::shared_ptr<const live_code::Table>;

/// A page's columns for a packing's cells, good while the page is.
ColumnRefs columns_of(const store::Page& page, const live_code::Packing& packing);

/// Some rows of a table, as their pages stood when this was made.
class TableRows {
 public:
  /// Rows count through all the stripes.
  TableRows(const store::Store& store, TablePointer table, std::uint32_t first_row, std::uint32_t rows);

  struct Spill {
    RecordId id = 0;
    store::PagePointer page;
  };
  /// The rows, end to end. It appends the records that do not fit.
  [[nodiscard]] Bytes pack(std::vector<Spill>& spills) const;

 private:
  struct Run {
    store::PagePointer page;  ///< Null if it is closed.
    RecordId first = 0;
    std::uint32_t slots = 0;
  };

  TablePointer table_;
  std::uint32_t rows_;
  std::vector<Run> runs_;
};

/// A stripe's next few symbols of parity. Packing the stripe is most of the work, so they share it, and all
/// bear the version at which the first was due.
class ParityBatch {
 public:
  ParityBatch(const store::Store& store, const TablePointer& table, std::uint32_t stripe,
              live_code::SymbolIndex first, std::size_t count);

  [[nodiscard]] Version version() const { return version_; }
  [[nodiscard]] bool has(std::size_t symbol) const { return symbol >= first_ && symbol < first_ + count_; }
  // Any thread may call these.
  ByteView bytes_of(live_code::SymbolIndex symbol);
  const std::vector<RecordId>& spilled();

 private:
  void make();

  Version version_;
  live_code::StripeShape shape_;
  live_code::SymbolIndex first_;
  std::size_t count_;
  std::once_flag made_;
  std::optional<TableRows> rows_;  ///< Until then.
  std::vector<Bytes> parity_;
  std::vector<RecordId> spilled_;
};

}  // namespace kestrel::broadcast
