// How a load makes itself known to the feed, and recognises the abandoned loads that it finishes.
#pragma once

#include "base/record/load_step.h"
#include "tools/loader/roll_plan.h"

namespace kestrel::loader {

/// An unfinished load, as the feed lists it.
struct ListedLoad {
  std::string name;
  std::string source;
  std::string batches;

  bool operator==(const ListedLoad&) const = default;
};

/// Those that this publisher may clear.
std::vector<ListedLoad> unfinished_loads(FeedLink& link);
void send_clear(FeedLink& link, std::string_view name);

/// A source says which abandoned loads a new one finishes. Files with the same keys and columns share a
/// source, since each overwrites all that the other wrote.
std::string source_of_file(const importer::ImportedFile& file);
/// A roll's source has two parts. Rolls with the same columns and reach share the first even if their keys
/// differ, since a roll also deletes the keys that the other listed. Other sources' rolls can change the
/// reach, so the second stands for just the columns, the keys and the bounds.
std::string source_of_roll(const importer::ImportedFile& file, const RollPlan& plan);
/// Whether the two sources are the same in their first part or in their last.
bool sources_match(std::string_view one, std::string_view other);

/// The KESTREL.LOAD commands that go with each batch of one load.
class LoadMarks {
 public:
  /// The load's first batch clears `finishes`, and is refused if any of them has committed another batch
  /// since it was listed.
  LoadMarks(const std::filesystem::path& file, std::string source, std::vector<ListedLoad> finishes);

  /// Takes the keys and fields that the load may change.
  void cover(const Schema& schema, const importer::ImportedFile& file, const Differences& differences);
  /// A load's only batch needs no mark of its own.
  [[nodiscard]] std::vector<std::string> commands(bool first, bool last) const;

 private:
  std::string name_;
  std::string source_;
  std::vector<ListedLoad> finishes_;
  std::vector<std::string> scope_;  ///< The first key, the last, and any fields.
};

}  // namespace kestrel::loader
