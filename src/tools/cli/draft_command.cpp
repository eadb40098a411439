// `kestrel draft`: proposes a schema for a file of records.
#include <fmt/core.h>

#include "tools/cli/import_flags.h"
#include "tools/cli/subcommand.h"
#include "tools/drafting/draft_schema.h"

namespace kestrel::cli {
namespace {

struct DraftSchema {
  std::string file;
  importer::ImportOptions options;

  void declare(CLI::App& app) {
    app.add_option("file", file, "CSV or the like: plain, gzip or zip. - is standard input")->required();
    add_import_options(app, options);
  }

  [[nodiscard]] int run() const {
    const drafting::DraftedSchema draft = drafting::draft_schema(importer::InputFile(file), options);
    print_notes(draft.notes);
    fmt::print("{}\n", schema_to_json(draft.schema));
    return 0;
  }
};

const Subcommand<DraftSchema> kDraft("draft", "Print a schema.json that fits a file of records");

}  // namespace
}  // namespace kestrel::cli
