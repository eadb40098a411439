#include "tools/importer/flat_multiplier.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/record/text.h"
#include "tools/importer/record_maker.h"
#include "tools/importer/row_lots.h"

namespace kestrel::importer {
namespace {

enum class Look : std::uint8_t { kHasOwn, kPlain, kBond, kContract };

Look look_of_text(std::string_view text) {
  // A coupon with a year or a date. A CUSIP whose issue has a letter, alone or in an ISIN. A Eurobond's ISIN.
  static const RE2 kBond(
      R"(\d ?%.*(\b20\d\d\b|\d[/.-]\d\d\b)|\b20\d\d\b.*\d ?%| \d[\d./ ]* \d\d?/\d\d?/\d\d|)"
      R"(\b(US|CA)?\d{3}[\dA-Z]{3}([A-Z][\dA-Z]|\d[A-Z])\d\d?\b|\bXS\d{10}\b)");
  // An option's symbol as the OCC spells it, a strike beside its side, or a future with its date.
  static const RE2 kContract(
      R"([A-Z] *\d{6}[CP]\d{8}\b|\d ?([CP]E|([A-Z]{3})?FUT)\b|\w=F$|)"
      R"((?i:\d (call|put)\b|\b(call|put) \$?\d|\d fut(ures?)?\b|\bfut(ures?)? \w* ?\d))");
  if (RE2::PartialMatch(text, kContract)) return Look::kContract;
  return RE2::PartialMatch(text, kBond) ? Look::kBond : Look::kPlain;
}

std::vector<FieldIndex> fields_in_rule(const Schema& schema, const char* rule) {
  const std::vector<bool> flags = rule_flags(schema, rule);
  std::vector<FieldIndex> fields;
  for (std::size_t field = 0; field < flags.size(); ++field) {
    if (flags[field]) fields.push_back(static_cast<FieldIndex>(field));
  }
  return fields;
}

std::vector<Look> looks_of(const Schema& schema, const RecordSet& records) {
  const std::vector<FieldIndex> multipliers = fields_in_rule(schema, "multiplier");
  std::vector<FieldIndex> texts = fields_in_rule(schema, "identifiers");
  std::ranges::copy(fields_in_rule(schema, "name"), std::back_inserter(texts));
  texts.push_back(kKeyField);
  const auto look_of = [&](const Row& row) {
    const auto is_given = [&](FieldIndex field) { return field < row.size() && has_value(row[field]); };
    if (std::ranges::any_of(multipliers, is_given)) return Look::kHasOwn;
    for (const FieldIndex field : texts) {
      const auto* text = is_given(field) ? std::get_if<std::string>(&row[field]) : nullptr;
      if (const Look look = text != nullptr ? look_of_text(*text) : Look::kPlain; look != Look::kPlain)
        return look;
    }
    return Look::kPlain;
  };
  constexpr std::size_t kShares = 64;
  std::vector<Look> looks(records.size());
  share_out(on_all_cores(), looks.size(), kShares, [&](std::size_t share) {
    for (std::size_t at = looks.size() * share / kShares; at < looks.size() * (share + 1) / kShares; ++at)
      looks[at] = look_of(records.row(at));
  });
  return looks;
}

}  // namespace

std::string doubt_of_flat_multiplier(const Schema& schema, const RecordSet& records,
                                     const std::function<bool(std::size_t)>& is_new) {
  const nlohmann::json rules = nlohmann::json::parse(schema.valuation, nullptr, false);
  if (!rules.is_object() || !rules.contains("default_multiplier")) return "";
  const nlohmann::json& given = rules["default_multiplier"];
  const std::string flat = given.is_string() ? given.get<std::string>() : given.dump();
  const double number = std::strtod(flat.c_str(), nullptr);
  const std::vector<Look> looks = looks_of(schema, records);
  const auto without_own = std::ssize(looks) - std::ranges::count(looks, Look::kHasOwn);
  std::vector<std::string> doubts;
  for (const Look look : {Look::kBond, Look::kContract}) {
    const auto count = std::ranges::count(looks, look);
    // The operator has evidently given the number for this very kind.
    if (count == 0 || (count == without_own && (look == Look::kBond ? number < 1 : number > 1))) continue;
    bool is_known = false;
    for (std::size_t at = 0; at < looks.size() && !is_known; ++at)
      is_known = looks[at] == look && !is_new(at);
    if (is_known) continue;
    const auto first = static_cast<std::size_t>(std::ranges::find(looks, look) - looks.begin());
    doubts.push_back(fmt::format("{} like {}, such as {}", count, look == Look::kBond ? "bonds" : "contracts",
                                 in_quotes(records.key(first))));
  }
  if (doubts.empty()) return "";
  return fmt::format(
      "every record with no multiplier of its own is valued at quantity × price × {}, but the file has some "
      "that "
      "look as if they needed another: {}. Give the file a column of multipliers, such as 0.01 for a bond "
      "that is "
      "priced in percent, and name it as the rules' multiplier. If {} is right for all of them",
      flat, fmt::join(doubts, ", and "), flat);
}

}  // namespace kestrel::importer
