// The origins of values, as a version's batches leave them one after another.
#pragma once

#include "base/record/batch.h"
#include "server/loads/streams.h"

namespace kestrel::loads {

class OriginDraft {
 public:
  /// A key's record before this version. It is empty if the key was not listed.
  using RowOf = std::function<Row(std::string_view key)>;

  /// The first two must outlive it.
  OriginDraft(const Schema& schema, const Streams& streams, RowOf row_of)
      : schema_(schema), streams_(streams), row_of_(std::move(row_of)) {}

  [[nodiscard]] KeyOrigins of(std::string_view key) const;
  [[nodiscard]] const OriginChanges& changes() const { return changes_; }

  /// For a command outside loads.
  void note_write(const CommandView& command);
  /// For one of a file that only changes values.
  void note_correction(const CommandView& command);
  /// For one of a file that lists keys: as it was sent, and without the values that the feed has kept.
  void note_listing(const CommandView& sent, const CommandView& taken);

 private:
  /// Loads leave room for the keys of streams.
  static constexpr std::size_t kMostForLoads = WrittenKeys::kMost / 2;
  /// Values that no valuation reads leave room for corrections of those that one does.
  static constexpr std::size_t kMostForUnvalued = kMostForLoads / 8;

  [[nodiscard]] std::span<const std::uint64_t> words_of(std::uint64_t hash) const;
  [[nodiscard]] std::size_t size() const { return streams_.keys.size() + new_keys_; }
  /// Whether a load may note something of this key. Most of a large one's keys cost only this.
  [[nodiscard]] bool has_room(std::string_view key, bool may_be_new) const;
  /// Of streamed fields, only those that a valuation reads are worth the memory.
  bool is_printed(FieldIndex field);
  void store(std::string_view key, const KeyOrigins& origins);

  const Schema& schema_;
  const Streams& streams_;
  RowOf row_of_;
  std::optional<FieldSet> printed_;
  OriginChanges changes_;
  std::size_t new_keys_ = 0;
};

}  // namespace kestrel::loads
