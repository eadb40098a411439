#include "tools/cli/import_flags.h"

#include <fmt/core.h>

namespace kestrel::cli {
namespace {

constexpr const char* kGroup = "How the file is written";

void add_choices(CLI::App& app, importer::ImportOptions& options) {
  const auto add = [&app](const char* name, const std::function<void(const std::string&)>& take,
                          const char* help) {
    return app.add_option_function<std::string>(name, take, help)->group(kGroup);
  };
  const auto take_separator = [&options](const std::string& text) {
    if (text != "tab" && (text.size() != 1 || text.find_first_of("\"\r\n") == 0)) {
      throw CLI::ValidationError("--separator", "must be one character, or the word tab");
    }
    options.separator = text == "tab" ? '\t' : text[0];
  };
  const auto take_mark = [&options](const std::string& text) { options.decimal_mark = text[0]; };
  const auto take_rule = [&options](const std::string& text) {
    options.repeated_keys =
        text == "first" ? importer::RepeatedKeys::kKeepFirst : importer::RepeatedKeys::kKeepLast;
  };
  add("--separator", take_separator, "Between cells. By default whichever of , ; | and tab fits");
  add("--decimal-mark", take_mark, "Also admits thousands separators and currency signs")
      ->check(CLI::IsMember({".", ","}));
  add("--repeated-keys", take_rule, "Which row to keep. By default the file is refused")
      ->check(CLI::IsMember({"first", "last"}));
}

void add_overruling(CLI::App& app, importer::Checks& overruled) {
  using importer::Check;
  using importer::kCheckNames;
  const auto take = [&overruled](const std::vector<std::string>& names) {
    for (const std::string& name : names)
      overruled.insert(static_cast<Check>(std::ranges::find(kCheckNames, name) - kCheckNames.begin()));
  };
  app.add_option_function<std::vector<std::string>>(
         "--overrule", take, "A check that refuses a true file, as its message names it")
      ->check(CLI::IsMember(std::vector<std::string>(kCheckNames.begin(), kCheckNames.end())))
      ->delimiter(',')
      ->allow_extra_args(false)
      ->group(kGroup);
  // Before there is a feed to compare a file with, these are the only checks.
  const auto trust = [&overruled, is_load = app.get_name() == "load"] {
    if (is_load)
      throw CLI::ValidationError("--trust-file", "is gone. A refusal names the check to give to --overrule");
    overruled.insert({Check::kQuotes, Check::kWidth, Check::kCount});
  };
  app.add_flag_callback("--trust-file", trust)->group("");
}

}  // namespace

void add_import_options(CLI::App& app, importer::ImportOptions& options) {
  const auto add = [&app](const char* name, auto& value, const char* help) {
    return app.add_option(name, value, help)->group(kGroup)->allow_extra_args(false);
  };
  add("--key", options.key_columns, "The column or columns that make the key, with commas between")
      ->delimiter(',');
  add("--key-joiner", options.key_joiner, "Between the parts of a key. By default a colon");
  add("--columns", options.column_names, "Names for the columns, in place of any header")->delimiter(',');
  add("--ignore-columns", options.ignored_columns, "Columns to leave out")->delimiter(',');
  add("--header-line", options.header_line, "The line that has the header, or 0 if there is none");
  add("--footer-rows", options.footer_rows, "Rows at the end that are not records")
      ->check(CLI::Range(std::size_t{0}, importer::kMostFooterRows));
  add("--encoding", options.encoding, "If not UTF-8: such as cp1252 or utf-16");
  add("--no-value", options.no_value,
      "MARK or COLUMN=MARK: a cell that stands for no value. May be repeated");
  add("--date-format", options.date_formats,
      "FORMAT or COLUMN=FORMAT, such as %d/%m/%Y or seconds. May be repeated");
  add("--utc-offset", options.utc_offset, "Such as +05:30, for times that state none. By default UTC");
  add("--max-bad-rows", options.max_bad_rows, "Leave out up to this many bad rows")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--trim", options.trim, "Remove the spaces at the ends of text")->group(kGroup);
  app.add_flag("--no-final-break", options.no_final_break,
               "The last row is whole, though no line break follows")
      ->group(kGroup);
  add_overruling(app, options.overruled);
  app.add_flag("--apostrophe-thousands", options.apostrophe_thousands,
               "110'165 is a whole number, and not ticks")
      ->group(kGroup);
  app.add_flag("--only-these-options", options.alone, "Do without the options that the schema remembers")
      ->group(kGroup);
  add_choices(app, options);
  for (const char* gone : {"--keep-line", "--all-rows", "--unit"}) {
    const auto refuse = [gone](const auto& /*values*/) -> bool {
      throw CLI::ValidationError(
          gone, "is gone. A source declares the lines that are no records: see `kestrel source draft`");
    };
    app.add_option(gone, CLI::callback_t(refuse))->expected(0, 1)->group("");
  }
}

void print_notes(const std::vector<std::string>& notes) {
  for (const std::string& note : notes) fmt::print(stderr, "{}\n", note);
}

}  // namespace kestrel::cli
