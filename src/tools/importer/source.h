// A source is one provider's successive files: what they say about keys, and their exact layout.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/record/schema.h"
#include "tools/importer/import_options.h"

namespace kestrel::importer {

/// The name of the source that `create` declares.
inline constexpr std::string_view kFirstSource = "main";

enum class Role : std::uint8_t {
  kLists,    ///< Its files say which keys exist.
  kUpdates,  ///< Its files can neither list nor drop a key.
};

struct SourceColumn {
  std::string header;      ///< In a file with no header, only a label.
  std::string field;       ///< Empty if it fills none. The key's field is never named here.
  bool steady = false;     ///< Its values seldom change from one file to the next.
  std::string sign;        ///< The one currency sign that its numbers may have.
  bool exponents = false;  ///< Its cells may be written as 1.2E+5.
  bool line_breaks = false;
  bool leading_zeros = false;             ///< Its whole numbers may be padded, as in 00150.
  std::vector<std::string> no_value;      ///< Cells that stand for no value, as an empty one does.
  std::vector<std::string> date_formats;  ///< See TimeSpelling.
  /// Only in a correction: cells that stand for no value in some sources of the field, and not in others.
  std::vector<std::string> doubted_marks;
  std::size_t decimals = 0;  ///< Among many numbers, some are written with this many.
  /// Whether it sets its field only for a key that it lists. By default it is so if a stream writes that
  /// field.
  std::optional<bool> only_when_listing;
  std::vector<std::string> live_prefixes;  ///< If it has any, that is so for the keys under these alone.

  bool operator==(const SourceColumn&) const = default;
};

struct SourceKey {
  std::vector<std::string> columns;  ///< By header. Their cells are joined.
  std::string joiner = ":";
  std::string pattern;  ///< A regular expression for the whole key. Empty admits any.

  bool operator==(const SourceKey&) const = default;
};

/// A row with `cell` in `column` deletes its key.
struct DeleteMark {
  std::string column;
  std::string cell;

  bool operator==(const DeleteMark&) const = default;
};

struct Source {
  std::string name;
  Role role = Role::kLists;
  std::vector<std::string> foreign_prefixes;  ///< Of keys that are others', though a file of it has had them.
  std::string expires;                        ///< The header of a column that fills a timestamp field.
  std::optional<DeleteMark> deletes;
  SourceKey key;
  RepeatedKeys repeated_keys = RepeatedKeys::kRefuse;

  char separator = ',';  ///< The usual one. A file may have any of , ; tab and | instead.
  std::string encoding;  ///< Empty for UTF-8.
  bool trim = false;     ///< Text and keys lose the spaces at their ends.
  /// Naming it also admits thousands separators, and negatives in brackets.
  std::optional<char> decimal_mark;
  bool doubts_decimal_mark = false;  ///< Only in a correction, whose fields come with decimal commas too.
  bool apostrophe_thousands = false;
  std::string utc_offset;  ///< For times that state none. Empty for UTC.

  /// Otherwise a plain file that ends within a row is refused, since its last cell may have been cut.
  bool no_final_break = false;
  bool has_header = true;
  bool nothing_steady = false;  ///< Lets a source with no header do without a steady column.
  // Each line is a csv::LinePattern.
  std::vector<std::string> above;    ///< Every line above the table, in order.
  std::vector<std::string> between;  ///< Lines that may stand anywhere among the records.
  std::vector<std::string> below;    ///< Every line below the table, in order.
  std::vector<SourceColumn> columns;

  [[nodiscard]] bool is_foreign(std::string_view record_key) const;
  /// Nothing would show columns that change places, so all are held to be steady until the source says more.
  [[nodiscard]] bool lacks_steady_column() const;
  /// The headers, with a repeated one numbered as in Bid_2, and an empty one called column_1 or the like.
  [[nodiscard]] std::vector<std::string> labels() const;
  /// By its label, or else by the field that it fills. An exact name outranks one in another case.
  [[nodiscard]] std::optional<std::size_t> find_column(std::string_view label) const;
  /// The same, but throws InputError, which lists the columns.
  [[nodiscard]] std::size_t column(std::string_view label) const;

  bool operator==(const Source&) const = default;
};

/// Reads a source's TOML, and checks all that needs no schema. Messages start with `origin`. Throws
/// InputError.
Source parse_source(std::string_view toml, const std::string& origin);
/// parse_source reads it back unchanged.
std::string source_to_toml(const Source& source);

/// The field of just this name, or else the only one that differs from it as headers may.
std::optional<FieldIndex> field_called(const Schema& schema, std::string_view header);

/// Each throws InputError.
void check_source_name(std::string_view name);
void check_source(const Source& source);
/// Also checks that the schema has the source's fields, with types that suit them.
void check_source(const Source& source, const Schema& schema);

/// For a source that has passed check_source with this schema.
std::optional<FieldIndex> expiry_field(const Source& source, const Schema& schema);
std::vector<FieldIndex> steady_fields(const Source& source, const Schema& schema);

}  // namespace kestrel::importer
