// What a load learns from a feed. Plans need no more than this, so they can be made without a server.
#pragma once

#include <functional>

#include "server/loads/load_state.h"
#include "tools/importer/source.h"

namespace kestrel::loader {

class FeedRecords {
 public:
  /// Is given a key's place among those asked for, and the values of the fields. There are none if the feed
  /// lacks the key.
  using Visit = std::function<void(std::size_t index, const std::optional<Row>& values)>;

  virtual ~FeedRecords() = default;
  /// In order, and without the entries of tapes, which no load may touch.
  virtual std::vector<std::string> keys() = 0;
  /// Visits each key once, in the order given.
  virtual void read(std::span<const std::string_view> keys, const std::vector<FieldIndex>& fields,
                    const Visit& visit) = 0;
};

struct FeedView {
  FeedRecords& records;
  Schema schema;
  loads::LoadState state;  ///< Only its day, sources and streamed keys, and if asked for, its ledger.
  std::vector<std::string> prefixes;  ///< Of the keys that this publisher may list and drop.
  std::vector<loads::Stream> streams;
  loads::OtherWriters other_writers;

  [[nodiscard]] bool may_roll(std::string_view key) const;
  [[nodiscard]] Listers listers_of(std::string_view key) const;
  /// What the ledger says of the key and that source. None if the source has nothing to do with it.
  [[nodiscard]] std::optional<loads::Membership> membership(std::string_view key,
                                                            loads::SourceNumber source) const;
  /// Whether the key came with an export, and no source has listed it since.
  [[nodiscard]] bool is_exported(std::string_view key) const;
  /// Throws InputError if its text cannot be read.
  [[nodiscard]] importer::Source source(loads::SourceNumber number) const;
  /// None if it cannot, since the servers store any text.
  [[nodiscard]] std::optional<importer::Source> readable_source(loads::SourceNumber number) const;

  struct Counts {
    std::size_t listed = 0;
    std::size_t marked = 0;
  };
  /// For each source.
  [[nodiscard]] std::vector<Counts> counts() const;
};

}  // namespace kestrel::loader
