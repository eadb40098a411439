#include "lab/bench/desk/desk.h"

#include "lab/bench/recording/process_usage.h"

namespace kestrel::lab::desk {
namespace {

constexpr Duration kLongestWait = std::chrono::seconds(600);
constexpr Duration kCrowdsGlance = std::chrono::milliseconds(500);

/// By portfolio.
std::map<std::uint32_t, std::uint32_t> last_asks_in(const std::filesystem::path& plan) {
  std::map<std::uint32_t, std::uint32_t> last_asks;
  recording::read_events(plan, [&](const recording::Ask& ask) { last_asks[ask.portfolio] = ask.id; });
  return last_asks;
}

recording::Event recorded(const TerminalEvent& event) {
  const recording::Time at = recording::run_time(event.at.time_since_epoch());
  switch (event.kind) {
    case TerminalEvent::Kind::kReadable:
      return recording::Readable{at, event.version};
    case TerminalEvent::Kind::kGapOpened:
      return recording::GapOpened{at, recording::now(), event.channel};
    case TerminalEvent::Kind::kFirstGroupResumed:
      return recording::PricesResumed{at, event.channel};
    case TerminalEvent::Kind::kEventsLost:
      return recording::EventsLost{};
    default:
      return recording::GapClosed{at, event.kind == TerminalEvent::Kind::kGapRepaired, event.channel};
  }
}

/// The feed's file, or a copy of it that names the terminal's channels and its seat.
std::filesystem::path terminal_file_of(const DeskSettings& settings) {
  const workload::LinkProfile link = workload::read_link_profile(settings.workload);
  const std::filesystem::path seat = settings.run.terminal(settings.terminal, "seat");
  if (link.heard_by(settings.terminal) == link.channels.all() && !exists(seat)) return settings.terminal_file;
  std::filesystem::path file = settings.run.terminal(settings.terminal, "toml");
  std::ofstream out(file);
  if (exists(seat)) out << "seat = " << seat.filename() << "\n";
  out << "channels = [";
  for (const ChannelIndex channel : link.heard_by(settings.terminal))
    out << '"' << link.channels.name(channel) << "\", ";
  out << "]\n" << std::ifstream(settings.terminal_file).rdbuf();
  return file;
}

}  // namespace

Desk::Desk(DeskSettings settings, recording::Time power_on)
    : settings_(std::move(settings)),
      power_on_(power_on),
      layout_(settings_.workload),
      log_(settings_.run.terminal(settings_.terminal, "log")),
      terminal_(terminal_file_of(settings_), options()),
      asker_(terminal_, layout_, log_, lab_time_),
      listener_([this] { listen(); }),
      planner_([this](const std::stop_token& stop) { follow_plan(stop); }) {}

Desk::~Desk() {
  planner_ = {};
  asker_.stop_pausing();
  terminal_.close();
}

TerminalOptions Desk::options() {
  log_.write(recording::Started{power_on_});
  if (settings_.crowded) log_.write(recording::Glancing{});
  const workload::LinkProfile link = workload::read_link_profile(settings_.workload);
  return {.state_folder = settings_.run.terminal(settings_.terminal, "state"),
          .cache_bytes = link.groups[link.group_of(settings_.terminal)].cache_bytes,
          .saves_cache = settings_.saves_cache,
          .wrap_source = [this, link](std::unique_ptr<PacketSource> sockets) {
            return std::make_unique<WeatherSource>(std::move(sockets), link, settings_.terminal,
                                                   settings_.start, log_, counts_, lab_time_);
          }};
}

void Desk::report() {
  const TerminalStatus status = terminal_.status();
  lab_time_.count([&] {
    const recording::ProcessUsage usage = recording::usage_of(getpid());
    log_.write(recording::Usage{recording::now(), usage.processor, usage.peak_resident_bytes, counts_.packets,
                                counts_.dropped, counts_.kernel_drops, status.reading("pages_loaded"),
                                status.reading("pages_revalidated"), lab_time_.total()});
    log_.flush();
  });
  if (unfinished_ == 0) std::ofstream(settings_.run.terminal(settings_.terminal, "done")).put('\n');
}

void Desk::follow_plan(const std::stop_token& stop) {
  std::map<std::uint32_t, recording::Portfolio> unasked;
  std::map<std::uint32_t, std::shared_ptr<const Holding>> held;
  const std::filesystem::path file = settings_.run.terminal(settings_.terminal, "plan");
  const auto last_asks = last_asks_in(file);
  recording::EventReader plan(file);
  while (auto event = plan.next()) {
    if (auto* portfolio = std::get_if<recording::Portfolio>(&*event)) {
      std::erase_if(unasked, [](const auto& entry) { return !entry.second.standing; });
      unasked[portfolio->id] = std::move(*portfolio);
    }
    const auto* ask = std::get_if<recording::Ask>(&*event);
    if (ask == nullptr || settings_.start + ask->due < power_on_) continue;
    if (!recording::wait_until(settings_.start + ask->due, stop)) return;
    if (auto first = unasked.extract(ask->portfolio))
      held[first.key()] = asker_.hold(std::move(first.mapped()));
    start_read(held.at(ask->portfolio), *ask);
    if (ask->id == last_asks.at(ask->portfolio)) held.erase(ask->portfolio);
  }
  asking_ = false;
  --unfinished_;
}

void Desk::start_read(const std::shared_ptr<const Holding>& holding, const recording::Ask& ask) {
  ++unfinished_;
  if (!holding->portfolio.standing || ask.purpose == recording::Purpose::kPinned) {
    workers_.run([this, holding, ask] { read(holding, ask); });
    return;
  }
  const std::scoped_lock lock(mutex_);
  std::deque<recording::Ask>& repeats = repeats_[ask.portfolio];
  repeats.push_back(ask);
  if (repeats.size() == 1) workers_.run([this, holding] { read_repeats(holding); });
}

void Desk::read(const std::shared_ptr<const Holding>& holding, const recording::Ask& ask) {
  asker_.ask(*holding, ask, settings_.start + ask.due + kLongestWait);
  --unfinished_;
  const recording::Portfolio& portfolio = holding->portfolio;
  const auto kind = portfolio.probe_kind();
  if (!kind || ask.purpose == recording::Purpose::kPinned ||
      ask.purpose == recording::Purpose::kPowerOnWatchlist)
    return;
  const std::scoped_lock lock(mutex_);
  // This also keeps a watch standing after its last repeat, until a newer one has been answered.
  auto& probed = probes_.at(static_cast<std::size_t>(*kind)).holding;
  if (!probed || (portfolio.standing && portfolio.id > probed->portfolio.id)) probed = holding;
}

void Desk::read_repeats(const std::shared_ptr<const Holding>& holding) {
  std::unique_lock lock(mutex_);
  for (std::deque<recording::Ask>& repeats = repeats_[holding->portfolio.id]; !repeats.empty();
       repeats.pop_front()) {
    const recording::Ask ask = repeats.front();
    lock.unlock();
    read(holding, ask);
    lock.lock();
  }
}

void Desk::listen() {
  try {
    ChannelSet with_gaps;
    for (EventStream events = terminal_.events();;) {
      const bool in_gap = !with_gaps.empty();
      const recording::Time asked = recording::now();
      // Waiting for events has the terminal wake for each version, as waiting on a watch does.
      if (settings_.crowded) std::this_thread::sleep_for(kCrowdsGlance);
      const Duration patience = in_gap ? std::chrono::seconds(1) : kLongestWait;
      const auto news = events.next(settings_.crowded && !in_gap ? Duration::zero() : patience);
      if (news.empty() && in_gap) log_.write(recording::StillInGap{asked});
      for (const TerminalEvent& event : news) {
        log_.write(recorded(event));
        if (event.kind == TerminalEvent::Kind::kGapOpened) start_probes();
        using enum TerminalEvent::Kind;
        if (event.kind == kEventsLost) with_gaps = {};
        if (event.kind != kReadable) with_gaps.remove(event.channel);
        if (event.kind == kGapOpened || event.kind == kFirstGroupResumed) with_gaps.add(event.channel);
      }
    }
  } catch (const Cancelled&) {
    log_.flush();
  }
}

void Desk::start_probes() {
  const std::scoped_lock lock(mutex_);
  for (std::size_t kind = 0; kind < probes_.size(); ++kind) {
    Probe& probe = probes_[kind];
    if (!probe.holding) continue;
    probe.wanted = true;
    if (!std::exchange(probe.running, true))
      workers_.run([this, kind] { run_probe(static_cast<recording::ProbeKind>(kind)); });
  }
}

void Desk::run_probe(recording::ProbeKind kind) {
  Probe& probe = probes_.at(static_cast<std::size_t>(kind));
  std::unique_lock lock(mutex_);
  while (std::exchange(probe.wanted, false)) {
    const std::shared_ptr<const Holding> holding = probe.holding;
    lock.unlock();
    const recording::ProbeBegan began{recording::now(), kind, asking_};
    if (began.awaited) ++unfinished_;
    log_.write(began);
    const recording::Ask ask{static_cast<std::uint32_t>(kind), holding->portfolio.id,
                             began.at - settings_.start, recording::Purpose::kAfterGap};
    asker_.ask(*holding, ask, began.at + std::chrono::hours(24));
    if (began.awaited) --unfinished_;
    lock.lock();
  }
  probe.running = false;
}

}  // namespace kestrel::lab::desk
