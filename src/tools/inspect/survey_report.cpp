#include "tools/inspect/survey_report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace kestrel::inspect {
namespace {

using Json = nlohmann::ordered_json;

double ratio(double part, double whole) { return whole > 0 ? part / whole : 0; }
double share_of(std::uint64_t bytes, const AirTally& tally) {
  return ratio(static_cast<double>(bytes), static_cast<double>(tally.block_bytes));
}
double megabits(std::uint64_t bytes) { return static_cast<double>(bytes) * 8e-6; }

/// Null if nothing came round twice.
Json measured(Duration span) { return span == Duration{} ? Json() : Json(seconds(span)); }

Json describe_disk(const AnnouncedDisk& disk, const AirTally& tally) {
  const DiskTiming timing = tally.disks.timing(disk);
  Json json{{"kind", "hot_records"}};
  if (!disk.hot) {
    json = {{"kind", "pages"},
            {"group", disk.group},
            {"first_page", disk.first_page},
            {"end_page", disk.end_page}};
    if (disk.cached) json["cached"] = *disk.cached;
  }
  json["heard"] = timing.heard;
  json["share"] = share_of(timing.bytes, tally);
  json["announced_period_s"] = seconds(disk.period);
  json["mean_period_s"] = measured(timing.intervals.mean());
  json["longest_period_s"] = measured(timing.intervals.longest);
  return json;
}

Json describe_beacon(const BeaconAired& beacon) {
  Json json{{"records", beacon.record_count},
            {"pages", beacon.page_count},
            {"schema_version", beacon.schema_version},
            {"cycle_s", seconds(beacon.cycle)},
            {"report_interval_s", seconds(beacon.report_interval)}};
  if (beacon.marks) json["marks"] = *beacon.marks;
  if (beacon.cache) {
    json["terminal_cache_bytes"] = beacon.cache->bytes;
    if (beacon.cache->page_budget) json["page_budget_bytes"] = *beacon.cache->page_budget;
  }
  if (beacon.history_versions) json["history_versions"] = *beacon.history_versions;
  return json;
}

Json describe_versions(const std::set<Version>& versions) {
  if (versions.empty()) return {};
  const Version first = *versions.begin();
  const Version last = *versions.rbegin();
  return {{"first", first}, {"last", last}, {"missed", last - first + 1 - versions.size()}};
}

Json describe_counters(const Reception& counters, const AirTally& tally) {
  return {{"packets", counters.packets},
          {"damaged", counters.damaged},
          {"other_feed", counters.other_feed},
          {"unknown_format", counters.unknown_format},
          {"blocks", counters.blocks},
          {"blocks_repaired", counters.blocks_repaired},
          {"blocks_lost", counters.blocks_lost},
          {"bad_signatures", counters.bad_signatures},
          {"unreadable_blocks", tally.unreadable_blocks}};
}

Json describe(const AirSurvey& survey) {
  const AirTally& tally = survey.tally();
  Json json{{"seconds", seconds(tally.length)},
            {"mean_mbit_s", ratio(megabits(tally.bytes_heard), seconds(tally.length))},
            {"peak_mbit_s", megabits(tally.busiest_second_bytes)},
            {"lineage", tally.lineage},
            {"epochs", tally.epochs},
            {"versions", describe_versions(tally.versions)},
            {"announced", tally.beacon ? describe_beacon(*tally.beacon) : Json()},
            {"cycle_s", measured(tally.disks.longest_interval())},
            {"shares", Json::object()},
            {"disks", Json::array()},
            {"heard", describe_counters(survey.reception(), tally)}};
  std::multimap<std::uint64_t, std::string, std::greater<>> largest_first;
  for (const auto& [use, bytes] : tally.bytes_by_use) largest_first.emplace(bytes, use);
  for (const auto& [bytes, use] : largest_first) json["shares"][use] = share_of(bytes, tally);
  if (tally.beacon) {
    for (const AnnouncedDisk& disk : tally.beacon->disks) json["disks"].push_back(describe_disk(disk, tally));
  }
  return json;
}

std::string spaced(std::string name) {
  std::ranges::replace(name, '_', ' ');
  return name;
}

std::string time_text(const Json& span) {
  return span.is_null() ? "-" : fmt::format("{:.1f} s", span.get<double>());
}

std::string listed(const Json& members) {
  std::string text;
  for (const auto& [name, value] : members.items()) {
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", spaced(name), value.dump());
  }
  return text;
}

std::string beacon_lines(const BeaconAired& beacon) {
  std::string text = fmt::format("Announced: {} records in {} pages, a cycle of {:.1f} s\n",
                                 beacon.record_count, beacon.page_count, seconds(beacon.cycle));
  if (beacon.marks) text += fmt::format("Marks: {}\n", beacon.marks->size());
  if (beacon.cache && beacon.cache->page_budget) {
    text += fmt::format("Page budget: {:.1f} MB of a {:.1f} MB cache\n",
                        static_cast<double>(*beacon.cache->page_budget) / 1e6,
                        static_cast<double>(beacon.cache->bytes) / 1e6);
  }
  if (beacon.history_versions) text += fmt::format("History: {} versions\n", *beacon.history_versions);
  return text;
}

std::string disk_line(const Json& disk) {
  const std::string name = disk["kind"] == "pages"
                               ? fmt::format("group {}, pages {} to {}", disk["group"].dump(),
                                             disk["first_page"].dump(), disk["end_page"].get<int>() - 1)
                               : "hot records";
  return fmt::format("{:<34}{:>8}{:>7.1f}%{:>11}{:>10}{:>10}{}\n", name, disk["heard"].dump(),
                     100 * disk["share"].get<double>(), time_text(disk["announced_period_s"]),
                     time_text(disk["mean_period_s"]), time_text(disk["longest_period_s"]),
                     disk.value("cached", true) ? "" : "  not cached");
}

}  // namespace

