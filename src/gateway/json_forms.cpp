#include "gateway/json_forms.h"

#include <nlohmann/json.hpp>

#include "record/basics.h"

namespace kestrel {
namespace {

using Json = nlohmann::ordered_json;

std::string one_line(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

double milliseconds(Duration span) {
  return static_cast<double>(span.count() / 1000) / 1000;
}  // NOLINT(bugprone-integer-division)

Json or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }
Json or_null(const std::optional<Amount>& amount, unsigned least_places = 0) {
  return amount ? Json(amount->text(least_places)) : Json();
}

Json stamped(const Stamp& stamp) {
  return {{"state", "live"},
          {"lineage", stamp.lineage},
          {"version", stamp.version},
          {"time_ns", to_text(stamp.time)},
          {"age_ms", milliseconds(stamp.age)},
          {"silent_publishers", stamp.silent_publishers}};
}

Json describe(const std::vector<FieldInfo>& fields) {
  Json list = Json::array();
  for (const FieldInfo& field : fields) {
    list.push_back({{"name", field.name},
                    {"type", name_of(field.type)},
                    {"scale", field.scale},
                    {"group", field.group}});
  }
  return list;
}

Json describe(const Position& position) {
  const Holding& holding = *position.holding;
  return {{"line", holding.line},
          {"symbol", holding.symbol},
          {"key", holding.kind == Holding::Kind::kInstrument ? Json(holding.key) : Json()},
          {"cash", holding.kind == Holding::Kind::kCash},
          {"name", or_null(holding.name)},
          {"matched_name", or_null(position.matched_name)},
          {"quantity", holding.quantity.text()},
          {"price", or_null(position.price, 2)},
          {"price_field", or_null(position.price_field)},
          {"multiplier", or_null(position.multiplier)},
          {"currency", or_null(position.currency)},
          {"value", or_null(position.value, 2)},
          {"problem", or_null(position.problem)}};
}

}  // namespace

std::string to_json(const Answer& answer) {
  Json json = stamped(answer.stamp);
  json["fields"] = describe(answer.fields);
  Json& records = json["records"] = Json::array();
  for (const Record& record : answer.records) {
    Json values = record.present ? Json::object() : Json();
    for (std::size_t column = 0; column < record.cells.size(); ++column) {
      const Cell& cell = record.cells[column];
      values[answer.fields[column].name] =
          std::holds_alternative<std::monostate>(cell) ? Json() : Json(to_text(cell));
    }
    records.push_back({{"key", record.key}, {"values", std::move(values)}});
  }
  return one_line(json);
}

std::string to_json(const Progress& progress) {
  return one_line(
      {{"state", name_of(progress.readiness)},
       {"cause", name_of(progress.cause)},
       {"reason", progress.reason},
       {"records_held", progress.records_held},
       {"records_wanted", progress.records_wanted},
       {"expected_wait_ms",
        progress.expected_wait > Duration{} ? Json(milliseconds(progress.expected_wait)) : Json()}});
}

std::string to_json(const Valuation& valuation, const Portfolio& portfolio) {
  Json json = stamped(valuation.stamp);
  json["partial"] = valuation.unvalued > 0;
  json["unvalued"] = valuation.unvalued;
  json["skipped_lines"] = portfolio.skipped_lines;
  for (const char* list : {"totals", "conversions", "positions"}) json[list] = Json::array();
  for (const Total& total : valuation.totals) {
    json["totals"].push_back({{"currency", or_null(total.currency)},
                              {"value", total.value.text(2)},
                              {"positions", total.positions}});
  }
  for (const Conversion& conversion : valuation.conversions) {
    json["conversions"].push_back(
        {{"from", or_null(conversion.from)}, {"to", conversion.to}, {"rate", or_null(conversion.rate)}});
  }
  Json& positions = json["positions"];
  for (const Position& position : valuation.positions) positions.push_back(describe(position));
  return one_line(json);
}

std::string to_json(const FeedInfo& feed) {
  const Json valuation = Json::parse(feed.valuation, nullptr, false);
  return one_line({{"schema_version", feed.schema_version},
                   {"fields", describe(feed.fields)},
                   {"valuation", valuation.is_discarded() ? Json() : valuation}});
}

std::string to_json(const TerminalStatus& status) {
  Json json = stamped(status.stamp);
  json.erase("silent_publishers");
  json["state"] = name_of(status.progress.readiness);
  json["cause"] = name_of(status.progress.cause);
  json["reason"] = status.progress.reason;
  json["cycle_ms"] = milliseconds(status.cycle);
  json["clock_skew_ms"] = milliseconds(status.clock_skew);
  json["warnings"] = status.warnings;
  for (const Reading& reading : status.readings) json["readings"][std::string(reading.name)] = reading.value;
  return one_line(json);
}

std::string failure_json(std::string_view state, std::string_view reason) {
  return one_line({{"state", state}, {"reason", reason}});
}

}  // namespace kestrel
