#include "tools/cli/daemon_replies.h"

#include <nlohmann/json.hpp>

#include "base/record/basics.h"

namespace kestrel::cli {
namespace {

using Json = nlohmann::json;

/// name_of() throws past the last value.
template <class Enum>
Enum named(const Json& name) {
  for (std::uint8_t number = 0;; ++number) {
    if (name_of(static_cast<Enum>(number)) == name.get<std::string>()) return static_cast<Enum>(number);
  }
}

std::string text_in(const Json& json) { return json.is_null() ? "" : json.get<std::string>(); }

std::optional<valuation::Amount> amount_in(const Json& json) {
  return valuation::Amount::parse(text_in(json));
}

Duration span_in(const Json& milliseconds) {
  return milliseconds.is_null() ? Duration{} : from_seconds(milliseconds.get<double>() / 1000);
}

Stamp stamp_in(const Json& json) {
  return {json.at("lineage"), json.at("version"),
          Timestamp(Duration(std::stoll(text_in(json.at("time_ns"))))), span_in(json.at("age_ms")),
          json.at("silent_publishers")};
}

Record record_in(const Json& json, const std::vector<FieldInfo>& fields) {
  const Json& values = json.at("values");
  Record record{json.at("key"), !values.is_null()};
  if (!record.present) return record;
  for (const FieldInfo& field : fields) {
    const Json& value = values.at(field.name);
    record.cells.push_back(value.is_null() ? Cell() : Cell(text_in(value)));
  }
  return record;
}

valuation::Position position_in(const Json& json, const valuation::Holding& holding) {
  return {.holding = &holding,
          .matched_name = text_in(json.at("matched_name")),
          .price = amount_in(json.at("price")),
          .price_field = text_in(json.at("price_field")),
          .multiplier = amount_in(json.at("multiplier")),
          .currency = text_in(json.at("currency")),
          .value = amount_in(json.at("value")),
          .problem = text_in(json.at("problem"))};
}

}  // namespace

Progress progress_from_json(const std::string& text) {
  const Json json = Json::parse(text);
  if (json.at("state") == "live") return {};
  if (!json.contains("cause")) throw InputError(text_in(json.at("reason")));
  return {named<Readiness>(json.at("state")),
          named<Cause>(json.at("cause")),
          json.at("reason"),
          json.at("records_held"),
          json.at("records_wanted"),
          span_in(json.at("expected_wait_ms"))};
}

Answer answer_from_json(const std::string& text) {
  const Json json = Json::parse(text);
  Answer answer{.stamp = stamp_in(json), .more = json.at("more")};
  for (const Json& field : json.at("fields")) {
    answer.fields.push_back(
        {field.at("name"), named<FieldInfo::Type>(field.at("type")), field.at("scale"), field.at("group")});
  }
  for (const Json& record : json.at("records")) answer.records.push_back(record_in(record, answer.fields));
  return answer;
}

valuation::Valuation valuation_from_json(const std::string& text, const valuation::Portfolio& portfolio) {
  const Json json = Json::parse(text);
  valuation::Valuation valuation{.stamp = stamp_in(json), .unvalued = json.at("unvalued")};
  for (const Json& total : json.at("totals")) {
    valuation.totals.push_back(
        {text_in(total.at("currency")), amount_in(total.at("value")).value(), total.at("positions")});
  }
  for (const Json& conversion : json.at("conversions")) {
    valuation.conversions.push_back(
        {text_in(conversion.at("from")), conversion.at("to"), amount_in(conversion.at("rate"))});
  }
  const Json& positions = json.at("positions");
  if (positions.size() != portfolio.holdings.size())
    throw InputError("the daemon reads this file differently. Is it of another release?");
  for (std::size_t row = 0; row < positions.size(); ++row)
    valuation.positions.push_back(position_in(positions[row], portfolio.holdings[row]));
  return valuation;
}

}  // namespace kestrel::cli
