#include "tools/cli/market_file.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/os/file.h"
#include "base/record/drop_mark.h"
#include "base/record/schema_json.h"
#include "base/record/text.h"
#include "base/record/valued_fields.h"
#include "server/store/store_builder.h"
#include "tools/cli/air_flags.h"
#include "tools/cli/import_flags.h"
#include "tools/cli/progress_bar.h"
#include "tools/drafting/draft_schema.h"
#include "tools/importer/choose_groups.h"
#include "tools/importer/exports.h"
#include "tools/importer/flat_multiplier.h"
#include "tools/importer/row_lots.h"
#include "tools/importer/saved_options.h"
#include "tools/importer/source_options.h"
#include "tools/importer/source_reader.h"

namespace kestrel::cli {
namespace {

std::string text_of_file(const std::string& file) { return std::string(as_text(os::read_file(file))); }

/// A drafted source has no name yet, since no command can change it before the feed exists.
importer::Source drafted_first_source(const MarketFlags& flags, const importer::InputFile& file,
                                      Schema& schema) {
  const drafting::DraftedSource draft = with_progress(
      "Studying the file", [&] { return drafting::draft_source(file, schema, flags.options, flags.terms); },
      [&, before = file.readings()] { return (file.readings() - before) / 2; });
  if (!draft.strays.empty()) {
    throw InputError(
        fmt::format("{}: the schema has no field for the columns {}: add the fields, or give --columns or "
                    "--ignore-columns",
                    file.name(), fmt::join(draft.strays, ", ")));
  }
  print_notes(draft.notes);
  schema.import = draft.import;
  return draft.source;
}

importer::Source given_first_source(const MarketFlags& flags, const Schema& schema) {
  importer::Source source = importer::source_with_options(
      importer::parse_source(text_of_file(flags.source_file), flags.source_file), flags.options);
  flags.terms.add_to(source);
  importer::check_source(source, schema);
  if (source.role != importer::Role::kLists) throw InputError("a feed's first source must list its keys");
  return source;
}

std::string with_channels(const std::string& schema_json, const std::vector<std::string>& channels) {
  nlohmann::ordered_json schema = parse_schema_object(schema_json);
  if (!schema["channels"].empty()) throw InputError("the schema declares channels, so --channel cannot");
  schema["channels"] = nullptr;
  for (const std::string& channel : channels) {
    const auto [name, prefixes] = split_at_equals(channel, "--channel NAME=PREFIX,...");
    schema["channels"].push_back({{"name", name}, {"prefixes", CLI::detail::split(prefixes, ',')}});
  }
  return schema.dump();
}

/// A feed's own schema has a version, and the mark in one of its groups. A draft has no groups.
bool names_mark_itself(const Schema& schema, const std::string& schema_json) {
  if (!drop_mark_of(schema)) return false;
  const nlohmann::ordered_json file = parse_schema_object(schema_json);
  if (!file.contains("version") || !file.contains("groups")) return true;
  return std::ranges::none_of(file["groups"], [](const nlohmann::ordered_json& group) {
    return std::ranges::count(group, nlohmann::ordered_json(kDropMarkName)) > 0;
  });
}

}  // namespace

void Market::check_mark(bool is_rebuild) const {
  const std::string rule = fmt::format(
      "the field name '{}' is kept for the mark of a dropped key, which loads set and clear. Rename that "
      "field",
      kDropMarkName);
  if (names_mark_itself && !(is_rebuild && is_export))
    throw InputError(rule + ". If it is another feed's mark, use that feed's schema, from KESTREL.SCHEMA");
  const FieldIndex mark = drop_mark_of(schema).value();
  for (std::size_t index = 0; is_export && index < records.size(); ++index) {
    const Row row = records.row(index);
    const auto* number = mark < row.size() ? std::get_if<std::int64_t>(&row[mark]) : nullptr;
    if (number == nullptr || (keeps_marks && day_of_mark(*number))) continue;
    throw InputError(fmt::format(
        "{}: {} has {} there{}", rule, in_quotes(records.key(index)), *number,
        day_of_mark(*number) ? ". If such dates are the marks of an exported feed, give --keep-marks" : ""));
  }
}

void Market::check_multiplier() const {
  const std::string doubt =
      importer::doubt_of_flat_multiplier(schema, records, [](std::size_t /*index*/) { return true; });
  if (!doubt.empty()) throw InputError(doubt + ", give " + option_against(importer::Check::kMultiplier));
}

store::ChannelStores Market::build_store() const {
  return store::build_stores(schema, records.size(), std::bind_front(&importer::RecordSet::key, &records),
                             std::bind_front(&importer::RecordSet::row, &records), importer::on_all_cores());
}

loads::LoadState Market::build_loads(bool is_rebuild) const {
  loads::LoadState loads;
  // A file does not say who wrote its values.
  loads.streams.predate_record = is_rebuild;
  if (!source) return loads;
  loads.declare_first_source(source->name, importer::source_to_toml(*source));
  const SeriesId lister =
      is_export ? loads::kExportSeries : loads::Membership{.is_rebuilt = is_rebuild || has_feeds_schema}.id();
  loads.enter_first_records(records.size(), std::bind_front(&importer::RecordSet::row, &records),
                            drop_mark_of(schema).value(), importer::on_all_cores(), lister);
  return loads;
}

void MarketFlags::declare(CLI::App& app) {
  app.add_option("--source", source_file,
                 "The file's source, as `source draft` prints one. By default it is drafted")
      ->check(CLI::ExistingFile);
  app.add_option("--channel", channels, "A channel for the keys with these prefixes. May be repeated")
      ->type_name("NAME=PREFIX,...")
      ->allow_extra_args(false);
  app.add_flag("--keep-marks", keeps_marks,
               "The dates in the file's dropped_on are the marks of an exported feed");
  add_import_options(app, options);
}

void MarketFlags::check_rules() const {
  const nlohmann::ordered_json rules = parse_schema_object(text_of_file(schema_file))["valuation"];
  if (const std::string open = drafting::open_questions(rules.dump()); !open.empty()) {
    throw InputError(fmt::format("{} leaves open what its prices mean. Run `kestrel draft` again with:{}",
                                 schema_file, open));
  }
  if (rules.is_object() && !rules.contains("multiplier") && !rules.contains("default_multiplier"))
    print_notes(
        {R"(The rules of valuation have no "multiplier" or "default_multiplier", so totals will be unconfirmed)"});
}

Market MarketFlags::read(const broadcast::AirSettings& air) const {
  std::optional<importer::InputFile> file;
  if (!records_file.empty()) file.emplace(records_file);
  std::string schema_json;
  if (schema_file.empty() && file) {
    const drafting::DraftedSchema draft = drafting::draft_schema(*file, options);
    print_notes(draft.notes);
    schema_json = schema_to_json(draft.schema);
  } else {
    schema_json = text_of_file(schema_file);
  }
  if (!channels.empty()) schema_json = with_channels(schema_json, channels);
  Market market{.schema = schema_from_json(schema_json), .keeps_marks = keeps_marks};
  market.names_mark_itself = names_mark_itself(market.schema, schema_json);
  market.has_feeds_schema = drop_mark_of(market.schema).has_value();
  settings::check_channel_names(air, market.schema.channels);
  settings::check_room_for_channels(air, market.schema.channels);
  const importer::SavedOptions saved = importer::saved_in(market.schema);
  market.schema.import = importer::options_to_json(importer::merged(options, saved.options), saved.header);
  if (!source_file.empty()) market.source = given_first_source(*this, market.schema);
  if (file) {
    if (!market.source) market.source = drafted_first_source(*this, *file, market.schema);
    importer::Source unnamed = *market.source;
    unnamed.name.clear();
    importer::FileRecords read = with_progress(
        "Reading the records",
        [&] { return importer::read_file(*file, unnamed, market.schema, options.allowances()); },
        [&, before = file->readings()] { return file->readings() - before; });
    print_notes(read.notes);
    if (market.source->name.empty()) market.source->name = importer::kFirstSource;
    market.is_export =
        importer::is_source_of_export(*market.source) ||
        std::ranges::count(market.source->columns, kDropMarkName, &importer::SourceColumn::field) > 0;
    if (market.is_export)
      print_notes(
          {"The file is an export of a feed, which does not say whose each key is. Load each source's file "
           "before the first roll. That marks the keys that no file has listed, but no roll deletes them"});
    market.records = std::move(read.records);
    const std::string import = market.schema.import;
    market.schema = importer::schema_for_records(schema_json, market.records, air.terminal_cache_bytes);
    market.schema.import = import;
  } else {
    market.schema = with_valued_groups(std::move(market.schema));
  }
  market.schema = with_drop_mark(std::move(market.schema));
  importer::check_saved_options(market.schema);
  return market;
}

}  // namespace kestrel::cli
