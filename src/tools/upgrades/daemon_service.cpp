#include "tools/upgrades/daemon_service.h"

#include "base/config/settings_table.h"
#include "base/os/clock.h"
#include "base/os/stop_signal.h"
#include "tools/upgrades/ask_daemon.h"
#include "tools/upgrades/run_program.h"

namespace kestrel::upgrades {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenQuestions = 250ms;
/// A whole record may take a cycle to air, and a read that is given up may lose its place.
constexpr Duration kLongestRead = 160s;
/// One that says for this long that it cannot read the air's format is not waited for.
constexpr Duration kLongestOnOtherAir = 10s;
constexpr Duration kLongestStart = 10s;

/// Empty unless it is a text. A broken release may say anything.
std::string text_in(const nlohmann::json& reply, const char* name) {
  return reply.contains(name) && reply[name].is_string() ? reply[name].get<std::string>() : "";
}

}  // namespace

nlohmann::json DaemonService::ask(const std::string& path, http::Parameters query, Duration patience) const {
  return ask_daemon(settings_.address,
                    {.path = path,
                     .query = std::move(query),
                     .headers = {{"kestrel-feed", config::feed_id_text(settings_.feed)}}},
                    patience + 5s)
      .value_or(nlohmann::json::object());
}

void DaemonService::restart() { output_of({"sh", "-c", settings_.restart_command}); }

nlohmann::json DaemonService::await_member(const char* name) const {
  for (const Instant deadline = os::local_now() + kLongestStart;;
       os::sleep_until(os::local_now() + kBetweenQuestions)) {
    const nlohmann::json reply = ask("/v1/files");
    if (reply.contains(name) && !reply[name].is_null()) return reply[name];
    if (os::local_now() > deadline || os::stop_requested()) return nullptr;
  }
}

bool DaemonService::answers() { return !await_member("release").is_null(); }

std::optional<files::OfferedReleases> DaemonService::offered() try {
  const nlohmann::json offered = await_member("offered");
  return offered.is_null() ? std::nullopt : std::optional(files::parse_offered(offered.dump()));
} catch (const InputError&) {
  return std::nullopt;
}

Service::User DaemonService::user() try {
  const nlohmann::json user = await_member("user");
  return {user.at("id"), user.at("layouts").get<std::string>()};
} catch (const nlohmann::json::exception&) {
  throw InputError("the daemon does not say whom it runs as, so no release could be tried. Check --daemon");
}

bool DaemonService::hears_other_air() { return text_in(ask("/v1/status"), "cause") == "unknown_format"; }

std::optional<DaemonService::Mark> DaemonService::read_a_record(const nlohmann::json& identity,
                                                                Duration patience) const {
  const std::string timeout = std::to_string(std::chrono::ceil<std::chrono::milliseconds>(patience).count());
  const nlohmann::json answer =
      ask("/v1/read", {{"prefix", ""}, {"limit", "1"}, {"timeout_ms", timeout}}, patience);
  if (text_in(answer, "state") != "live" || !answer.contains("records")) return std::nullopt;
  return Mark{text_in(identity, "started_ns"),
              {answer.value("lineage", nlohmann::json()), answer.value("version", nlohmann::json())},
              os::local_now()};
}

Reading DaemonService::await_reading(files::ReleaseNumber number, Demand demand) {
  const Duration probation = demand == Demand::kProbation ? settings_.probation : Duration();
  const Instant began = os::local_now();
  Instant understood = began;
  std::optional<Mark> first;
  for (; !os::stop_requested(); os::sleep_until(os::local_now() + kBetweenQuestions)) {
    const Duration left = began + settings_.patience + (first ? probation : Duration()) - os::local_now();
    if (!hears_other_air()) understood = os::local_now();
    if (left <= Duration() || os::local_now() - understood > kLongestOnOtherAir) return Reading::kFails;
    const nlohmann::json identity = ask("/v1/files");
    if (!identity.contains("release")) continue;
    if (text_in(identity, "release") != number.text()) return Reading::kOtherRelease;
    if (demand != Demand::kReads && !text_in(identity, "problem").empty()) continue;
    const bool is_live = text_in(ask("/v1/status"), "state") == "live";
    const std::optional<Mark> mark =
        is_live ? read_a_record(identity, std::min(left, kLongestRead)) : std::nullopt;
    if (!mark) continue;
    if (!first || first->process != mark->process) first = mark;
    if (mark->version > first->version && mark->time - first->time >= probation) return Reading::kReads;
  }
  return Reading::kInterrupted;
}

}  // namespace kestrel::upgrades
