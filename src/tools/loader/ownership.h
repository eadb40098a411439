// Tells the keys that a file has dropped from those that were never its own.
#pragma once

#include <set>

#include "tools/loader/differences.h"

namespace kestrel::loader {

/// The keys that a roll may delete, whoever listed them.
class RollScope {
 public:
  /// It has the keys that start with one of `prefixes`, if there are any, and that the publisher may delete.
  /// It lacks those under another publisher's prefix that the file does not use. The feed is asked for these
  /// rights, so they are the same from every machine.
  RollScope(FeedLink& link, const importer::RecordSet& records, std::vector<std::string> prefixes);

  [[nodiscard]] bool has(std::string_view key) const;
  /// Whether the publisher may delete the key, and so change its entry in the ledger.
  [[nodiscard]] bool may_claim(std::string_view key) const;
  /// The prefix under which the file is remembered. The publisher may write it, if it may delete any key.
  [[nodiscard]] std::string note_prefix(const importer::RecordSet& records) const;
  /// It differs for scopes that have other keys.
  [[nodiscard]] std::uint64_t hash() const;

 private:
  std::vector<std::string> prefixes_;
  std::vector<std::string> own_;
  std::vector<std::string> others_;
};

/// True if no prefix or field limits what the link's publisher may delete.
bool may_delete_every_key(FeedLink& link);

/// Moves some of the deletes to the keys that are kept.
void keep_if(Differences& differences, const std::function<bool(const std::string&)>& is_foreign);

/// How like the file's rows a record must be. Each asks what those before it do.
enum class Likeness : std::uint8_t {
  kSameWords,  ///< It has no other word where every row has the same, such as the exchange. A status is none.
  kSameValues,     ///< It has a value wherever every row has one.
  kNoOtherFields,  ///< It has no value for which the file has no column.
};

/// Those of these records that could not be rows of the file.
std::set<std::string> unlike_records(FeedLink& link, const Schema& schema, const importer::ImportedFile& file,
                                     const std::vector<std::string>& keys, Likeness likeness);

/// The start of a key up to its first colon or bar, such as "EQ:". It may be empty.
std::string_view namespace_of(std::string_view key);
/// The one that all the keys have, or else empty.
std::string_view namespace_of(const importer::RecordSet& records);

}  // namespace kestrel::loader
