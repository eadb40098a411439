// Which of the feed's values are newer than a file's, so that a load undoes none.
#pragma once

#include "base/record/write_scope.h"
#include "tools/loader/planning.h"

namespace kestrel::loader {

/// What keeps a file from setting one value.
struct Hold {
  enum class Kind : std::uint8_t {
    kNone,
    kDoubt,  ///< Nothing shows whether the feed's value or the file's is right.
    kLive,
  };
  Kind kind = Kind::kNone;
  const std::string* why = nullptr;
  bool may_lapse = false;  ///< It is live only until the feed has seen files move on without another write.
};

/// It rests on what the sources, the publishers' terms and the schema declare, and on what the log has shown.
class LiveFields {
 public:
  /// The file and the view must outlive it.
  LiveFields(const SourcedFile& file, const FeedView& feed);

  [[nodiscard]] loads::KeyOrigins origins_of(std::string_view key) const;
  /// `in_file` is null if the file has no column for the field.
  [[nodiscard]] Hold hold_on(std::string_view key, const loads::KeyOrigins& origins, FieldIndex field,
                             const Value* in_file) const;
  /// Whether its column says which values are live, so that their origins do not count.
  [[nodiscard]] bool is_declared(FieldIndex field) const { return declared_[field]; }
  /// The fields of which this one is the time. It stays whenever one of them does.
  [[nodiscard]] const std::vector<FieldIndex>& dated_by(FieldIndex time) const { return dated_[time]; }
  /// Whether a publisher may have written this value outside loads, and somebody's claim to it stands.
  [[nodiscard]] bool may_be_streamed(std::string_view key, const loads::KeyOrigins& origins,
                                     FieldIndex field) const;
  /// For those of these fields that may become live before the load commits.
  [[nodiscard]] std::set<Keep> keeps(const std::vector<FieldIndex>& fields) const;

 private:
  /// The keys that a holder has within its scope.
  enum class Reach : std::uint8_t { kEvery, kWritten, kUnsettled };
  struct Holder {
    WriteScope keys;
    std::string why;
    Reach reach = Reach::kWritten;
    bool is_sure = false;
    bool may_lapse = false;

    [[nodiscard]] bool has(std::string_view key, const loads::KeyOrigins& origins, FieldIndex field) const;
  };

  void add_declared(FieldIndex field, const std::vector<std::string>& prefixes, const std::string& why);
  void add_undeclared(FieldIndex field);
  void add_stream(const loads::Stream& stream, FieldIndex field);
  void add_other_writers(FieldIndex field);
  void add_updaters(FieldIndex field);
  void add_dated(FieldIndex time);

  const Schema& schema_;
  const FeedView& feed_;
  bool knows_keys_;
  loads::FieldSet
      standing_;            ///< The previous close and a price's terms, which no stream writes at each tick.
  loads::FieldSet valued_;  ///< Those, the prices and the status.
  loads::FieldSet name_;
  loads::FieldSet declared_;                    ///< By their columns.
  std::vector<std::vector<Holder>> holders_;    ///< By field.
  std::vector<std::vector<Keep>> keeps_;        ///< Likewise.
  std::vector<std::vector<FieldIndex>> dated_;  ///< Likewise.
};

/// The fields that these valuation rules name.
loads::FieldSet fields_of_rules(const Schema& schema, std::initializer_list<const char*> rules);
/// Those that say what a price is of, and in which unit.
loads::FieldSet terms_of_price(const Schema& schema);

}  // namespace kestrel::loader
