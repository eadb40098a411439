#include "lab/workload/generate/market_fields.h"

#include "lab/workload/generate/naming.h"

namespace kestrel::lab::generate {
namespace {

struct FieldLayout {
  std::string_view name;
  std::string_view type;
  int width;
};

/// The last kLiveFields of them follow the order of Live.
constexpr auto kFields = std::to_array<FieldLayout>({
    {"symbol", "text", 20},
    {"isin", "text", 12},
    {"name", "text", 48},
    {"kind", "text", 4},
    {"venue", "text", 4},
    {"currency", "text", 3},
    {"status", "text", 1},
    {"underlying", "text", 8},
    {"expiry", "timestamp", 8},
    {"strike", "decimal", 4},
    {"multiplier", "int", 4},
    {"previous_close", "decimal", 4},
    {"open_interest", "int", 4},
    {"bid", "decimal", 8},
    {"ask", "decimal", 8},
    {"last", "decimal", 8},
    {"high", "decimal", 4},
    {"low", "decimal", 4},
    {"bid_size", "int", 4},
    {"ask_size", "int", 4},
    {"last_size", "int", 4},
    {"volume", "int", 8},
    {"sequence", "int", 8},
    {"exchange_time", "timestamp", 8},
    {"receive_time", "timestamp", 8},
});
constexpr std::size_t kFirstLiveField = kFields.size() - kLiveFields;
constexpr std::array kKindCodes = {"EQ", "FUND", "BOND", "FUT", "CALL", "PUT"};
constexpr std::array kMultipliers = {1, 1, 10, 1000, 100, 100};

std::string spell_live(std::size_t field, std::int64_t value) {
  std::string text;
  append_live(text, field, value);
  return text;
}

std::string spell_whole(std::int64_t number) { return spell_live(kVolume, number); }
std::string spell_price(std::int64_t price) { return spell_live(kLast, price); }

std::array<std::string, kFields.size()> cells_of(const Universe& universe, std::size_t index) {
  const Instrument& instrument = universe.instruments[index];
  const Family& family = universe.families[instrument.family];
  const auto kind = static_cast<std::size_t>(instrument.kind);
  const bool dated = instrument.expiry != 0;
  std::array<std::string, kFields.size()> cells = {
      key_of(family, instrument),
      isin_of(family, instrument, universe.first_serial + index),
      name_of(family, instrument),
      kKindCodes[kind],
      std::string(kVenues[family.venue].code),
      std::string(kVenues[family.venue].currency),
      instrument.halted ? "H" : "T",
      dated ? family.ticker : "",
      spell_whole(dated ? instrument.expiry * kNanosecondsPerDay : -1),
      spell_price(instrument.is_option() ? instrument.strike : -1),
      spell_whole(kMultipliers[kind]),
      spell_price(instrument.previous_close),
      spell_whole(instrument.open_interest)};
  for (std::size_t field = 0; field < kLiveFields; ++field) {
    cells[kFirstLiveField + field] = spell_live(field, instrument.live[field]);
  }
  return cells;
}

void add_member(std::string& object, std::size_t field, std::string_view cell) {
  fmt::format_to(std::back_inserter(object), R"({}"{}":"{}")", object.empty() ? "" : ",", kFields[field].name,
                 cell);
}

}  // namespace

void write_market_schema(TextFile& out) {
  out.print(R"({{"key": "symbol", "groups": [[{},"currency","multiplier"]],)", kPriceFields);
  out.print("\n\"valuation\": {},\n\"fields\": [", kMarketValuation);
  for (const char* comma = ""; const FieldLayout& field : kFields) {
    out.print("{}\n  {{\"name\": \"{}\", \"type\": \"{}\", {}\"width\": {}}}", std::exchange(comma, ","),
              field.name, field.type, field.type == "decimal" ? "\"scale\": 4, " : "", field.width);
  }
  out.print("\n]}}\n");
}

std::string csv_header() {
  std::string header;
  for (const FieldLayout& field : kFields)
    header += fmt::format("{}{}", header.empty() ? "" : ",", field.name);
  return header;
}

std::string csv_row(const Universe& universe, std::size_t index) {
  return fmt::to_string(fmt::join(cells_of(universe, index), ","));
}

std::vector<std::pair<std::string_view, std::string>> named_cells(const Universe& universe,
                                                                  std::size_t index) {
  std::vector<std::pair<std::string_view, std::string>> named;
  for (std::size_t field = 0; std::string & cell : cells_of(universe, index)) {
    if (!cell.empty()) named.emplace_back(kFields[field].name, std::move(cell));
    ++field;
  }
  return named;
}

std::string_view live_field_name(std::size_t field) { return kFields[kFirstLiveField + field].name; }

void append_live(std::string& text, std::size_t field, std::int64_t value) {
  if (value < 0) return;
  const fmt::format_int whole(field <= kLow ? value / kUnit : value);
  text.append(whole.data(), whole.size());
  if (field > kLow) return;
  const fmt::format_int fraction(kUnit + value % kUnit);  // Its leading 1 keeps the zeros.
  text.append(1, '.').append(fraction.data() + 1, fraction.size() - 1);
}

std::string json_listing(const Universe& universe, std::size_t index) {
  const auto cells = cells_of(universe, index);
  std::string object;
  for (std::size_t field = 1; field < cells.size(); ++field) {
    if (!cells[field].empty()) add_member(object, field, cells[field]);
  }
  return fmt::format(R"("{}":{{{}}})", cells[0], object);
}

std::string json_update(const Universe& universe, std::size_t index, const LiveValues& before) {
  const Instrument& instrument = universe.instruments[index];
  std::string object;
  for (std::size_t field = 0; field < kLiveFields; ++field) {
    if (instrument.live[field] == before[field]) continue;
    add_member(object, kFirstLiveField + field, spell_live(field, instrument.live[field]));
  }
  return fmt::format(R"("{}":{{{}}})", key_of(universe.families[instrument.family], instrument), object);
}

}  // namespace kestrel::lab::generate
