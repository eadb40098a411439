// How a load makes itself known to the feed, and recognises the abandoned loads that it finishes.
#pragma once

#include "tools/loader/feed_link.h"
#include "tools/loader/load_plan.h"

namespace kestrel::loader {

/// An unfinished load, as the feed lists it.
struct ListedLoad {
  std::string name;
  std::string kind;
  std::string batches;

  bool operator==(const ListedLoad&) const = default;
};

/// Those that this publisher may clear.
std::vector<ListedLoad> unfinished_loads(FeedLink& link);
void send_clear(FeedLink& link, std::string_view name);

/// A load finishes the abandoned ones of its kind. Files with the same keys and columns are of one kind,
/// since each overwrites all that the other wrote.
std::string kind_of_file(const importer::FileRecords& file);
/// So are one source's rolls with the same columns, since a roll also drops the keys that the other listed.
std::string kind_of_load(std::string_view verb, const importer::FileRecords& file, std::string_view source);
/// Whether a roll ends one that release 0.4.0 began. That one's kind names no source, so the feed
/// must have only one.
bool is_same_old_roll(const ListedLoad& load, std::size_t sources);

/// The KESTREL.LOAD commands that go with each batch of one load.
class LoadMarks {
 public:
  /// The load's first batch clears `finishes`, and is refused if any of them has committed another batch
  /// since it was listed.
  LoadMarks(const std::filesystem::path& file, std::string kind, std::vector<ListedLoad> finishes);

  /// Takes the keys and fields that the load may change.
  void cover(const Schema& schema, const importer::FileRecords& file, const LoadPlan& plan);
  /// A load's only batch needs no mark of its own.
  [[nodiscard]] std::vector<std::string> commands(bool first, bool last) const;

 private:
  std::string name_;
  std::string kind_;
  std::vector<ListedLoad> finishes_;
  std::vector<std::string> scope_;  ///< The first key, the last, and any fields.
};

}  // namespace kestrel::loader
