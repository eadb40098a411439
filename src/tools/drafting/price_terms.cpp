#include "tools/drafting/price_terms.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/record/text.h"
#include "tools/importer/number_cell.h"

namespace kestrel::drafting {
namespace {

constexpr const char* kOpen = "open";

bool is_plain_number(const std::string& text) { return importer::plain_amount(text, '.') == text; }

}  // namespace

void set_multiplier(nlohmann::ordered_json& rules, const std::vector<std::string>& given,
                    const Schema& schema) {
  for (const std::string& word : given) {
    const std::optional<FieldIndex> field = schema.find(word);
    const FieldType type = field ? schema.fields[*field].type : FieldType::kText;
    if (type == FieldType::kInt || type == FieldType::kDecimal) {
      rules["multiplier"] = word;
    } else if (is_plain_number(word) && !word.starts_with('-') &&
               word.find_first_of("123456789") != std::string::npos) {
      rules["default_multiplier"] = word;
    } else {
      throw InputError(fmt::format("--multiplier {} is neither a field of numbers nor a number above zero",
                                   in_quotes(word)));
    }
  }
}

std::vector<std::string> marks_of(const PriceTerms& terms) {
  if (terms.no_price == std::vector<std::string>{"none"}) return {};
  for (const std::string& mark : terms.no_price) {
    if (!is_plain_number(mark))
      throw InputError(
          fmt::format("--no-price {} is no plain number. Give other marks to --no-value", in_quotes(mark)));
  }
  return terms.no_price;
}

void leave_open(nlohmann::ordered_json& rules, const PriceTerms& terms) {
  if (terms.multiplier.empty()) {
    rules[kOpen]["--multiplier"] =
        "What is quantity times price multiplied by? Give a column, or 1 for shares, or 0.01 for bonds that "
        "are priced in percent";
  }
  if (terms.currency.empty()) {
    rules[kOpen]["--currency"] =
        "What are the prices in? Give as-given for whole units of any currency that the file names, or a "
        "column, or a code such as USD, or GBX for pence";
  }
  if (terms.no_price.empty())
    rules[kOpen]["--no-price"] = "Which numbers stand for no price? Give such as 0 or 0,-1,9999, or none";
}

std::string open_questions(const std::string& rules) {
  const nlohmann::ordered_json json = nlohmann::ordered_json::parse(rules, nullptr, false);
  if (!json.contains(kOpen)) return "";
  std::string lines;
  for (const auto& [option, question] : json[kOpen].items())
    lines += fmt::format("\n  {:<13} {}", option,
                         question.is_string() ? question.get<std::string>() : question.dump());
  return lines;
}

}  // namespace kestrel::drafting
