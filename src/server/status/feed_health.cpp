#include "server/status/feed_health.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "base/record/limits.h"
#include "base/record/text.h"
#include "server/peers/peer_calls.h"
#include "server/sequencer/timing.h"

namespace kestrel::status {
namespace {

using Problems = std::vector<std::string>;

/// A loader gives up after this long without a working server, unless it is told otherwise.
constexpr Duration kLoadAbandonedAfter = std::chrono::seconds(60);

bool answers(const Report& report) { return report.at("reachable") == true; }
std::string text_at(const Report& report, const char* name) { return report.at(name).get<std::string>(); }

void check_air(const Report* broadcaster, Problems& problems) {
  if (broadcaster == nullptr) {
    problems.emplace_back("No server is broadcasting, so writes are held, and refused if that lasts.");
  } else if (broadcaster->at("on_air") == false) {
    problems.emplace_back("No monitor hears the air.");
  } else if (std::ranges::none_of(broadcaster->at("air").at("disks"),
                                  [](const Report& disk) { return disk.at("kind") == "pages"; })) {
    problems.emplace_back("No page is on air yet, so a terminal that has just started cannot answer.");
  }
}

void check_each_channel(const Report* broadcaster, Problems& problems) {
  if (broadcaster == nullptr || broadcaster->at("on_air") == false) return;
  const Report channels = broadcaster->value("channels", Report::array());
  for (const Report& channel : channels) {
    if (channels.size() > 1 && channel.at("on_air") == false)
      problems.push_back(fmt::format("Channel {} is not heard at {}.", text_at(channel, "name"),
                                     text_at(channel, "address")));
  }
}

/// A publisher that sends each batch again has it refused more often than this, while the cause lasts.
constexpr Duration kRefusalLasts = sequencer::kQueueWaitLimit + std::chrono::milliseconds(500);

/// The shares of the latest batches that were refused, for each reason that `lasts` or for each that does
/// not.
Problems refused_shares(const std::vector<Report>& reports, bool lasts) {
  double batches = 0;
  std::map<std::string, std::pair<double, bool>> refused;
  for (const Report& report : reports) {
    if (!answers(report)) continue;
    const Report& lately = report.at("publishing").at("lately");
    batches += lately.at("batches").get<double>();
    if (lately.at("refused") == 0) continue;
    auto& [count, is_recent] = refused[text_at(lately, "reason")];
    count += lately.at("refused").get<double>();
    is_recent = is_recent || lately.value("refused_ago_s", 0.0) < seconds(kRefusalLasts);
  }
  Problems shares;
  for (const auto& [reason, each] : refused) {
    if (each.second == lasts)
      shares.push_back(fmt::format("{:.0f}% of the latest batches were refused, because {}.",
                                   std::ceil(100 * each.first / batches), reason));
  }
  return shares;
}

void check_refusals(const std::vector<Report>& reports, Problems& problems) {
  for (const Report& report : reports) {
    const std::string reason = report.value("refusing", "");
    if (!reason.empty())
      problems.push_back(fmt::format("Publishing is refused by {}: {}.", text_at(report, "name"), reason));
  }
  std::ranges::move(refused_shares(reports, true), std::back_inserter(problems));
}

void check_destinations(const std::vector<Report>& reports, const Report* broadcaster, Problems& problems) {
  for (const Report& report : reports) {
    const Report causes = report.value("/air/unreachable"_json_pointer, Report::object());
    for (const auto& [address, cause] : causes.items())
      problems.push_back(fmt::format("{} cannot send the air to {}: {}.", text_at(report, "name"), address,
                                     cause.get<std::string>()));
  }
  if (broadcaster == nullptr) return;
  const Report failing = broadcaster->value("/air/unreachable"_json_pointer, Report::object());
  for (const std::string& address : broadcaster->value("/air/awaited"_json_pointer, Problems())) {
    problems.push_back(fmt::format(
        "Writes are refused on the channels that {0} is not known to carry. To go on without its terminals, "
        "add \"{0}\" to the list `optional` under [air] in every server's file, and send each server SIGHUP.",
        address));
    if (failing.contains(address)) continue;
    problems.back() +=
        " Check its witnesses, and that nothing on the way to a relay drops a channel or the keys."
        " If it is meant to carry only what its witnesses read, list it in `unwatched` instead, and restart.";
  }
  if (broadcaster->value("/air/group_withheld"_json_pointer, false))
    problems.emplace_back(
        "The group is taken to be for the monitors alone. If terminals listen to it too, set "
        "`terminals_on_group = true` under [air].");
}

void check_uplinks(const std::vector<Report>& reports, const Report* broadcaster, Problems& problems) {
  // Otherwise it may be the monitors that fail.
  if (broadcaster == nullptr || broadcaster->at("on_air") == false) return;
  for (const Report& report : reports) {
    if (!report.value("/uplink/fails"_json_pointer, false)) continue;
    const std::string name = text_at(report, "name");
    problems.push_back(
        &report == broadcaster
            ? fmt::format("Every monitor loses {:.0f}% or more of the air from {}.",
                          100 * report.value("/uplink/loss"_json_pointer, 0.0), name)
            : fmt::format(
                  "No monitor hears the uplink of {}. If it has none, set `uplink = \"none\"` under [air].",
                  name));
  }
}

void check_witnesses(const Report* broadcaster, Problems& problems) {
  const Report troubles =
      broadcaster != nullptr ? broadcaster->value("witnesses", Report::object()) : Report::object();
  for (const auto& [name, trouble] : troubles.items()) {
    const auto words = trouble.get<std::string>();
    if (!words.empty()) problems.push_back(fmt::format("The witness {} {}.", name, words));
  }
}

void check_sites(const std::vector<Report>& reports, Problems& problems) {
  const auto alone =
      std::ranges::find_if(reports, [](const Report& each) { return each.value("only_site_left", false); });
  if (alone == reports.end()) return;
  problems.push_back(fmt::format("Only site {} holds the latest updates, so its loss would lose them.",
                                 text_at(*alone, "site")));
}

/// Feed time follows a majority of the clocks, so fewer than that show only that they are wrong themselves.
void check_feed_time(const std::vector<Report>& reports, Problems& problems) {
  std::vector<double> far_off;
  for (const Report& report : reports) {
    const Report skew = report.value("wall_ahead_of_feed_s", Report());
    if (!skew.is_null() && std::abs(skew.get<double>()) > seconds(kMostClockSkew))
      far_off.push_back(skew.get<double>());
  }
  if (far_off.size() <= reports.size() / 2) return;
  const double least = std::ranges::min(far_off, {}, [](double skew) { return std::abs(skew); });
  problems.push_back(fmt::format("Feed time is {:.0f} s {} the servers' clocks.", std::abs(least),
                                 least > 0 ? "behind" : "ahead of"));
}

void check_loads(const Report* broadcaster, Problems& problems) {
  if (broadcaster == nullptr) return;
  for (const Report& load : broadcaster->value("unfinished_loads", Report::array())) {
    if (load.at("idle_s") < seconds(kLoadAbandonedAfter)) continue;
    problems.push_back(
        fmt::format("The load {} has stopped partway, so answers may mix old and new records. Run it again, "
                    "or give up on it with `kestrel load --clear`.",
                    in_quotes(text_at(load, "name"))));
  }
}

/// Some servers answer, and none has this one in its list.
bool is_unknown_to_all(const Report& added, const std::vector<Report>& reports) {
  const auto lists_it = [&](const Report& report) {
    return answers(report) &&
           (report.at("peers").contains(text_at(added, "name")) || report.value("only_site_left", false));
  };
  return !answers(added) && std::ranges::any_of(reports, answers) && std::ranges::none_of(reports, lists_it);
}

/// Settings from before servers were added would leave those out, however they are doing.
void check_unlisted(const std::vector<Report>& reports, Problems& problems) {
  for (const Report& report : reports) {
    if (!answers(report)) continue;
    std::vector<std::string> unlisted;
    for (const auto& peer : report.at("peers").items()) {
      const auto is_it = [&](const Report& each) { return text_at(each, "name") == peer.key(); };
      if (std::ranges::none_of(reports, is_it)) unlisted.push_back(peer.key());
    }
    if (unlisted.empty()) continue;
    return problems.push_back(fmt::format("{} runs with {}, which these settings lack.",
                                          text_at(report, "name"), fmt::join(unlisted, ", ")));
  }
}

/// Whether every server's file has one value for it, so that only restarts are lacking.
bool is_being_rolled_out(const std::string& setting, const std::vector<Report>& reports) {
  std::set<std::string> planned;
  for (const Report& report : reports) {
    if (answers(report))
      planned.insert(report.value("planned_settings", Report::object()).value(setting, ""));
  }
  return planned.size() == 1 && !planned.contains("");
}

/// The air would change with the broadcaster.
void check_shared_settings(const std::vector<Report>& reports, Problems& problems, bool rolled_out = false) {
  const auto first =
      std::ranges::find_if(reports, [](const Report& each) { return each.contains("shared_settings"); });
  for (const Report& report : reports) {
    const Report settings = report.value("shared_settings", Report::object());
    for (const auto& setting : settings.items()) {
      const std::string other = first->at("shared_settings").value(setting.key(), "");
      if (setting.value() == other || is_being_rolled_out(setting.key(), reports) != rolled_out) continue;
      problems.push_back(fmt::format(
          "{} is {} on {} and {} on {}, {}.", setting.key(), other, text_at(*first, "name"),
          setting.value().get<std::string>(), text_at(report, "name"),
          rolled_out ? "until each server has restarted" : "but must be the same on every server"));
    }
  }
}

/// Empty if the server could take over now, and the log could spare another.
std::string trouble_of(const Report& report, const Report* broadcaster) {
  if (!answers(report)) return runs_other_release(report) ? "runs another release" : "does not answer";
  const std::string member = text_at(report.at("log"), "member");
  if (member != "voting") return "does not vote in the log: " + member;
  if (report.at("role") == "starting") return "is starting";
  if (report.at("role") == "catching_up") return "is catching up";
  if (report.at("ready") == false) return text_at(report, "refusing").empty() ? "is stopping" : "";
  if (broadcaster == nullptr) return "";
  if (report.at("lineage") != broadcaster->at("lineage")) return "runs another lineage";
  if (report.at("role") == "broadcaster" && report.at("name") != broadcaster->at("name"))
    return fmt::format("is broadcasting as well as {}", text_at(*broadcaster, "name"));
  return report.at("broadcaster").is_null() ? "is applying no versions" : "";
}

/// Names a cut link on the page of the third server too.
void check_links(const std::vector<Report>& reports, Problems& problems) {
  const auto ready = [](const Report& report) { return report.at("ready") == true; };
  for (const Report& from : reports) {
    for (const Report& to : reports) {
      if (ready(from) && ready(to) && to.at("peers").value(text_at(from, "name"), "") == "silent")
        problems.push_back(fmt::format("{} does not hear {}.", text_at(to, "name"), text_at(from, "name")));
    }
  }
}

/// What an operator should know of a feed that may yet be healthy.
Problems cautions_of(const std::vector<Report>& reports) {
  double wait = 0;
  double held_back = 0;
  for (const Report& report : reports) {
    if (!answers(report)) continue;
    const Report& lately = report.at("publishing").at("lately");
    wait = std::max(wait, lately.value("wait_s", 0.0));
    held_back = std::max(held_back, lately.value("held_back_s", 0.0));
  }
  Problems cautions = refused_shares(reports, false);
  constexpr double kNotableSeconds = 2;
  if (wait >= kNotableSeconds)
    cautions.push_back(
        fmt::format("Writes have waited up to {:.0f} s, which the ages at terminals leave out.", wait));
  if (held_back >= kNotableSeconds)
    cautions.push_back(fmt::format(
        "The feed is overloaded: a publisher has sent more than it takes for {:.0f} s.", held_back));
  check_shared_settings(reports, cautions, true);
  return cautions;
}

Report row_of(const Report& report) {
  return {{"name", report.at("name")},
          {"role", report.at("role")},
          {"site", report.value("site", Report())},
          {"uplink", report.value("uplink", Report())}};
}

}  // namespace

Report missing_report(const std::string& name, const std::string& error) {
  return {{"name", name}, {"reachable", false}, {"ready", false}, {"role", nullptr}, {"error", error}};
}

bool runs_other_release(const Report& report) {
  return report.value("error", "").ends_with(peers::kOtherRelease);
}

const Report* broadcaster_among(const std::vector<Report>& reports) {
  const auto rank = [](const Report& report) { return std::pair(report.at("lineage"), report.at("epoch")); };
  const Report* latest = nullptr;
  for (const Report& report : reports) {
    if (report.at("role") != "broadcaster" || report.at("broadcaster") != report.at("name")) continue;
    if (latest == nullptr || rank(*latest) < rank(report)) latest = &report;
  }
  return latest;
}

Problems feed_problems(const std::vector<Report>& reports) {
  const Report* broadcaster = broadcaster_among(reports);
  Problems problems;
  if (broadcaster == nullptr && std::ranges::any_of(reports, runs_other_release)) {
    problems.emplace_back("Only the servers' own release can tell whether one of them is broadcasting.");
  } else {
    check_air(broadcaster, problems);
  }
  check_each_channel(broadcaster, problems);
  check_refusals(reports, problems);
  check_destinations(reports, broadcaster, problems);
  check_uplinks(reports, broadcaster, problems);
  check_witnesses(broadcaster, problems);
  check_sites(reports, problems);
  check_feed_time(reports, problems);
  check_loads(broadcaster, problems);
  for (const Report& report : reports) {
    const std::string trouble = is_unknown_to_all(report, reports)
                                    ? "is in these settings, but the servers run without it"
                                    : trouble_of(report, broadcaster);
    if (!trouble.empty()) problems.push_back(fmt::format("{} {}.", text_at(report, "name"), trouble));
    for (const std::string& fault : report.value("latent_faults", Problems()))
      problems.push_back(fmt::format("{} {}.", text_at(report, "name"), fault));
  }
  check_links(reports, problems);
  check_unlisted(reports, problems);
  check_shared_settings(reports, problems);
  return problems;
}

Report server_status(Report own, const std::vector<Report>& reports) {
  const Problems problems = feed_problems(reports);
  own["healthy"] = problems.empty();
  own["problems"] = problems;
  own["cautions"] = cautions_of(reports);
  for (const Report& report : reports) own["servers"].push_back(row_of(report));
  const Report* broadcaster = broadcaster_among(reports);
  for (const char* figure :
       {"cycle_s", "backlog_s", "room_bytes", "page_budget_bytes", "market_bytes", "headroom_bytes",
        "first_read_wait_s", "power_on_wait_s", "repair_window_s", "repair_speed", "history_versions"})
    own["air"][figure] = broadcaster != nullptr ? broadcaster->at("air").at(figure) : Report();
  own["air"]["disks"] = broadcaster != nullptr ? broadcaster->at("air").at("disks") : Report::array();
  own["channels"] =
      broadcaster != nullptr ? broadcaster->value("channels", Report::array()) : Report::array();
  return own;
}

Report feed_status(const std::vector<Report>& reports) {
  const Report* broadcaster = broadcaster_among(reports);
  const Problems problems = feed_problems(reports);
  Report feed{{"broadcaster", broadcaster != nullptr ? broadcaster->at("name") : Report()},
              {"epoch", broadcaster != nullptr ? broadcaster->at("epoch") : Report(0)},
              {"healthy", problems.empty()},
              {"problems", problems},
              {"cautions", cautions_of(reports)}};
  for (const Report& report : reports)
    feed["servers"].push_back(answers(report) ? server_status(report, reports) : report);
  return feed;
}

std::string to_text(const Report& report, int indent) {
  return report.dump(indent, ' ', false, Report::error_handler_t::replace);
}

}  // namespace kestrel::status
