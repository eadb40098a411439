// `kestrel-lab year` and `kestrel-lab time-store`.
#include "lab/command.h"

#include <fmt/core.h>

#include "lab/store_year/store_timing.h"
#include "lab/store_year/year.h"

namespace kestrel::lab::store_year {
namespace {

/// Whole weeks and expiry months, so that every row is at the same point of the listing calendar.
constexpr int kDaysPerRow = 56;

struct Options {
  std::size_t records = 2'000'000;
  int days = 365;
  std::uint64_t seed = 1;
  std::string workload;
};

void play_year(const Options& options) {
  Year year(options.records, options.seed);
  fmt::print(
      "{:>4} {:>8} {:>6} {:>7} {:>8} {:>8} | bytes a record: memory, checkpoint, coded, coded with dense "
      "ids\n",
      "day", "records", "pages", "numbers", "listed", "moved");
  for (int day = 0;; day += kDaysPerRow) {
    const Footprint now = year.footprint();
    const auto each = [&now](std::size_t bytes) {
      return static_cast<double>(bytes) / static_cast<double>(now.records);
    };
    fmt::print("{:4} {:8} {:6} {:7} {:8} {:8} | {:6.1f} {:6.1f} {:6.2f} {:6.2f}\n", day, now.records,
               now.live_pages, now.page_numbers, now.listed, now.moved, each(now.memory_bytes),
               each(now.checkpoint_bytes), each(year.coded_bytes()), each(year.coded_bytes_with_dense_ids()));
    if (day >= options.days) return;
    year.pass_days(kDaysPerRow);
  }
}

void add_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& year = *app.add_subcommand("year", "Play a year of listings and delistings through the store");
  year.add_option("--records", options->records, "About how many")->check(CLI::Range(1000, 20'000'000));
  year.add_option("--days", options->days, "At least how many")->check(CLI::Range(0, 20'000));
  year.add_option("--seed", options->seed, "Equal seeds give equal figures");
  year.callback([options] { play_year(*options); });

  CLI::App& timing = *app.add_subcommand("time-store", "Time the store and its checkpoints");
  timing.add_option("workload", options->workload, "A workload folder")->required();
  timing.callback([options] { time_store(options->workload); });
}

const Registration kRegistration(add_commands);

}  // namespace
}  // namespace kestrel::lab::store_year
