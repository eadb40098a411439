// Reads a market's schema and records, for `create` and `plan`.
#pragma once

#include <CLI/CLI.hpp>

#include "server/broadcast/air_settings.h"
#include "server/loads/load_state.h"
#include "server/store/channel_stores.h"
#include "tools/drafting/draft_source.h"
#include "tools/importer/record_set.h"

namespace kestrel::cli {

struct Market {
  Schema schema;  ///< With its groups chosen, and the options for its files.
  importer::RecordSet records;
  std::optional<importer::Source> source;  ///< That of the file, if there is one.
  bool is_export = false;                  ///< The file has a column that only a feed writes.
  bool has_feeds_schema = false;           ///< So the file may be an export that has lost that column.
  bool names_mark_itself = false;          ///< The schema's file has that field, but no feed printed it.
  bool keeps_marks = false;  ///< The operator says that the dates in that column are a feed's marks.

  /// Throws InputError if a field of the user's own may have been taken for the mark of dropped keys.
  void check_mark(bool is_rebuild) const;
  /// Throws InputError if records that look like bonds or contracts would get the feed's one multiplier.
  void check_multiplier() const;
  [[nodiscard]] store::ChannelStores build_store() const;
  [[nodiscard]] loads::LoadState build_loads(bool is_rebuild) const;
};

struct MarketFlags {
  std::string schema_file;   ///< Empty for what `draft` proposes.
  std::string records_file;  ///< Empty for a market without records.
  std::string source_file;   ///< Empty for a drafted source.
  drafting::SourceTerms terms;
  importer::ImportOptions options;
  std::vector<std::string> channels;  ///< As --channel spells them.
  bool keeps_marks = false;

  /// Declares --source, --channel, --keep-marks and the import options.
  void declare(CLI::App& app);
  /// Throws InputError if the schema's file is a draft with open questions.
  void check_rules() const;
  /// Prints what was guessed. Throws InputError.
  [[nodiscard]] Market read(const broadcast::AirSettings& air) const;
};

}  // namespace kestrel::cli
