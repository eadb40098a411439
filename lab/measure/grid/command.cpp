// kestrel-lab grid: the waits at every size of market, rate of updates and weather, in simulated time.
#include "lab/command.h"

#include <fmt/format.h>

#include <mutex>
#include <semaphore>

#include "base/os/thread_pool.h"
#include "lab/air_options.h"
#include "lab/measure/grid/row.h"
#include "lab/measure/grid/table.h"
#include "lab/workload/generate/text_file.h"

namespace kestrel::lab::grid {
namespace {

struct Options {
  std::vector<std::string> patterns;
  bool crossed = false;
  bool list = false;
  Settings settings;
  unsigned jobs = std::thread::hardware_concurrency();
  unsigned rows = 0;
  std::optional<std::filesystem::path> json;
};

std::vector<std::span<const Cell>> rows_of(std::span<const Cell> cells) {
  std::vector<std::span<const Cell>> rows;
  for (; !cells.empty(); cells = cells.subspan(rows.back().size())) {
    const auto end =
        std::ranges::find_if_not(cells, std::bind_front(&Cell::shares_sender_with, cells.front()));
    rows.emplace_back(cells.begin(), end);
  }
  return rows;
}

/// Lets no more threads work at once than there are jobs, over all the rows.
class Jobs {
 public:
  explicit Jobs(unsigned count) : free_(count) {}

  void lock() { free_.acquire(); }
  void unlock() { free_.release(); }

 private:
  std::counting_semaphore<> free_;
};

/// The results so far. The file is rewritten after each row, so that a run which is stopped leaves those.
class Results {
 public:
  Results(const Options& options, std::size_t rows) : options_(options), rows_(rows) { save(); }

  void add(std::size_t row, std::vector<check::Result> cells) {
    const std::scoped_lock lock(mutex_);
    for (const check::Result& cell : cells) fmt::print(stderr, "{}", table_line(cell));
    rows_[row] = std::move(cells);
    save();
  }

  [[nodiscard]] check::Result cells() const {
    check::Result all = check::Result::array();
    for (const auto& row : rows_) std::ranges::copy(row, std::back_inserter(all));
    return all;
  }

 private:
  void save() const {
    if (!options_.json) return;
    const Settings& settings = options_.settings;
    const check::Result all = {{"scale", settings.scale},       {"seed", settings.seed},
                               {"slowdown", settings.slowdown}, {"spare_core", settings.spare_core},
                               {"stalls", settings.stalls},     {"cells", cells()}};
    generate::TextFile file(*options_.json);
    file.print("{}\n", all.dump());
    file.finish();
  }

  const Options& options_;
  std::mutex mutex_;
  std::vector<std::vector<check::Result>> rows_;
};

check::Result play(std::span<const Cell> cells, const Options& options) {
  const std::vector<std::span<const Cell>> rows = rows_of(cells);
  const unsigned at_once =
      options.rows > 0 ? options.rows : static_cast<unsigned>(std::ceil(2 / options.settings.scale));
  Jobs jobs(options.jobs);
  Results results(options, rows.size());
  os::ThreadPool("grid-row", std::min(at_once, options.jobs) - 1)
      .for_each(rows.size(), [&](std::size_t turn) {
        const std::size_t row =
            rows.size() - 1 - turn;  // The largest markets take longest, so they go first.
        os::ThreadPool pool("grid", options.jobs - 1);
        const auto for_each = [&](std::size_t count, const auto& task) {
          pool.for_each(count, [&](std::size_t index) {
            const std::scoped_lock job(jobs);
            task(index);
          });
        };
        results.add(row, play_row(rows[row], options.settings, for_each));
      });
  return results.cells();
}

void run(const Options& options) {
  const std::vector<Cell> cells = choose_cells(options.patterns, options.crossed, options.settings.air);
  if (options.list) {
    for (const Cell& cell : cells) fmt::print("{}\n", cell.name());
    return;
  }
  const check::Result results = play(cells, options);
  fmt::print("{}", table_head());
  for (const check::Result& cell : results) fmt::print("{}", table_line(cell));
  if (std::ranges::any_of(results, [](const check::Result& cell) { return cell["violations"] != 0; }))
    throw CLI::RuntimeError(2);
}

void add_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("grid", "Measure the waits over markets, traffic and weather, in simulated time");
  command.add_option("cells", options->patterns, "MARKET/TRAFFIC/WEATHER or its first parts, with wildcards");
  command.add_flag("--crossed", options->crossed, "Every weather meets every traffic");
  command.add_flag("--list", options->list, "Only name the cells");
  command.add_option("--json", options->json, "Also write all the figures to this file");
  const auto add = [&](const char* name, auto& value, const char* help, double least, double most) {
    command.add_option(name, value, help)->check(CLI::Range(least, most))->capture_default_str();
  };
  Settings& settings = options->settings;
  add("--scale", settings.scale, "Multiplies the records, the rates, the cache and a portfolio's keys", 0.02,
      10);
  add("--reads", settings.reads, "The least in each cell", 10, 1e6);
  add("--terminals", settings.terminals, "How many share them. A storm has 2.5 times as many.", 1, 1000);
  add("--snapshots", settings.snapshots, "Those with pauses, in each cell", 0, 1e5);
  add("--seconds", settings.seconds, "How long reads are asked for", 1, 86'400);
  command.add_flag("!--no-spare-core", settings.spare_core, "Terminals never have time for background work");
  command.add_flag("--valuations", settings.valuations, "Has reads of prices ask for what a valuation does");
  add("--slowdown", settings.slowdown, "Multiplies the processor time that terminals are charged", 0, 100);
  add("--stalls", settings.stalls, "The share of the time in which the sender is held up", 0, 0.5);
  command.add_option("--takeover-at", settings.takeovers_s, "The sender is replaced at these seconds")
      ->check(CLI::Range(1, 86'400));
  add("--jobs", options->jobs, "How many cores to use", 1, 1000);
  add("--rows", options->rows, "How many senders to play at once. 0 means 2 divided by the scale.", 0, 100);
  command.add_option("--patience", settings.patience_s, "A read counts as endless after this many seconds")
      ->check(CLI::Range(1, 86'400));
  add_air_options(command, settings.air);
  command.add_option("--seed", settings.seed, "Of the markets, the reads and the weather");
  command.callback([options] { run(*options); });
}

const Registration kRegistration(add_commands);

}  // namespace
}  // namespace kestrel::lab::grid
