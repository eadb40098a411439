#include "tools/loader/old_series.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/os/checked_file.h"
#include "base/record/drop_mark.h"
#include "base/record/text.h"

namespace kestrel::loader {
namespace {

/// Release 0.4.0 set this in the ids of keys that a series' plain loads had added.
constexpr SeriesId kAddedBit = SeriesId{1} << 37U;
constexpr os::FileFormat kBundleLedgerFormat{"key ledger", 1};
constexpr const char* kUnlisted = "unlisted";

std::string name_of_part(SeriesId id, std::string_view prefix) {
  if (id == loads::kExportSeries) return "export";
  return fmt::format("series-{:x}", (id & ~kAddedBit) ^ (prefix.empty() ? 0 : loads::key_hash(prefix)));
}
std::string name_of_series(SeriesId id) { return name_of_part(id, ""); }

/// The longest prefix of the key under which the series was rolled, which may be empty. None if it had no
/// prefixes.
std::optional<std::string_view> part_of(SeriesId id, std::string_view key,
                                        const loads::SeriesPrefixes& noted) {
  id &= ~kAddedBit;
  std::optional<std::string_view> part;
  for (auto note = noted.upper_bound({id, ""}); note != noted.end() && note->first.first == id; ++note) {
    const std::string_view prefix = note->first.second;
    part = key.starts_with(prefix) ? prefix : part.value_or("");
  }
  return part;
}

loads::KeyLedger read_bundle_ledger(const std::filesystem::path& bundle) {
  const std::filesystem::path file = bundle / "loads" / "keys";
  loads::KeyLedger ledger;
  if (bundle.empty() || !std::filesystem::exists(file)) return ledger;
  try {
    const Bytes bytes = os::read_checked_file(file, kBundleLedgerFormat);
    Reader in(bytes);
    for (auto series = in.bounded<std::uint32_t>(); series > 0; --series)
      ledger.apply({{series}, loads::read_hashes(in)});
    return ledger;
  } catch (const FormatError& error) {
    throw InputError(fmt::format("{} is damaged ({}): copy it from another bundle, or remove it",
                                 file.string(), error.what()));
  }
}

/// A series that the source has adopted may be named again, so that a command can be repeated.
bool was_adopted(const std::string& name, const std::string& source, const loads::LoadState& state) {
  const std::optional<loads::SourceNumber> number = state.sources.find(source);
  const auto names_it = [&](const auto& note) {
    return name == std::apply(name_of_part, note.first) || name == name_of_series(note.first.first);
  };
  return number && (name.starts_with("bundle-") || std::ranges::any_of(state.series_prefixes, names_it) ||
                    std::ranges::count(state.sources[*number].adopted, name, name_of_series) > 0);
}

/// Before its first source a feed has marked no key, so any value in that field is a publisher's.
void check_marks_unused(const FeedView& feed) {
  const std::optional<FieldIndex> mark = drop_mark_of(feed.schema);
  if (!mark || feed.state.sources.size() > 0) return;
  const std::vector<std::string> live = feed.records.keys();
  const std::vector<std::string_view> keys(live.begin(), live.end());
  feed.records.read(keys, {*mark}, [&](std::size_t index, const std::optional<Row>& values) {
    if (!values || !has_value(values->front())) return;
    throw InputError(
        fmt::format("nothing was changed: {} has a value in '{}', which loads would take for the mark of a "
                    "dropped key and clear. Rebuild the feed with another name for that field",
                    in_quotes(keys[index]), kDropMarkName));
  });
}

void check_declaration(const importer::Source& source, bool adopts, const FeedView& feed) {
  importer::check_source(source, feed.schema);
  check_marks_unused(feed);
  const std::optional<loads::SourceNumber> number = feed.state.sources.find(source.name);
  if (source.role == importer::Role::kLists) return;
  if (adopts) throw LoadRefused(Objection::kWrongRole, "a source that only updates keys cannot adopt any");
  const FeedView::Counts counts = number ? feed.counts()[*number] : FeedView::Counts();
  if (counts.listed + counts.marked > 0) {
    throw LoadRefused(Objection::kWrongRole,
                      fmt::format("{} has keys, which nothing would drop if it only updated. Retire and "
                                  "purge it first, or use another name",
                                  in_quotes(source.name)));
  }
}

}  // namespace

std::vector<OldSeries> old_series(const FeedView& feed, const std::filesystem::path& bundle) {
  const loads::KeyLedger in_bundle = read_bundle_ledger(bundle);
  std::map<std::string, OldSeries> by_name;
  for (const std::string& key : feed.records.keys()) {
    const Listers listers = feed.listers_of(key);
    if (listers.empty()) {
      const std::span<const SeriesId> known = in_bundle.listers_of(loads::key_hash(key));
      by_name[known.empty() ? kUnlisted : fmt::format("bundle-{}", known.front())].keys.push_back(key);
    }
    for (const SeriesId id : listers) {
      if (loads::Membership::of(id)) continue;
      const std::optional<std::string_view> part = part_of(id, key, feed.state.series_prefixes);
      OldSeries& series = by_name[name_of_part(id, part.value_or(""))];
      series.is_whole = !part;
      if (std::ranges::count(series.ids, id) == 0) series.ids.push_back(id);
      if (series.keys.empty() || series.keys.back() != key) series.keys.push_back(key);
    }
  }
  std::vector<OldSeries> all;
  all.reserve(by_name.size());
  for (auto& [name, series] : by_name) all.emplace_back(std::move(series)).name = name;
  return all;
}

void require_all_adopted(const FeedView& feed) {
  const auto is_adopted = [&](const auto& series) {
    return series.first == loads::kExportSeries ||
           loads::Membership::of(feed.state.sources.resolve({&series.first, 1}).front()).has_value();
  };
  if (std::ranges::all_of(feed.state.ledger.sizes(), is_adopted)) return;
  std::vector<std::string> names;
  for (const OldSeries& series : old_series(feed, {})) {
    if (!series.ids.empty()) names.push_back(series.name);
  }
  if (names.empty()) return;
  throw LoadRefused(Objection::kUnadoptedSeries,
                    fmt::format("no source has adopted {}, so no roll could drop those keys. {}",
                                fmt::join(names, ", "), kHowToAdopt));
}

LoadPlan plan_declaration(const importer::Source& source, const std::vector<std::string>& names,
                          const std::vector<OldSeries>& series, const FeedView& feed) {
  check_declaration(source, !names.empty(), feed);
  LoadPlan plan{.declaration = {"SOURCE", source.name, importer::source_to_toml(source)}};
  for (const std::string& name : names) {
    const auto found = std::ranges::find(series, name, &OldSeries::name);
    if (found != series.end()) {
      if (!found->is_whole) continue;
      for (const SeriesId id : found->ids) plan.declaration.push_back(std::to_string(id));
    } else if (name != kUnlisted && !was_adopted(name, source.name, feed.state)) {
      throw InputError(fmt::format(
          "nothing was changed: there is no {} to adopt. `kestrel source list` shows what there is",
          in_quotes(name)));
    }
  }
  return plan;
}

LoadPlan plan_adoption(const std::string& source, const std::vector<std::string>& names,
                       const std::vector<OldSeries>& series) {
  LoadPlan plan;
  for (const OldSeries& one : series) {
    if (one.is_whole || std::ranges::count(names, one.name) == 0) continue;
    for (const std::string& key : one.keys) {
      for (const SeriesId id : one.ids.empty() ? Listers{0} : one.ids)
        plan.claims.push_back({SourceClaim::Kind::kList, source, key, id});
      plan.summary.joined.add(key);
    }
  }
  return plan;
}

}  // namespace kestrel::loader
