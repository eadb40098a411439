// How some groups' records lie in the rows and stripes of the live code.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/record/layout.h"
#include "base/record/section.h"
#include "format/live_code/packing.h"
#include "format/live_code/symbol.h"

namespace kestrel::live_code {

/// The table holds the first few slots of each page, and a slot's position counts those before it. Positions
/// fill rows, and rows fill stripes. A strand is the records at one place in each row of a stripe.
class Table {
 public:
  /// Where a record lies.
  struct Place {
    std::uint32_t strand = 0;  ///< Its stripe times the records in a row, plus its place in the row.
    SymbolIndex row = 0;       ///< In its stripe.
  };

  /// `slots` has how many it holds of each page, and they must not all be zero. A stripe has no more rows
  /// than `shape`, and parity in proportion.
  Table(GroupSet groups, const Packing& packing, std::span<const std::uint16_t> slots,
        std::size_t records_in_row, StripeShape shape);
  /// Reads what bytes() gave. Throws FormatError.
  explicit Table(ByteView bytes);

  [[nodiscard]] const Bytes& bytes() const { return bytes_; }
  [[nodiscard]] TableName name() const { return name_; }
  /// All are of one section.
  [[nodiscard]] GroupSet groups() const { return groups_; }
  [[nodiscard]] Section section() const {
    return section_of(static_cast<GroupIndex>(std::countr_zero(groups_)));
  }
  /// Whether its cells are those groups' fields, in order.
  [[nodiscard]] bool suits(const Layout& layout) const;
  [[nodiscard]] const Packing& packing() const { return packing_; }
  [[nodiscard]] StripeShape shape() const { return shape_; }

  [[nodiscard]] std::uint32_t records_in_row() const { return records_in_row_; }
  [[nodiscard]] std::uint32_t records_in_stripe() const { return records_in_row_ * shape_.rows; }
  [[nodiscard]] std::size_t row_bytes() const { return records_in_row_ * packing_.record_bytes(); }
  [[nodiscard]] std::uint32_t positions() const { return runs_.back().position; }
  [[nodiscard]] std::uint32_t stripes() const { return (positions() - 1) / records_in_stripe() + 1; }

  [[nodiscard]] std::size_t slots_of(PageNumber page) const { return run_of(page).slots; }
  /// The first stripe that holds any of a page, and the one after the last.
  [[nodiscard]] std::pair<std::uint32_t, std::uint32_t> stripes_of(PageNumber page) const;
  /// Nothing if the table does not hold the slot.
  [[nodiscard]] std::optional<Place> place_of(RecordId id) const;
  /// Past the last position, it gives an id above all that the table holds.
  [[nodiscard]] RecordId id_at(std::uint32_t position) const;
  [[nodiscard]] std::uint32_t position_of(Place place) const;

  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  /// Pages of which the table holds equally many slots. The last run has none, and no end.
  struct Run {
    PageNumber page = 0;
    std::uint32_t position = 0;
    std::uint32_t slots = 0;
  };

  [[nodiscard]] const Run& run_of(PageNumber page) const;

  Bytes bytes_;
  TableName name_ = 0;
  GroupSet groups_ = 0;
  Packing packing_{std::vector<Cell>()};
  std::uint32_t records_in_row_ = 1;
  StripeShape shape_;
  std::vector<Run> runs_{1};
};

}  // namespace kestrel::live_code