std::string survey_as_json(const AirSurvey& survey) { return describe(survey).dump(2) + "\n"; }

std::string survey_as_text(const AirSurvey& survey) {
  const Json json = describe(survey);
  std::string text = fmt::format("{} of air at {:.2f} Mbit/s, and {:.2f} in the busiest second\n",
                                 time_text(json["seconds"]), json["mean_mbit_s"].get<double>(),
                                 json["peak_mbit_s"].get<double>());
  text += fmt::format("Lineage {}, epoch {}\n", survey.tally().lineage,
                      fmt::join(survey.tally().epochs, " and "));
  text += fmt::format("Versions: {}\nHeard: {}\n", listed(json["versions"]), listed(json["heard"]));
  if (const auto& beacon = survey.tally().beacon) text += beacon_lines(*beacon);
  text += fmt::format("Longest between two airings of a page: {}\n\n{:<20}{:>7}\n",
                      time_text(json["cycle_s"]), "Use", "Share");
  for (const auto& [use, share] : json["shares"].items()) {
    text += fmt::format("{:<20}{:>6.1f}%\n", spaced(use), 100 * share.get<double>());
  }
  text += fmt::format("\n{:<34}{:>8}{:>8}{:>11}{:>10}{:>10}\n", "Disk", "Heard", "Share", "Announced", "Mean",
                      "Longest");
  for (const Json& disk : json["disks"]) text += disk_line(disk);
  return text;
}

std::string explain_silence(const Reception& counters) {
  if (counters.enciphered > 0) return "the air is encrypted, and no seat has given its key";
  if (counters.packets == 0) return "no packets arrived: check the group, the interface and the sender";
  if (counters.bad_signatures > 0) return "the air is not signed under this feed's root key";
  if (counters.unknown_format > 0) return "the air has a format that this release does not know";
  if (counters.other_feed > 0) return "the air belongs to another feed";
  return fmt::format("{} packets arrived, {} of them damaged, and they completed no block", counters.packets,
                     counters.damaged);
}

}  // namespace kestrel::inspect
