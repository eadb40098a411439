// Holdings, and how far the reading of their file is settled.
#pragma once

#include "terminal/valuation/layout.h"

namespace kestrel::valuation {

/// An alias is a key if the feed has that key, and otherwise any identifier.
inline constexpr std::string_view kMeansAlias = "alias";

struct Holding {
  enum class Kind : std::uint8_t {
    kInstrument,  ///< `key` is looked up in the feed.
    kCash,        ///< `key` is its currency. The quantity is its value.
    kUnclear,
  };
  std::uint64_t line = 0;
  std::string symbol;  ///< As the file spells it.
  std::string name;    ///< As the file gives it, if it does.
  Amount quantity;
  bool has_quantity = false;  ///< Only an unclear line can lack one.
  Kind kind = Kind::kInstrument;
  std::string key;
  std::optional<Amount> multiplier;  ///< The file's, for a feed that has none.
  std::string doubt;                 ///< Why it is not to be valued, if it is not.
  std::string means;                 ///< What `key` is: as its column says, or kMeansAlias.
  std::optional<Amount> cost;        ///< With the sign of a short.
  bool is_unit_cost = false;         ///< It is quoted as a price is, and has no such sign.
  std::string cost_doubt;            ///< Why it has no cost, if its row gives one.

  bool operator==(const Holding&) const = default;
};

/// One thing about a file that its owner may choose.
struct Question {
  enum class Kind : std::uint8_t { kColumn, kValue, kLine, kAlias, kFile };
  std::string id;
  Kind kind = Kind::kLine;
  std::optional<std::size_t> table;
  std::optional<std::size_t> column;
  std::optional<std::uint64_t> line;  ///< The first that it concerns.
  std::string text;
  std::string why;
  std::size_t lines = 1;
  std::optional<double> share;  ///< Of the gross value.
  std::vector<std::string> choices;
  std::string assumed;  ///< The choice under which the file was read, if any.
  bool open = false;    ///< That is only a guess.
  bool is_new = false;  ///< No confirmed layout settles it.

  [[nodiscard]] bool blocks() const { return open && kind != Kind::kAlias; }
};

struct ReviewRow {
  Row row;
  std::optional<std::size_t> table;
  std::string_view use;  ///< What became of it.
  std::string alias_id;  ///< Of the question that gives it an alias, if it can have one.
};

/// What a person needs in order to settle a file.
struct Review {
  std::vector<ReviewRow> rows;
  std::size_t rows_left_out = 0;
  std::vector<std::string> line_choices;
  std::vector<Question> questions;
  std::vector<std::string> unused;  ///< Choices that answer no question.
  bool waiting = false;             ///< The feed's names have not aired, and may raise a question.
  Layout layout;                    ///< What a confirmation would save.
  std::string layout_text;
};

enum class Basis : std::uint8_t { kUnconfirmed, kStandard, kLayout };
inline constexpr auto kBasisNames = std::to_array<std::string_view>({"unconfirmed", "standard", "layout"});

struct Portfolio {
  std::string id;
  std::vector<Holding> holdings;
  std::vector<std::uint64_t> skipped_lines;   ///< Below the first header.
  std::vector<std::string> skipped_holdings;  ///< The first few of those that have a symbol and a quantity.
  Basis basis = Basis::kUnconfirmed;
  std::string layout_name;
  std::string code;  ///< That confirms it.
  std::vector<std::string> assumed;
  std::optional<Review> review;
};

}  // namespace kestrel::valuation
