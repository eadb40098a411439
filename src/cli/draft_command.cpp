// `kestrel draft`: proposes a schema for a file of records.
#include <fmt/core.h>

#include "cli/import_flags.h"
#include "cli/subcommand.h"
#include "import/draft_schema.h"

namespace kestrel {
namespace {

struct DraftSchema {
  std::string file;
  ImportOptions options;

  void declare(CLI::App& app) {
    app.add_option("file", file, "CSV or the like: plain, gzip or zip. - is standard input")->required();
    add_import_options(app, options);
  }

  [[nodiscard]] int run() const {
    const DraftedSchema draft = draft_schema(file, options);
    print_notes(draft.notes);
    fmt::print("{}\n", schema_to_json(draft.schema));
    return 0;
  }
};

const Subcommand<DraftSchema> kDraft("draft", "Print a schema.json that fits a file of records");

}  // namespace
}  // namespace kestrel
