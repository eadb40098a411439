#include "lab/desk/desk.h"

#include "lab/recording/process_usage.h"

namespace kestrel::lab {
namespace {

constexpr Duration kLongestWait = std::chrono::seconds(600);

/// Gives false if it was stopped first.
bool wait_until(Time time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  while (now() < time && !stop.stop_requested())
    never.wait_for(lock, stop, time - now(), [] { return false; });
  return !stop.stop_requested();
}

Event recorded(const TerminalEvent& event) {
  const Time at = run_time(event.at.time_since_epoch());
  switch (event.kind) {
    case TerminalEvent::Kind::kReadable:
      return Readable{at, event.version};
    case TerminalEvent::Kind::kGapOpened:
      return GapOpened{at, now()};
    case TerminalEvent::Kind::kEventsLost:
      return EventsLost{};
    default:
      return GapClosed{at, event.kind == TerminalEvent::Kind::kGapRepaired};
  }
}

}  // namespace

Desk::Desk(DeskSettings settings, Time power_on)
    : settings_(std::move(settings)),
      power_on_(power_on),
      layout_(settings_.workload),
      log_(settings_.run.terminal(settings_.terminal, "log")),
      terminal_(settings_.terminal_file, options()),
      asker_(terminal_, layout_, log_),
      listener_([this] { listen(); }),
      planner_([this](const std::stop_token& stop) { follow_plan(stop); }) {}

Desk::~Desk() {
  planner_ = {};
  terminal_.close();
}

TerminalOptions Desk::options() {
  log_.write(Started{power_on_});
  const LinkProfile link = read_link_profile(settings_.workload);
  return {.state_folder = settings_.run.terminal(settings_.terminal, "state"),
          .cache_bytes = link.terminal_cache_bytes,
          .saves_cache = settings_.saves_cache,
          .wrap_source = [this, link](std::unique_ptr<PacketSource> sockets) {
            return std::make_unique<WeatherSource>(std::move(sockets), Weather(link, settings_.terminal),
                                                   settings_.start, log_, counts_);
          }};
}

void Desk::report() {
  const ProcessUsage usage = usage_of(getpid());
  const TerminalStatus status = terminal_.status();
  log_.write(Usage{now(), usage.processor, usage.peak_resident_bytes, counts_.packets, counts_.dropped,
                   counts_.kernel_drops, status.reading("pages_loaded"),
                   status.reading("pages_revalidated")});
  log_.flush();
  if (unfinished_ == 0) std::ofstream(settings_.run.terminal(settings_.terminal, "done")).put('\n');
}

void Desk::follow_plan(const std::stop_token& stop) {
  std::map<std::uint32_t, Portfolio> unasked;
  std::map<std::uint32_t, std::shared_ptr<const Holding>> held;
  EventReader plan(settings_.run.terminal(settings_.terminal, "plan"));
  while (auto event = plan.next()) {
    if (auto* portfolio = std::get_if<Portfolio>(&*event)) {
      std::erase_if(unasked, [](const auto& entry) { return !entry.second.standing; });
      std::erase_if(held, [](const auto& entry) { return !entry.second->portfolio.standing; });
      unasked[portfolio->id] = std::move(*portfolio);
    }
    const auto* ask = std::get_if<Ask>(&*event);
    if (ask == nullptr || settings_.start + ask->due < power_on_) continue;
    if (!wait_until(settings_.start + ask->due, stop)) return;
    if (auto first = unasked.extract(ask->portfolio))
      held[first.key()] = asker_.hold(std::move(first.mapped()));
    start_read(held.at(ask->portfolio), *ask);
  }
  --unfinished_;
  while (wait_until(now() + kLongestWait, stop)) continue;  // The watches stand until the end.
}

void Desk::start_read(const std::shared_ptr<const Holding>& holding, const Ask& ask) {
  ++unfinished_;
  if (!holding->portfolio.standing || ask.purpose == Purpose::kPinned) {
    workers_.run([this, holding, ask] { read(holding, ask); });
    return;
  }
  const std::scoped_lock lock(mutex_);
  std::deque<Ask>& repeats = repeats_[ask.portfolio];
  repeats.push_back(ask);
  if (repeats.size() == 1) workers_.run([this, holding] { read_repeats(holding); });
}

void Desk::read(const std::shared_ptr<const Holding>& holding, const Ask& ask) {
  asker_.ask(*holding, ask, settings_.start + ask.due + kLongestWait);
  --unfinished_;
  const Portfolio& portfolio = holding->portfolio;
  const std::scoped_lock lock(mutex_);
  Probe& probe = probes_.at(portfolio.standing ? 1 : 0);
  if (!probe.holding && (portfolio.standing || portfolio.prices)) probe.holding = holding;
}

void Desk::read_repeats(const std::shared_ptr<const Holding>& holding) {
  std::unique_lock lock(mutex_);
  for (std::deque<Ask>& repeats = repeats_[holding->portfolio.id]; !repeats.empty(); repeats.pop_front()) {
    const Ask ask = repeats.front();
    lock.unlock();
    read(holding, ask);
    lock.lock();
  }
}

void Desk::listen() {
  try {
    bool in_gap = false;
    for (EventStream events = terminal_.events();;) {
      const Time asked = now();
      const auto news = events.next(in_gap ? std::chrono::seconds(1) : kLongestWait);
      if (news.empty() && in_gap) log_.write(StillInGap{asked});
      for (const TerminalEvent& event : news) {
        log_.write(recorded(event));
        in_gap = event.kind == TerminalEvent::Kind::kGapOpened;
        if (in_gap) start_probes();
      }
    }
  } catch (const Cancelled&) {
    log_.flush();
  }
}

void Desk::start_probes() {
  const std::scoped_lock lock(mutex_);
  for (Probe& probe : probes_) {
    if (!probe.holding) continue;
    probe.wanted = true;
    if (!std::exchange(probe.running, true)) workers_.run([this, &probe] { run_probe(probe); });
  }
}

void Desk::run_probe(Probe& probe) {
  std::unique_lock lock(mutex_);
  while (std::exchange(probe.wanted, false)) {
    lock.unlock();
    const Ask ask{0, probe.holding->portfolio.id, now() - settings_.start, Purpose::kAfterGap};
    asker_.ask(*probe.holding, ask, now() + std::chrono::hours(24));
    lock.lock();
  }
  probe.running = false;
}

}  // namespace kestrel::lab
