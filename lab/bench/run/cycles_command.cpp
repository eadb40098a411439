// kestrel-lab cycles: the real cycle in each second of a capture, for checks that have no parser of the air.
#include <fmt/format.h>

#include <fstream>
#include <set>

#include "base/os/scratch_folder.h"
#include "lab/bench/check/cycle_meter.h"
#include "lab/bench/link/tap.h"
#include "lab/command.h"

namespace kestrel::lab::bench {
namespace {

using namespace std::chrono_literals;

/// Each packet of a capture follows one of these. The last may be cut short.
struct CapturedPacket {
  std::int64_t unix_nanoseconds = 0;
  std::int64_t bytes = 0;
};

struct CyclesOptions {
  std::filesystem::path capture;
  std::set<std::uint64_t> continuing;
  unsigned channel = 0;
  std::filesystem::path terminal_file;
};

void tap_capture(const CyclesOptions& options, const std::filesystem::path& log) {
  const std::filesystem::path& capture = options.capture;
  std::ifstream in(capture, std::ios::binary);
  link::Tap tap(log, static_cast<std::uint8_t>(options.channel));
  if (!options.terminal_file.empty()) tap.take_seat(config::load_terminal_config(options.terminal_file));
  std::string packet;
  for (CapturedPacket header; in.read(reinterpret_cast<char*>(&header), sizeof header);) {
    if (header.bytes < 0 || header.bytes > UINT16_MAX) throw InputError(capture.string() + " is no capture");
    packet.resize(static_cast<std::size_t>(header.bytes));
    if (in.read(packet.data(), header.bytes))
      tap.hear(packet, recording::Time(Duration(header.unix_nanoseconds)));
  }
  tap.finish({});
}

void print_cycles(const CyclesOptions& options) {
  struct Lineage {
    recording::Time began;
    recording::Time ended;
    std::shared_ptr<check::CycleMeter> meter;
  };
  const os::ScratchFolder folder;
  tap_capture(options, folder.path() / "tap");
  std::map<std::uint64_t, Lineage> lineages;
  Lineage* current = nullptr;
  recording::read_events(
      folder.path() / "tap",
      [&](const recording::BlockAired& block) {
        Lineage& lineage = lineages.try_emplace(block.lineage, Lineage{block.at}).first->second;
        if (!lineage.meter && current != nullptr && options.continuing.contains(block.lineage))
          lineage.meter = current->meter;
        if (!lineage.meter) lineage.meter = std::make_shared<check::CycleMeter>();
        current = &lineage;
        current->ended = block.at;
        current->meter->on_air(block.at);
      },
      [&](const recording::PageAired& page) { current->meter->aired(page, current->ended); },
      [&](const recording::PageOpenedOrClosed& change) { current->meter->told(change); },
      [&](const recording::TableAired& table) { current->meter->aired(table); },
      [&](const recording::SymbolAired& symbol) { current->meter->aired(symbol, current->ended); },
      [&](const recording::RowsAired& rows) { current->meter->aired(rows, current->ended); });
  for (const auto& [number, lineage] : lineages) {
    for (recording::Time at = lineage.began; at <= lineage.ended; at += 1s) {
      fmt::print("{} {:.3f} {:.3f}\n", number, seconds(at.time_since_epoch()),
                 seconds(lineage.meter->cycle_during(at, at + 1s)));
    }
  }
}

void add_cycles(CLI::App& app) {
  const auto options = std::make_shared<CyclesOptions>();
  CLI::App* command = app.add_subcommand(
      "cycles", "Print the lineage, Unix time and real cycle for each second of a capture");
  command
      ->add_option("capture", options->capture,
                   "Packets, each after its Unix nanoseconds and its size as two i64")
      ->required()
      ->check(CLI::ExistingFile);
  command->add_option("--continues", options->continuing,
                      "A lineage whose disks go on with the turn of the one before");
  command->add_option("--channel", options->channel, "The number of the channel to measure")
      ->check(CLI::Range(kKeysChannel - 1));
  command->add_option("--config", options->terminal_file, "A terminal file whose seat can read that channel")
      ->check(CLI::ExistingFile);
  command->callback([options] { print_cycles(*options); });
}

const Registration kCycles(add_cycles);

}  // namespace
}  // namespace kestrel::lab::bench
