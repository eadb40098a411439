// The market's schema, and how its records are spelled.
#pragma once

#include "lab/workload/generate/text_file.h"
#include "lab/workload/generate/universe.h"

namespace kestrel::lab::generate {

inline constexpr std::string_view kPriceFields = R"("bid","ask","last")";

inline constexpr std::string_view kMarketValuation =
    R"({"price": ["last", "bid"], "currency": "currency", "multiplier": "multiplier", "name": "name"})";

void write_market_schema(TextFile& out);
std::string csv_header();
std::string csv_row(const Universe& universe, std::size_t index);

/// The name and the spelling of each field that has a value, the key first.
std::vector<std::pair<std::string_view, std::string>> named_cells(const Universe& universe,
                                                                  std::size_t index);
std::string_view live_field_name(std::size_t field);
/// Appends at most 20 characters, and none for a negative value.
void append_live(std::string& text, std::size_t field, std::int64_t value);

/// Members of a batch's "set" object: a whole record, or the fields that differ from `before`.
std::string json_listing(const Universe& universe, std::size_t index);
std::string json_update(const Universe& universe, std::size_t index, const LiveValues& before);

}  // namespace kestrel::lab::generate
