// Reads a market's schema and records, for `create` and `plan`.
#pragma once

#include "base/record/load_step.h"
#include "server/store/store.h"
#include "tools/importer/read_records.h"

namespace kestrel::cli {

struct Market {
  Schema schema;  ///< With its groups chosen, and the options for its files.
  importer::RecordSet records;
  SeriesNote note;  ///< Of the series that the file starts.

  [[nodiscard]] store::Store build_store() const;
};

/// An empty name gives a market without records. Prints the importer's notes. Throws InputError.
Market read_market(const std::string& schema_json, const std::string& records_file,
                   const importer::ImportOptions& options, std::size_t cache_bytes);

}  // namespace kestrel::cli
