// kestrel-lab replay: one terminal's core on a recorded air, with no clock to wait for. It is for profiling.
#include "lab/command.h"

#include <fmt/format.h>

#include <list>

#include "format/wire/frames.h"
#include "lab/measure/codecs/stopwatch.h"
#include "lab/workload/json_file.h"
#include "lab/workload/weather.h"
#include "terminal/core/terminal_core.h"
#include "tools/inspect/recording.h"

namespace kestrel::lab::replay {
namespace {

using namespace std::chrono_literals;
using codecs::seconds_taken;

constexpr Duration kTick = 25ms;
constexpr Duration kLineInterval = 10s;

struct Options {
  std::filesystem::path recording;
  std::filesystem::path workload;
  std::size_t terminal = 0;
  std::size_t cache_bytes = 0;
  double warm_up = 60;
  double reads_per_second = 1;
};

/// The feed's time at this datagram, if it completes a beacon.
std::optional<FeedTime> time_in(wire::BlockReceiver& receiver, ByteView datagram, Instant arrival) {
  const wire::Received received = receiver.receive(datagram, arrival);
  const auto* block = std::get_if<wire::Block>(&received);
  for (Reader payload(block != nullptr ? block->payload : ByteView()); !payload.done();) {
    const std::optional<wire::Frame> frame = wire::read_frame(payload);
    if (const auto* beacon = frame ? std::get_if<wire::BeaconFrame>(&*frame) : nullptr) return beacon->latest;
  }
  return std::nullopt;
}

core::Query next_first_read(workload::JsonLines& reads) {
  for (core::Query query; reads.next([&](workload::Json line) {
         if (line["watch"].get_bool()) return;
         for (const workload::Json key : workload::list_at(line, "symbols")) query.keys.emplace_back(key);
         if (workload::member(line, "fields")) query.fields.emplace();
         for (const workload::Json field : workload::list_at(line, "fields"))
           query.fields->emplace_back(field);
       });) {
    if (!query.keys.empty()) return query;
  }
  throw InputError("the workload has too few reads");
}

void print_spread(std::string_view name, std::vector<double> values) {
  if (values.empty()) return;
  std::ranges::sort(values);
  fmt::print("{:32} count {:4}  p50 {:9.1f}  p99 {:9.1f}  max {:9.1f}\n", name, values.size(),
             1000 * values[values.size() / 2], 1000 * values[values.size() * 99 / 100], 1000 * values.back());
}

class Replay {
 public:
  Replay(const Options& options, const core::CoreSettings& settings, Instant start, FeedTime wall)
      : options_(options),
        core_(settings, {}, start, wall),
        reads_(options.workload / "reads.jsonl"),
        start_(start),
        wall_(wall),
        now_(start),
        next_read_(start + from_seconds(options.warm_up)) {
    fmt::print("   s  cycle s  cache MB  pages MB  pages lacking  gaps  % of a core\n");
  }

  void receive(ByteView datagram, Instant arrival) {
    while (now_ + kTick <= arrival) tick();
    batch_.emplace_back(arrival, Bytes(datagram.begin(), datagram.end()));
  }

  void print_reads() const {
    for (const bool whole : {false, true}) {
      const std::string_view kind = whole ? "whole records" : "some fields";
      print_spread(fmt::format("{}, ms of work", kind), work_.at(whole ? 1 : 0));
      print_spread(fmt::format("{}, ms in all", kind), waits_.at(whole ? 1 : 0));
    }
    fmt::print("{} reads are still open\n", open_.size());
  }

 private:
  struct OpenRead {
    bool whole = false;
    Instant asked;
    core::ReadId id = 0;
    double work = 0;
  };

