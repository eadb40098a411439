// kestrel inspect: measures live or recorded air.
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/config/listen_settings.h"
#include "base/config/terminal_config.h"
#include "base/os/clock.h"
#include "base/os/stop_signal.h"
#include "base/record/keys_channel.h"
#include "tools/cli/channel_sockets.h"
#include "tools/cli/subcommand.h"
#include "tools/inspect/current_reader.h"
#include "tools/inspect/survey_report.h"

namespace kestrel::cli {
namespace {

using namespace std::chrono_literals;

using Surveys = std::map<ChannelIndex, inspect::AirSurvey>;

/// Long enough for every page to come round twice.
Duration time_needed(const Surveys& surveys) {
  Duration longest{};
  for (const auto& [channel, survey] : surveys) {
    const auto& beacon = survey.tally().beacon;
    longest = std::max<Duration>(longest, beacon ? 2 * beacon->cycle + 2s : 10s);
  }
  return longest;
}

std::vector<std::string> names_on_air(const Surveys& surveys) {
  std::vector<std::string> most;
  for (const auto& [channel, survey] : surveys) {
    if (std::vector<std::string> names = survey.channel_names(); names.size() > most.size())
      most = std::move(names);
  }
  return most;
}

/// Gives the exit status, which is 1 if a channel was not heard.
int print_each(const Surveys& surveys, const std::vector<std::string>& names, bool as_json) {
  nlohmann::ordered_json all;
  int status = 0;
  for (const auto& [channel, survey] : surveys) {
    const std::string name = channel < names.size() ? names[channel] : std::to_string(channel);
    const bool heard = survey.reception().blocks > 0;
    if (!heard) status = 1;
    if (as_json) {
      all["channels"][name] = nlohmann::ordered_json::parse(heard ? inspect::survey_as_json(survey) : "null");
    } else {
      fmt::print(
          "== Channel {}\n{}\n", name,
          heard ? inspect::survey_as_text(survey) : inspect::explain_silence(survey.reception()) + "\n");
    }
  }
  if (as_json) fmt::print("{}\n", all.dump(2));
  return status;
}

struct InspectOptions {
  std::filesystem::path config_file;
  std::filesystem::path from;
  std::filesystem::path record;
  std::filesystem::path seat_file;
  std::vector<std::string> channels;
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
        ->check(CLI::PositiveNumber)
        ->needs(live);
    app.add_option("--record", record, "Also save the air in this file")->needs(live);
    app.add_option("--seat", seat_file, "A seat's file, for a recording of encrypted air")->excludes(live);
    app.add_option("--channels", channels,
                   "Measure only these, with commas between. A recording has only their numbers")
        ->delimiter(',');
    app.add_flag("--json", json, "Print JSON");
  }

  [[nodiscard]] Surveys survey_live() const {
    const config::TerminalConfig config = config::load_terminal_config(config_file);
    if (line > config.lines.size())
      throw InputError(fmt::format("{} has no line {}", config_file.string(), line));
    const config::TerminalLine& heard = config.lines[line - 1];
    const ChannelSet chosen =
        channels.empty() ? config.channels & heard.channels : chosen_channels(channels, config_file);
    if (chosen.empty()) throw InputError("that line carries none of the terminal's channels");
    ChannelSockets receiver(config::listen_settings(heard), heard.channel_step, chosen);
    const inspect::AirSource source{config.feed, config.root_key};
    Surveys surveys;
    const auto take_up = [&](ChannelSet wanted) {
      for (const ChannelIndex channel : wanted) {
        if (surveys.contains(channel)) continue;
        receiver.join(channel);
        surveys.emplace(channel,
                        std::make_unique<inspect::CurrentReader>(source, channel, config.read_seat()));
      }
    };
    take_up(chosen);
    std::optional<inspect::RecordingWriter> recording;
    if (!record.empty()) recording.emplace(record, source);
    listen(receiver, surveys, recording, [&] {
      if (config.hears_all && channels.empty())
        take_up(ChannelSet::first(names_on_air(surveys).size()) & heard.channels);
    });
    if (recording && receiver.counters().datagrams > 0) recording->commit();
    return surveys;
  }

