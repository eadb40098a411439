// One row of a table of holdings, while the file is being accounted for.
#pragma once

#include "terminal/valuation/figures.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {

struct Entry {
  enum class Role : std::uint8_t {
    kHolding,  ///< Or what may be one.
    kNote,
    kTotal,         ///< Labelled as one.
    kPerhapsTotal,  ///< A holding, unless it adds up other rows.
    kLot,           ///< Part of a position that has a row of its own.
  };
  const csv::StoredRow* row = nullptr;
  const ColumnMap* layout = nullptr;
  Role role = Role::kHolding;
  valuation::Holding holding;
  std::optional<valuation::Amount> quantity;
  std::optional<valuation::Amount> value;  ///< As the file gives it.
  std::string value_currency;
  std::optional<valuation::Amount> cost;
  bool shows_side = false;  ///< Its gain is that of the side that it is read as.
  bool closes = false;      ///< It is a trade that reduces a position.
  /// Whether an alias can say what the line is. It cannot supply a quantity or a side.
  bool takes_alias = true;
  bool takes_alias_by_symbol = true;

  [[nodiscard]] std::string_view cell(Column column) const {
    const bool ignored = column && layout->meaning(*column) == Meaning::kIgnored;
    return ignored || csv::is_placeholder(row->cell(column)) ? std::string_view() : row->cell(column);
  }
  [[nodiscard]] bool is_counted() const {
    return (role == Role::kHolding || role == Role::kPerhapsTotal) && quantity;
  }
  /// Bonds are mostly held in round thousands.
  [[nodiscard]] bool may_be_face_value() const;
  /// By --only.
  [[nodiscard]] bool is_filtered_out() const {
    const std::string_view group = row->cell(layout->filter);
    return !is_blank(group) && group != layout->wanted;
  }
  /// Leaves the line unvalued, whatever the aliases say, and shows its text.
  void doubt(std::string_view reason);
};

/// The counted instruments of one table.
using Lines = std::vector<Entry*>;
/// Rows that are no holdings, each with the reason why it makes the total partial.
using RowDoubts = std::map<const csv::StoredRow*, std::string>;

/// The row's value, or else its quantity times its price.
std::optional<valuation::Amount> worth_of(const Entry& entry, const Figures& figures);
valuation::Amount sum_of(std::span<Entry* const> entries);
/// Whether the cost of `whole` is that of the parts together, in all or by the unit. Nothing if one has none.
std::optional<bool> costs_add_up(const Entry& whole, std::span<Entry* const> parts);

/// Reads each row by itself. Throws InputError for one that has too many cells or a spoilt quantity.
void read_entries(const Table& table, const Figures& figures, std::vector<Entry>& entries);

}  // namespace kestrel::holdings_file
