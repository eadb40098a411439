// A random schema, its records, and what publishers do to them.
#pragma once

#include <deque>

#include "lab/simulate/truth.h"

namespace kestrel::lab::simulate {

class Traffic {
 public:
  /// Bulky records have a long field of noise, and each update rewrites them.
  /// With `keeps_lengths`, most changes to a text leave it as long as it was.
  Traffic(Dice dice, std::size_t records, bool bulky = false, bool keeps_lengths = false);

  [[nodiscard]] const Schema& first_schema() const { return first_schema_; }
  /// In order of key.
  std::vector<Row> first_rows();
  /// The same schema with a field or two more.
  Schema extended(Schema schema);
  /// Gives each field another style of values, so that the models go stale.
  void drift();

  /// Keys are numbered. About half are listed at first, and neighbours by number mostly share a page.
  [[nodiscard]] std::string key(std::size_t number) const;
  /// Often one of the busy keys.
  std::size_t any_number(Dice& dice) const;
  /// Roughly, of a whole record before coding.
  [[nodiscard]] std::size_t record_bytes() const { return record_bytes_; }

  /// Edits, with the odd listing and delisting.
  void add_updates(const Chronicle& chronicle, std::size_t count, Batch& batch);
  /// Lists or delists a run of neighbours, which splits or merges pages.
  void add_run(const Schema& schema, std::size_t longest, Batch& batch);
  /// Lists a run of neighbours, or delists a part of one that it listed earlier, as short-dated options come
  /// and go. So a key may move and leave, and its page close, before the page that it came from has aired
  /// again.
  /// Listings come among other edits and delistings by themselves, so their reports span different ids.
  void add_series(const Chronicle& chronicle, Batch& batch);
  /// The numbers of the keys that add_series() delisted last.
  [[nodiscard]] const std::deque<std::size_t>& expired() const { return expired_; }
  /// A legal batch that is meant to be hard on the servers.
  Batch hostile_batch(const Schema& schema);

 private:
  enum class Style : std::uint8_t { kConstant, kFewChoices, kWalk, kNoise, kExtreme, kSparse };

  Style any_style();
  Value value(const Field& field, const Value& before);
  std::int64_t number(Style style, const Value& before);
  std::string text(const Field& field, Style style);
  Command whole_record(const Schema& schema, std::string key);

  Dice dice_;
  std::size_t records_;
  std::size_t key_space_;
  std::size_t key_digits_;
  std::size_t key_noise_;
  std::size_t longest_text_;
  double rewrite_share_;
  double churn_share_;
  bool keeps_lengths_;
  std::map<std::string, Style> styles_;  ///< By field name.
  Schema first_schema_;
  std::size_t record_bytes_ = 0;
  std::vector<std::pair<std::size_t, std::size_t>> expiring_;  ///< The first and the end of each part.
  std::deque<std::size_t> expired_;
};

}  // namespace kestrel::lab::simulate
