// Finds the source by which a file is read.
#include <fmt/format.h>

#include <algorithm>

#include "base/record/drop_mark.h"
#include "base/record/text.h"
#include "tools/importer/exports.h"
#include "tools/importer/source_options.h"
#include "tools/loader/old_series.h"
#include "tools/loader/planning.h"

namespace kestrel::loader {
namespace {

struct Fit {
  std::vector<loads::SourceNumber> fitting;
  std::vector<loads::SourceNumber> others;
  std::string differences;  ///< A line for each of the others.
};

/// Among the sources that are retired, or those that are not.
Fit fit_of(const importer::InputFile& file, bool names_fields, bool retired,
           const importer::ImportOptions& options, const FeedView& feed) {
  Fit fit;
  for (const loads::SourceNumber number : feed.state.sources.numbers()) {
    if (feed.state.sources[number].is_retired != retired) continue;
    std::optional<std::string> difference;
    try {
      const importer::Source source = feed.source(number);
      difference = names_fields && !source.has_header ? "it has a header, and the source has none"
                                                      : importer::layout_difference(file, source, options);
    } catch (const InputError& error) {
      difference = error.what();  // Another source's encoding or separator may suit it.
    }
    (difference ? fit.others : fit.fitting).push_back(number);
    if (difference)
      fit.differences += fmt::format("\n  {}: {}", feed.state.sources[number].name, *difference);
  }
  return fit;
}

SourcedFile read_as(loads::SourceNumber number, const importer::InputFile& file, bool replace,
                    const importer::ImportOptions& options, const FeedView& feed) {
  SourcedFile read{feed.source(number), number};
  const std::string name = in_quotes(read.source.name);
  if (feed.state.sources[number].is_retired)
    throw LoadRefused(Objection::kWrongRole,
                      fmt::format("the source {} is retired. Apply it again to use it", name));
  if (replace && !read.lists()) {
    throw LoadRefused(Objection::kWrongRole,
                      fmt::format("the source {} only updates keys, so leave out --replace", name));
  }
  read.content = importer::read_file(file, read.source, feed.schema, options);
  return read;
}

SourcedFile read_by_fit(const importer::InputFile& file, bool replace, const importer::ImportOptions& options,
                        const FeedView& feed) {
  std::optional<importer::Source> correction;
  std::string as_correction;
  try {
    correction = importer::correction_source(file, feed.schema, options);
  } catch (const InputError& error) {
    if (!replace) as_correction = fmt::format("\n  As a correction: {}", error.what());
  }
  const Fit fit = fit_of(file, correction.has_value(), false, options, feed);
  if (fit.fitting.size() == 1) return read_as(fit.fitting.front(), file, replace, options, feed);
  if (!fit.fitting.empty()) {
    std::vector<std::string> names;
    for (const loads::SourceNumber number : fit.fitting)
      names.push_back(in_quotes(feed.state.sources[number].name));
    throw LoadRefused(Objection::kSeveralSources,
                      fmt::format("{} fits the sources {}. Name one with --source", file.name(),
                                  fmt::join(names, " and ")));
  }
  // A retired source's file must not pass for a correction.
  const Fit old = fit_of(file, correction.has_value(), true, options, feed);
  if (!old.fitting.empty()) return read_as(old.fitting.front(), file, replace, options, feed);
  try {
    if (correction && !replace && !options.alone && !importer::is_export(file, feed.schema)) {
      std::vector<importer::Source> declared;
      for (const loads::SourceNumber number : fit.others.empty() ? old.others : fit.others) {
        if (std::optional<importer::Source> source = feed.readable_source(number))
          declared.push_back(std::move(*source));
      }
      std::erase_if(declared, importer::is_source_of_export);
      importer::add_declared_meanings(*correction, declared, feed.schema, options);
    }
  } catch (const InputError& error) {
    as_correction = fmt::format("\n  As a correction: {}", error.what());
    correction.reset();
  }
  if (correction && !replace)
    return {*correction, std::nullopt, importer::read_file(file, *correction, feed.schema, options)};
  const std::string name = fit.others.size() == 1 ? feed.state.sources[fit.others.front()].name : "NAME";
  throw LoadRefused(
      Objection::kNoSource,
      fmt::format("{0} fits no source of the feed.{1}\nTo declare its source, or to accept a source's new "
                  "layout, run this and "
                  "read what it writes. Another provider's file needs a name of its own.\n"
                  "  kestrel source draft {0} --name {2} --config SERVER.toml > {2}.toml\n  kestrel source "
                  "apply {2}.toml --config SERVER.toml{3}",
                  file.name(), fit.differences + as_correction, name,
                  feed.state.sources.size() == 0 ? fmt::format("\n{}", kHowToAdopt) : ""));
}

}  // namespace

SourcedFile read_by_source(const importer::InputFile& file, std::string_view name, bool replace,
                           const importer::ImportOptions& options, const FeedView& feed) {
  SourcedFile read = name.empty() ? read_by_fit(file, replace, options, feed)
                                  : read_as(feed.state.sources.number_of(name), file, replace, options, feed);
  read.schema = feed.schema;
  // An export of the feed has the mark's column, but only the feed marks keys.
  if (const std::optional<FieldIndex> mark = drop_mark_of(feed.schema);
      mark && std::erase(read.content.fields, *mark) > 0)
    read.exported_mark = mark;
  if (replace && read.content.bad_rows > 0)
    throw LoadRefused(Objection::kBadRows,
                      "--replace would drop the keys of the bad rows, so mend them first");
  return read;
}

}  // namespace kestrel::loader
