// The market's schema, and how its records are spelled.
#pragma once

#include "lab/workload/generate/text_file.h"
#include "lab/workload/generate/universe.h"

namespace kestrel::lab::generate {

inline constexpr std::string_view kPriceFields = R"("bid","ask","last")";

void write_market_schema(TextFile& out);
std::string csv_header();
std::string csv_row(const Universe& universe, std::size_t index);

/// Members of a batch's "set" object: a whole record, or the fields that differ from `before`.
std::string json_listing(const Universe& universe, std::size_t index);
std::string json_update(const Universe& universe, std::size_t index, const LiveValues& before);

}  // namespace kestrel::lab::generate
