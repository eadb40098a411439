#include "tools/cli/source_draft.h"

#include <fmt/format.h>

#include "base/os/file.h"
#include "tools/cli/import_flags.h"
#include "tools/drafting/draft_schema.h"
#include "tools/importer/source_reader.h"

namespace kestrel::cli {

void add_source_terms(CLI::App& app, drafting::SourceTerms& terms) {
  constexpr const char* kTerms = "What the source's files say about keys";
  app.add_option("--foreign-prefixes", terms.foreign_prefixes,
                 "Keys under these are others', so its rolls never mark them")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->group(kTerms);
  const auto note_no_grace = [](const std::string& /*days*/) {
    print_notes({"--grace-days has no effect: a dropped key stays marked until `kestrel source purge`"});
  };
  app.add_option_function<std::string>("--grace-days", note_no_grace)->group("");
  app.add_option("--expires", terms.expires,
                 "A column of dates. A dropped key is deleted once its date has passed")
      ->group(kTerms);
  const auto take_deletes = [&terms](const std::string& text) {
    const std::size_t sign = text.find('=');
    if (sign == std::string::npos) throw CLI::ValidationError("--deletes", "must be like Action=D");
    terms.deletes = {text.substr(0, sign), text.substr(sign + 1)};
  };
  app.add_option_function<std::string>("--deletes", take_deletes, "COLUMN=CELL: such a row deletes its key")
      ->group(kTerms);
}

void SourceDraft::declare(CLI::App& app) {
  app.add_option("file", file, "CSV or the like: plain, gzip or zip. - is standard input")->required();
  app.add_option("--name", terms.name, "The source's name")->required();
  app.add_option("--schema", schema_file,
                 "The feed's schema.json. By default the live feed's, or what `draft` proposes")
      ->check(CLI::ExistingFile);
  const auto take_role = [this](const std::string& word) {
    terms.role = word == "lists" ? importer::Role::kLists : importer::Role::kUpdates;
  };
  app.add_option_function<std::string>("--role", take_role,
                                       "Whether its files say which keys exist, or only update them")
      ->check(CLI::IsMember({"lists", "updates"}));
  add_source_terms(app, terms);
  add_import_options(app, options);
}

int SourceDraft::run(const Schema* live, std::span<const importer::Source> declared) const {
  importer::check_source_name(terms.name);
  const importer::InputFile input(file);
  const Schema schema = !schema_file.empty() ? schema_from_json(as_text(os::read_file(schema_file)))
                        : live != nullptr    ? *live
                                             : drafting::draft_schema(input, options).schema;
  const auto earlier = std::ranges::find(declared, terms.name, &importer::Source::name);
  const drafting::DraftedSource draft =
      drafting::draft_source(input, schema, options, terms, earlier == declared.end() ? nullptr : &*earlier);
  print_notes(draft.notes);
  if (!draft.strays.empty()) {
    print_notes({fmt::format("No field has the name of {}. A column is left out unless you give it a `field`",
                             fmt::join(draft.strays, ", "))});
  }
  // A draft that the file does not fit yet is still the one to edit.
  fmt::print("{}", importer::source_to_toml(draft.source));
  importer::Source unnamed = draft.source;
  unnamed.name.clear();
  print_notes(importer::read_file(input, unnamed, schema, options.allowances()).notes);
  return 0;
}

}  // namespace kestrel::cli
