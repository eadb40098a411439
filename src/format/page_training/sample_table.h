// Made-up columns for the codecs' tests, each of which calls for another part of the codecs.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <random>

#include "base/record/column.h"
#include "base/record/schema.h"
#include "format/page_codec/check_digit.h"

namespace kestrel::page_training {

class SampleTable {
 public:
  explicit SampleTable(std::uint64_t seed) : random_(seed) {}

  static std::vector<Field> fields() {
    using enum FieldType;
    return {{"key", kText},         {"strike", kDecimal, 2}, {"bid", kDecimal, 4}, {"ask", kDecimal, 4},
            {"size", kInt},         {"sent", kTimestamp},    {"counter", kInt},    {"extreme", kInt},
            {"expiry", kTimestamp}, {"venue", kText},        {"name", kText},      {"code", kText},
            {"blob", kBytes},       {"never", kInt}};
  }

  Row next_row() {
    if (below(30) == 0) start_family();
    strike_ += 250;
    const std::int64_t bid = 500 * (20 + below(400));
    const std::int64_t sent = kNow - below(1'000'000'000'000);
    const std::string code = fmt::format("XS{:09}", below(1'000'000'000));
    return {fmt::format("{}{:08}C", ticker_, strike_),
            strike_,
            bid,
            bid + 500,
            below(5) == 0   ? Value()
            : below(4) == 0 ? below(1000)
                            : 100 * below(30),
            sent,
            (sent - kNow) / 1'000'000 + 5'000'000,
            std::array{INT64_MIN, INT64_MAX, std::int64_t{0}, std::int64_t{-1}, below(INT64_MAX)}[below(5)],
            kNow / kDay * kDay + day_ * kDay,
            venue_,
            below(50) == 0
                ? ""
                : fmt::format("{} {} Trust {} Call", ticker_, venue_, static_cast<double>(strike_) / 100),
            below(20) == 0 ? code : code + page_codec::check_digit(page_codec::CheckRule::kLuhn, code),
            below(10) == 0 ? Value() : letters(below(3) == 0 ? below(60) : 24, 0, 256),
            Value()};
  }

  /// Some of its slots are empty.
  std::vector<Column> next_page(std::size_t slots) {
    std::vector<Column> columns;
    for (const Field& field : fields()) columns.emplace_back(is_textual(field.type)).grow(slots);
    for (std::size_t slot = 0; slot < slots; ++slot) {
      if (below(25) == 0) continue;
      const Row row = next_row();
      for (std::size_t field = 0; field < row.size(); ++field) columns[field].set(slot, row[field]);
    }
    return columns;
  }

  /// Any value of a type, with little pattern.
  Value wild_value(bool textual) {
    if (below(6) == 0) return {};
    if (!textual) return static_cast<std::int64_t>(random_()) >> below(64);
    const int kinds = below(2) == 0 ? 5 : 200;
    const char first = below(2) == 0 ? '.' : 0;
    return letters(below(below(20) == 0 ? 300 : 12), first, kinds);
  }

  std::int64_t below(std::int64_t count) { return static_cast<std::int64_t>(random_() % count); }

  std::string letters(std::int64_t count, int first, int kinds) {
    std::string text(count, ' ');
    for (char& letter : text) letter = static_cast<char>(first + below(kinds));
    return text;
  }

 private:
  static constexpr std::int64_t kNow = 1'800'000'000'000'000'000;
  static constexpr std::int64_t kDay = 86'400'000'000'000;

  void start_family() {
    ticker_ = letters(4, 'A', 26);
    venue_ = std::array{"Lisbon", "Oslo", "Zürich"}[below(3)];
    strike_ = 250 * below(100);
    day_ = 7 * below(20);
  }

  std::mt19937_64 random_;
  std::string ticker_ = "A";
  std::string venue_ = "Oslo";
  std::int64_t strike_ = 0;
  std::int64_t day_ = 0;
};

}  // namespace kestrel::page_training
