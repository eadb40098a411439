#include "terminal/proposer/draft.h"
#include "terminal/valuation/cells.h"

namespace kestrel::proposer {
namespace {

using namespace valuation;

/// The rows whose amounts one choice negates, by their written signs.
struct Negated {
  std::vector<std::size_t> plain;
  std::vector<std::size_t> with_minus;
  bool is_cash = false;
};

/// With the sign that the file gives it. Cash with no quantity is worth its value.
double written_amount(const RowReading& use) {
  const double quantity = use.quantity ? use.quantity->approximate() : 0;
  return quantity == 0 && (!use.quantity || use.effect == Effect::kCash) ? use.value.value_or(0) : quantity;
}

/// The row's word in a column of sides, if that negates it.
std::string negating_side_of(const Draft& draft, std::size_t index) {
  const RowReading& use = draft.reading->rows[index];
  const std::vector<Column>& columns = draft.table_of(use).columns;
  for (std::size_t number = 0; number < columns.size(); ++number) {
    if (columns[number].role != Role::kListed) continue;
    const auto [key, rule] = listing_of(columns[number], draft.sheet.rows[index].cell(number), use.quantity,
                                        draft.reading->decimal_mark);
    if (rule != nullptr && rule->effect == Effect::kMinus) return columns[number].header + ":" + key;
  }
  return {};
}

/// The value, line or title that negates the row. Empty if nothing does, or only a choice on this very
/// quantity.
std::string negator_of(const Draft& draft, std::size_t index) {
  const RowReading& use = draft.reading->rows[index];
  if (use.effect != Effect::kMinus && use.effect != Effect::kCash) return {};
  if (std::string side = negating_side_of(draft, index); !side.empty()) return side;
  if (const Rule* rule = rule_of(draft.layout, use); rule != nullptr && rule->effect == Effect::kOwed)
    return use.own_key().wording;
  return use.effect == Effect::kMinus && use.is_in_section ? Rule{Effect::kMinusBelow}.text() : "";
}

std::map<std::string, Negated> negated_rows(const Draft& draft) {
  std::map<std::string, Negated> negated;
  for (std::size_t index = 0; index < draft.reading->rows.size(); ++index) {
    const RowReading& use = draft.reading->rows[index];
    if (!use.holding) continue;
    const auto add = [&](const std::string& negator, double amount) {
      if (negator.empty()) return;
      Negated& rows = negated[folded(negator)];
      rows.is_cash = use.effect == Effect::kCash;
      if (amount != 0) (amount > 0 ? rows.plain : rows.with_minus).push_back(index);
    };
    add(negator_of(draft, index), written_amount(use));
    const std::vector<Column>& columns = draft.table_of(use).columns;
    for (std::size_t number = 0; number < columns.size(); ++number) {
      if (columns[number].role != Role::kSubtract) continue;
      if (const auto figure = figure_in(draft.sheet.rows[index].cell(number), draft.reading->decimal_mark))
        add(columns[number].header + ":", figure->amount.approximate());
    }
  }
  return negated;
}

/// Whether only a choice on this row makes it a short or a debt.
bool has_supplied_sign(const Draft& draft, std::size_t index) {
  const RowReading& use = draft.reading->rows[index];
  const auto own = own_choice_in(draft.layout.rows, use);
  return use.holding && own != draft.layout.rows.end() &&
         (own->second.makes_short() || own->second.effect == Effect::kOwed) && written_amount(use) > 0 &&
         use.value.value_or(0) >= 0 && use.section_rule != Effect::kMinusBelow &&
         negating_side_of(draft, index).empty();
}

/// A short that is closed and bought long leaves the row that it had, so a supplied sign holds only for the
/// file that was shown.
void doubt_signs_of_other_files(Draft& draft) {
  std::erase_if(draft.layout.signs, [](const std::string& sign) { return sign.starts_with(kSuppliedFor); });
  std::string file;
  for (std::size_t index = 0; index < draft.reading->rows.size() && !draft.layout.rows.empty(); ++index) {
    if (!has_supplied_sign(draft, index)) continue;
    if (file.empty()) file = folded(std::string(kSuppliedFor) + " " + portfolio_id("", draft.sheet));
    Rule rule = *rule_of(draft.layout, draft.reading->rows[index]);
    if (rule.open || draft.base.signs.contains(file) || draft.used.contains(draft.line_id(index))) continue;
    rule.open = true;
    set_own_rule(draft, index,
                 {rule, "the file has changed, and does not show this row's sign. Is it the same?"});
  }
  if (!file.empty()) draft.layout.signs.insert(file);
}

}  // namespace

void doubt_signs(Draft& draft) {
  if (is_named(draft.reading->portfolio)) doubt_signs_of_other_files(draft);
  for (const auto& [negator, rows] : negated_rows(draft)) {
    const std::string plus = negator + " positive";
    const std::string minus = negator + " negative";
    // Zeros settle only the sign that cannot mislead: none on a sale, and a minus on a debt.
    const bool are_zeros = rows.plain.empty() && rows.with_minus.empty();
    const bool most_have_minus = are_zeros ? rows.is_cash : rows.with_minus.size() > rows.plain.size();
    const bool is_minus_usual =
        draft.base.signs.contains(minus) || (most_have_minus && !draft.base.signs.contains(plus));
    for (const std::size_t index : is_minus_usual ? rows.plain : rows.with_minus)
      reopen_row(draft, index,
                 "it is taken off, though its sign is not the usual one. Is it a reversal or a credit?");
    const bool has_minus =
        rows.plain.empty() == rows.with_minus.empty() ? is_minus_usual : rows.plain.empty();
    draft.layout.signs.erase(has_minus ? plus : minus);
    draft.layout.signs.insert(has_minus ? minus : plus);
  }
}

}  // namespace kestrel::proposer