  void tick() {
    now_ += kTick;
    reception_ += seconds_taken([&] {
      for (const auto& [arrival, datagram] : batch_) core_.receive(datagram, arrival);
      core_.advance(now_);
    });
    batch_.clear();
    if (const auto floor = core_.to_remember(now_, wall_ + (now_ - start_))) core_.saved(*floor);
    for (; next_read_ <= now_; next_read_ += from_seconds(1 / options_.reads_per_second)) ask();
    std::erase_if(open_, [&](OpenRead& read) { return finish(read); });
    if ((now_ - start_) % kLineInterval == Duration::zero()) print_line();
  }

  void ask() {
    core::Query query = next_first_read(reads_);
    OpenRead& read = open_.emplace_back(OpenRead{!query.fields, now_});
    read.work = seconds_taken([&] { read.id = core_.open(std::move(query)); });
  }

  bool finish(OpenRead& read) {
    bool answered = false;
    read.work += seconds_taken([&] {
      answered = std::holds_alternative<core::CoreAnswer>(core_.answer(read.id, now_));
      if (answered) core_.close(read.id);
    });
    if (!answered) return false;
    work_.at(read.whole ? 1 : 0).push_back(read.work);
    waits_.at(read.whole ? 1 : 0).push_back(seconds(now_ - read.asked) + read.work);
    return true;
  }

  void print_line() {
    const core::CoreStatus status = core_.status(now_);
    fmt::print("{:4.0f} {:8.1f} {:9.2f} {:9.2f} {:14} {:5} {:12.2f}\n", seconds(now_ - start_),
               seconds(status.cycle), static_cast<double>(status.cache_bytes) / 1e6,
               static_cast<double>(status.page_bytes) / 1e6,
               static_cast<std::int64_t>(status.pages_on_air - status.pages_held), status.gaps,
               100 * std::exchange(reception_, 0) / seconds(kLineInterval));
  }

  const Options& options_;
  core::TerminalCore core_;
  workload::JsonLines reads_;
  Instant start_;
  FeedTime wall_;
  Instant now_;
  Instant next_read_;
  std::vector<std::pair<Instant, Bytes>> batch_;
  std::list<OpenRead> open_;
  double reception_ = 0;
  std::array<std::vector<double>, 2> work_;
  std::array<std::vector<double>, 2> waits_;
};

void run(const Options& options) {
  const workload::LinkProfile link = workload::read_link_profile(options.workload);
  workload::Weather weather(link, options.terminal);
  inspect::RecordingReader recording(options.recording);
  const core::CoreSettings settings{
      recording.source().feed, recording.source().root_key,
      options.cache_bytes != 0 ? options.cache_bytes : link.terminal_cache_bytes};
  wire::BlockReceiver scout(settings.feed, settings.root_key, 0);
  std::optional<Replay> replay;
  Instant start;
  recording.play([&](ByteView datagram, Instant arrival) {
    if (replay) {
      if (!weather.next(arrival - start).lost) replay->receive(datagram, arrival);
    } else if (const std::optional<FeedTime> wall = time_in(scout, datagram, arrival)) {
      replay.emplace(options, settings, start = arrival, *wall);
    }
  });
  if (!replay) throw InputError("the recording has no beacon");
  replay->print_reads();
}

void add_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("replay", "Profile one terminal's core on a recorded air, on one thread");
  command.add_option("recording", options->recording, "From record, or bench --record-air")
      ->required()
      ->check(CLI::ExistingFile);
  command.add_option("workload", options->workload, "Gives the weather and the reads")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--terminal", options->terminal, "Whose weather to use");
  command.add_option("--cache-bytes", options->cache_bytes, "In place of the workload's");
  command.add_option("--warm-up", options->warm_up, "Seconds before the first read")
      ->check(CLI::Range(0.0, 86'400.0))
      ->capture_default_str();
  command
      .add_option("--reads-per-second", options->reads_per_second,
                  "Of first reads, from all the workload's terminals")
      ->check(CLI::Range(0.001, 40.0))
      ->capture_default_str();
  command.callback([options] { run(*options); });
}

const Registration kRegistration(add_commands);

}  // namespace
}  // namespace kestrel::lab::replay