  [[nodiscard]] Surveys survey_recorded() const {
    const Bytes seat =
        config::TerminalConfig{.feed = inspect::RecordingReader(from).source().feed, .seat_file = seat_file}
            .read_seat();
    ChannelSet chosen = chosen_channels(channels, {});
    if (chosen.empty()) {
      inspect::RecordingReader(from).play([&](ByteView datagram, Instant /*arrival*/) {
        if (const ChannelIndex channel = wire::channel_of(datagram).value_or(kRestChannel);
            channel < kMaxChannels)
          chosen.add(channel);
      });
    }
    Surveys surveys;
    for (const ChannelIndex channel : chosen) {
      inspect::AirSurvey survey = inspect::survey_recording(from, channel, seat);
      // Stray packets may claim any channel.
      if (survey.reception().blocks > 0 || !channels.empty()) surveys.emplace(channel, std::move(survey));
    }
    if (surveys.empty())
      surveys.emplace(kRestChannel,
                      inspect::survey_recording(from, chosen.empty() ? kRestChannel : *chosen.begin(), seat));
    return surveys;
  }

  void listen(ChannelSockets& receiver, Surveys& surveys, std::optional<inspect::RecordingWriter>& recording,
              const std::function<void()>& find_channels) const {
    os::catch_stop_signals();
    spdlog::info("listening to {} for {}", receiver.first().address().text(),
                 length > 0 ? fmt::format("{} s", length) : "two cycles, or until Ctrl-C");
    const Instant start = os::local_now();
    Instant latest;
    while (!os::stop_requested() &&
           os::local_now() - start < (length > 0 ? from_seconds(length) : time_needed(surveys))) {
      os::sleep_until(os::local_now() + 10ms);
      find_channels();
      // A group's two ports are merged, and a recording's times never go back.
      std::multimap<Instant, Bytes> heard;
      receiver.drain([&](ByteView datagram, Instant arrival) {
        heard.emplace(std::max(arrival, latest), Bytes(datagram.begin(), datagram.end()));
      });
      for (const auto& [arrival, datagram] : heard) {
        latest = arrival;
        const ChannelIndex own = wire::channel_of(datagram).value_or(surveys.begin()->first);
        if (own != kKeysChannel && !surveys.contains(own)) continue;
        for (auto& [channel, survey] : surveys) {
          if (own == channel || own == kKeysChannel) survey.add(datagram, arrival);
        }
        if (recording) recording->add(datagram, arrival);
      }
    }
    if (const auto& warning = receiver.first().silence_warning()) spdlog::warn("{}", *warning);
    if (const auto drops = receiver.counters().kernel_drops; drops > 0) {
      spdlog::warn("this machine's kernel dropped {} packets or batches, so not all loss is the link's",
                   drops);
    }
  }

  [[nodiscard]] int run() const {
    const Surveys surveys = from.empty() ? survey_live() : survey_recorded();
    std::vector<std::string> names = channel_names_in(config_file);
    if (from.empty() && names_on_air(surveys).size() > names.size()) names = names_on_air(surveys);
    if (surveys.size() > 1) return print_each(surveys, names, json);
    const inspect::AirSurvey& survey = surveys.begin()->second;
    if (survey.reception().blocks == 0) throw InputError(inspect::explain_silence(survey.reception()));
    fmt::print("{}", json ? inspect::survey_as_json(survey) : inspect::survey_as_text(survey));
    return 0;
  }
};

const Subcommand<InspectOptions> kInspect("inspect",
                                          "Measure live or recorded air: its shares, disks and cycle");

}  // namespace
}  // namespace kestrel::cli
