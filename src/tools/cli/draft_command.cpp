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
  drafting::PriceTerms terms;

  void declare(CLI::App& app) {
    app.add_option("file", file, "CSV or the like: plain, gzip or zip. - is standard input")->required();
    const auto add = [&app](const char* name, auto& value, const char* help) {
      return app.add_option(name, value, help)
          ->group("What its prices mean, which `create` needs")
          ->allow_extra_args(false);
    };
    add("--multiplier", terms.multiplier,
        "A column, or a number such as 1. Give both for a column with gaps");
    add("--currency", terms.currency, "as-given, a column, or a code such as USD, or GBX for pence");
    add("--no-price", terms.no_price, "Numbers that stand for no price, with commas between, or none")
        ->delimiter(',');
    add_import_options(app, options);
  }

  [[nodiscard]] int run() const {
    const drafting::DraftedSchema draft = drafting::draft_schema(importer::InputFile(file), options, terms);
    print_notes(draft.notes);
    fmt::print("{}\n", schema_to_json(draft.schema));
    return 0;
  }
};

const Subcommand<DraftSchema> kDraft("draft", "Print a schema.json that fits a file of records");

}  // namespace
}  // namespace kestrel::cli
