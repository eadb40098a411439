// Decides what a file, or a command for a source, changes in a feed. Each function throws LoadRefused.
#pragma once

#include "tools/loader/feed_view.h"
#include "tools/loader/load_plan.h"

namespace kestrel::loader {

struct LoadRules {
  bool replace = false;  ///< The file is whole, so its source drops the keys that it lacks.
  double max_delete_percent = 20;
  Checks overruled;
};

/// A file as its source reads it.
struct SourcedFile {
  importer::Source source;                    ///< A correction's has no name.
  std::optional<loads::SourceNumber> number;  ///< None for a correction.
  importer::FileRecords content;
  Schema schema;                            ///< Under which it was read.
  std::optional<FieldIndex> exported_mark;  ///< Set if it has the column of marks, and so is an export.

  [[nodiscard]] bool lists() const { return source.role == importer::Role::kLists; }
};

/// Reads a file by the source of that name. Without a name it takes the one source that fits, and unless
/// `replace`, it takes a file that fits none for a correction. Also throws InputError.
SourcedFile read_by_source(const importer::InputFile& file, std::string_view name, bool replace,
                           const importer::ImportOptions& options, const FeedView& feed);

/// The view needs its ledger if the file lists keys.
LoadPlan plan_load(const SourcedFile& file, const LoadRules& rules, const FeedView& feed);
/// Apart from plan_load, so that the plan can be shown first.
void guard_drops(const LoadPlan& plan, const LoadRules& rules);

/// The source drops all of its keys.
LoadPlan plan_retirement(loads::SourceNumber source, const FeedView& feed);
/// Deletes the keys that the source has marked: those given, or else all that are surely its own.
LoadPlan plan_purge(loads::SourceNumber source, const std::optional<std::vector<std::string>>& keys,
                    const FeedView& feed);

}  // namespace kestrel::loader
