// `kestrel source draft`: proposes a source for a file. `create` takes the same terms.
#pragma once

#include <CLI/CLI.hpp>

#include "tools/drafting/draft_source.h"

namespace kestrel::cli {

/// --foreign-prefixes, --expires and --deletes.
void add_source_terms(CLI::App& app, drafting::SourceTerms& terms);

struct SourceDraft {
  std::string file;
  std::string schema_file;
  drafting::SourceTerms terms;
  importer::ImportOptions options;

  void declare(CLI::App& app);
  /// `live` is the feed's schema and `declared` its sources, if the command names a feed.
  [[nodiscard]] int run(const Schema* live = nullptr, std::span<const importer::Source> declared = {}) const;
};

}  // namespace kestrel::cli
