#include "lab/bench/run/desks.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "lab/bench/run/machine.h"

namespace kestrel::lab::bench {
namespace {

constexpr Duration kTimeToStop = std::chrono::seconds(30);
// A crowd of terminals yields to the servers and the link, which in service have machines of their own.
constexpr std::size_t kCrowdPerCore = 8;
// At the greatest niceness, their own threads for spare time would get a fifth as much as the others.
constexpr int kCrowdNiceness = 15;
// These still ask as soon as a gap opens, which is when an answer that breaks P5 is likeliest.
constexpr std::size_t kOnePromptIn = 10;
constexpr std::size_t kMostSavedCaches = 50;  // More could fill the disk.

void await_end(Process& process, recording::Time deadline) {
  while (!process.exit_status() && recording::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
}

}  // namespace

Desks::Desks(std::filesystem::path workload, recording::RunFolder run, std::filesystem::path terminal_file,
             recording::Time start)
    : workload_(std::move(workload)),
      run_(std::move(run)),
      terminal_file_(std::move(terminal_file)),
      start_(start),
      count_(run_.terminals().size()),
      crowded_(count_ > kCrowdPerCore * Machine::measure().cores) {
  for (const std::size_t terminal : run_.terminals()) launch(terminal, false);
}

Desks::~Desks() {
  for (const auto& [terminal, process] : processes_) process->signal(SIGTERM);
  const recording::Time deadline = recording::now() + kTimeToStop;
  for (const auto& [terminal, process] : processes_) await_end(*process, deadline);
}

void Desks::launch(std::size_t terminal, bool again) {
  remove(run_.terminal(terminal, "done"));
  CommandLine command = {
      sibling_program("kestrel-lab-desk"),
      workload_,
      "--run=" + run_.path.string(),
      fmt::format("--terminal={}", terminal),
      "--terminal-file=" + terminal_file_.string(),
      fmt::format("--start-ms={}", start_.time_since_epoch() / std::chrono::milliseconds(1))};
  if (count_ <= kMostSavedCaches) command.emplace_back("--save-cache");
  if (crowded_ && terminal % kOnePromptIn != 0) command.emplace_back("--crowded");
  if (again) command.emplace_back("--restarted");
  processes_[terminal] = std::make_unique<Process>(command, run_.terminal(terminal, "out"));
  if (crowded_) setpriority(PRIO_PROCESS, processes_[terminal]->id(), kCrowdNiceness);
}

std::vector<std::size_t> Desks::running() const {
  std::vector<std::size_t> terminals;
  for (const auto& entry : processes_) terminals.push_back(entry.first);
  return terminals;
}

void Desks::signal(std::size_t terminal, int number) const {
  if (processes_.contains(terminal)) processes_.at(terminal)->signal(number);
}

void Desks::stop(std::size_t terminal, int signal) {
  const auto entry = processes_.extract(terminal);
  if (!entry) return;
  entry.mapped()->signal(signal);
  await_end(*entry.mapped(), recording::now() + kTimeToStop);
}

bool Desks::done() const {
  return std::ranges::all_of(
      processes_, [this](const auto& entry) { return exists(run_.terminal(entry.first, "done")); });
}

std::vector<std::string> Desks::supervise() {
  std::vector<std::string> endings;
  std::erase_if(processes_, [&endings](const auto& entry) {
    if (!entry.second->exit_status()) return false;
    endings.push_back(fmt::format("terminal {}: {}", entry.first, entry.second->obituary()));
    return true;
  });
  return endings;
}

}  // namespace kestrel::lab::bench
