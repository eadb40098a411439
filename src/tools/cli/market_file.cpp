#include "tools/cli/market_file.h"

#include "server/store/store_builder.h"
#include "tools/cli/import_flags.h"
#include "tools/importer/choose_groups.h"
#include "tools/importer/saved_options.h"
#include "tools/loader/file_memory.h"
#include "tools/loader/series_id.h"

namespace kestrel::cli {

store::Store Market::build_store() const {
  store::StoreBuilder builder(schema);
  for (std::size_t index = 0; index < records.size(); ++index) builder.add(records.row(index));
  return builder.finish();
}

Market read_market(const std::string& schema_json, const std::string& records_file,
                   const importer::ImportOptions& options, std::size_t cache_bytes) {
  Schema schema = schema_from_json(schema_json);
  importer::ImportedFile imported;
  SeriesNote note;
  if (records_file.empty()) {
    imported.options = importer::options_to_json(schema, options);
  } else {
    importer::ImportOptions founding = options;
    founding.is_first_file = true;
    imported = importer::read_records(records_file, schema, founding);
    print_notes(imported.notes);
    note = {loader::SeriesParts::of(schema, imported, "").id(), "",
            loader::FileMemory::of(imported).to_note()};
    schema = importer::schema_for_records(schema_json, imported.records, cache_bytes);
  }
  schema.import = imported.options;
  check_schema(schema);
  importer::check_saved_options(schema);
  return {std::move(schema), std::move(imported.records), std::move(note)};
}

}  // namespace kestrel::cli
