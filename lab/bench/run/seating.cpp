#include "lab/bench/run/seating.h"

#include <fmt/os.h>

#include <numeric>

#include "base/config/terminal_config.h"

namespace kestrel::lab::bench {
namespace {

constexpr std::size_t kSeats = 300'000;
constexpr std::size_t kCutOffSeats = 1400;

std::string package_text(ChannelSet package, const ChannelTable& channels) {
  std::string text;
  for (const ChannelIndex channel : package) (text += channels.name(channel)) += ' ';
  return text;
}

}  // namespace

void seat_terminals(const Servers& servers, const workload::LinkProfile& link,
                    const recording::RunFolder& run) {
  const auto seats_command = [&](const CommandLine& words) {
    CommandLine command{sibling_program("kestrel"), "seats"};
    command.insert(command.end(), words.begin(), words.end());
    command.push_back("--config=" + servers.settings_file().string());
    run_to_end(command, run.path / "seats.out");
  };
  // After years of churn few neighbours share a package, which is the dearest case.
  std::vector<std::uint32_t> numbers(4 * kSeats);
  std::iota(numbers.begin(), numbers.end(), 1);
  std::ranges::shuffle(numbers, std::mt19937_64(link.seed));
  const std::vector<std::size_t> terminals = run.terminals();
  const std::filesystem::path list = run.path / "seats.csv";
  for (const std::size_t count : {kSeats, kSeats - kCutOffSeats}) {
    fmt::ostream file = fmt::output_file(list.string());
    file.print("seat,channels,last_day\n{},*,\n", numbers[0]);
    for (std::size_t at = 1; at < count; ++at) {
      const std::size_t terminal = at <= terminals.size() ? terminals[at - 1] : at % link.terminals;
      file.print("{},{},\n", numbers[at], package_text(link.heard_by(terminal), link.channels));
    }
    file.close();
    seats_command({"apply", list});
  }

  CommandLine issue{"issue", "--out", run.path / "seats"};
  for (const std::uint32_t number : std::span(numbers).first(terminals.size() + 1))
    issue.push_back(std::to_string(number));
  seats_command(issue);
  for (std::size_t at = 0; at <= terminals.size(); ++at) {
    rename(run.path / "seats" / std::to_string(numbers[at]) / config::kSeatFileName,
           at == 0 ? servers.terminal_file().replace_filename(config::kSeatFileName)
                   : run.terminal(terminals[at - 1], "seat"));
  }
}

}  // namespace kestrel::lab::bench
