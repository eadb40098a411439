// kestrel inspect: measures live or recorded air.
#include <spdlog/spdlog.h>

#include "base/config/listen_settings.h"
#include "base/config/terminal_config.h"
#include "base/os/clock.h"
#include "base/os/line_receiver.h"
#include "base/os/stop_signal.h"
#include "base/os/udp_receiver.h"
#include "tools/cli/subcommand.h"
#include "tools/inspect/current_reader.h"
#include "tools/inspect/survey_report.h"

namespace kestrel::cli {
namespace {

using namespace std::chrono_literals;

/// Long enough for every page to come round twice.
Duration time_needed(const inspect::AirSurvey& survey) {
  const auto& beacon = survey.tally().beacon;
  return beacon ? 2 * beacon->cycle + 2s : 10s;
}

struct InspectOptions {
  std::filesystem::path config_file;
  std::filesystem::path from;
  std::filesystem::path record;
  std::size_t line = 1;
  double length = 0;
  bool json = false;

  void declare(CLI::App& app) {
    auto* source = app.add_option_group("Source");
    auto* live = source->add_option("--config", config_file, "Listen to the feed in this terminal.toml");
    source->add_option("--from", from, "Read this recording");
    source->require_option(1);
    app.add_option("--seconds", length, "How long to listen. Without it: two cycles, or until Ctrl-C")
        ->check(CLI::Range(0.1, 86'400.0))
        ->needs(live);
    app.add_option("--line", line, "Which of the terminal's lines to listen to")
        ->check(CLI::Range(1, 2))
        ->needs(live);
    app.add_option("--record", record, "Also save the air in this file")->needs(live);
    app.add_flag("--json", json, "Print JSON");
  }

  [[nodiscard]] inspect::AirSurvey survey_live() const {
    const config::TerminalConfig config = config::load_terminal_config(config_file);
    if (line > config.lines.size()) throw InputError(config_file.string() + " has only one line");
    os::LineReceiver receiver(config::listen_settings(config.lines[line - 1]), wire::is_for_second_port);
    if (receiver.buffer_warning()) spdlog::warn("{}", *receiver.buffer_warning());
    const inspect::AirSource source{config.feed, config.root_key};
    inspect::AirSurvey survey(std::make_unique<inspect::CurrentReader>(source));
    std::optional<inspect::RecordingWriter> recording;
    if (!record.empty()) recording.emplace(record, source);
    listen(receiver, survey, recording);
    if (recording && survey.reception().packets > 0) recording->commit();
    return survey;
  }

  void listen(os::LineReceiver& receiver, inspect::AirSurvey& survey,
              std::optional<inspect::RecordingWriter>& recording) const {
    os::catch_stop_signals();
    spdlog::info("listening to {} for {}", receiver.address().text(),
                 length > 0 ? fmt::format("{} s", length) : "two cycles, or until Ctrl-C");
    const Instant start = os::local_now();
    Instant latest;
    while (!os::stop_requested() &&
           os::local_now() - start < (length > 0 ? from_seconds(length) : time_needed(survey))) {
      os::sleep_until(os::local_now() + 10ms);
      // A group's two ports are merged, and a recording's times never go back.
      std::multimap<Instant, Bytes> heard;
      receiver.drain([&](ByteView datagram, Instant arrival) {
        heard.emplace(std::max(arrival, latest), Bytes(datagram.begin(), datagram.end()));
      });
      for (const auto& [arrival, datagram] : heard) {
        latest = arrival;
        survey.add(datagram, arrival);
        if (recording) recording->add(datagram, arrival);
      }
    }
    if (const auto& warning = receiver.silence_warning()) spdlog::warn("{}", *warning);
    if (const auto drops = receiver.counters().kernel_drops; drops > 0) {
      spdlog::warn("this machine's kernel dropped {} packets or batches, so not all loss is the link's",
                   drops);
    }
  }

  [[nodiscard]] int run() const {
    const inspect::AirSurvey survey = from.empty() ? survey_live() : inspect::survey_recording(from);
    if (survey.reception().blocks == 0) throw InputError(inspect::explain_silence(survey.reception()));
    fmt::print("{}", json ? inspect::survey_as_json(survey) : inspect::survey_as_text(survey));
    return 0;
  }
};

const Subcommand<InspectOptions> kInspect("inspect",
                                          "Measure live or recorded air: its shares, disks and cycle");

}  // namespace
}  // namespace kestrel::cli
