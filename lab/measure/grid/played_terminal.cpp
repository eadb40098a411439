#include "lab/measure/grid/played_terminal.h"

namespace kestrel::lab::grid {
namespace {

using namespace std::chrono_literals;
using updater::SimulatedAir;

constexpr Duration kTick = 25ms;
/// The library's socket buffer holds about this much of the full link.
constexpr Duration kSocketBuffer = 1s;

}  // namespace

PlayedTerminal::PlayedTerminal(Surroundings surroundings, const workload::LinkProfile& link,
                               std::size_t number, Script script)
    : surroundings_(surroundings),
      script_(std::move(script)),
      weather_(link, number),
      link_delay_(link.delay),
      buffer_bytes_(link.rate_bits_per_second / 8 * (kSocketBuffer / 1s)),
      processor_(script_.power_on, surroundings.slowdown),
      spare_(processor_),
      last_tick_(script_.power_on) {
  core_.emplace(
      core::CoreSettings{
          .feed = SimulatedAir::kFeed,
          .root_key = wire::public_key_of(SimulatedAir::kRoot),
          .cache_bytes = link.terminal_cache_bytes,
          .link_delay = link.delay,
          .background = [this](std::function<void()> job) { background_.push_back(std::move(job)); }},
      core::Remembered{}, processor_.now(), processor_.wall());
  for (const std::uint32_t watch : script_.watches)
    watches_[watch] = core_->open(query_for(surroundings_.portfolios[watch], surroundings_.layout));
}

void PlayedTerminal::play(std::span<const Packet> sent, Duration until) {
  if (done()) return;
  for (const Packet& packet : sent) pass_through_weather(packet);
  while (!done() && work_once(until)) continue;
  if (until > script_.power_on)
    record_.samples.push_back({until, last_status_, processor_.worked_s() + spare_.worked_s()});
  if (done()) core_.reset();
}

void PlayedTerminal::pass_through_weather(const Packet& packet) {
  const Duration arrival = packet.at + link_delay_;
  if (arrival < script_.power_on) return;
  const workload::Fate fate = weather_.next(arrival);
  record_.deafness.note(recording::Time(arrival), fate.deaf);
  if (fate.lost) return;
  const Packet held{arrival + fate.held, packet.bytes};
  auto place = arriving_.end();
  while (place != arriving_.begin() && std::prev(place)->at > held.at) --place;
  arriving_.insert(place, fate.duplicated ? 2 : 1, held);
}

// Whoever has wanted the processor longest gets it, as with the library's lock around its core.
bool PlayedTerminal::work_once(Duration until) {
  const auto reading = std::ranges::min_element(readings_, {}, &Reading::wakes_at);
  const Duration next_slice = reading == readings_.end() ? Duration::max() : reading->wakes_at();
  const Duration next_ask = next_ask_ < script_.asks.size() ? script_.asks[next_ask_].due : Duration::max();
  const Duration next = std::min({last_tick_ + kTick, next_slice, next_ask});
  if (std::max(next, processor_.elapsed()) >= until) return false;
  processor_.idle_until(next);
  if (next == next_ask) {
    const recording::Ask& ask = script_.asks[next_ask_++];
    const auto watch = watches_.find(ask.portfolio);
    readings_.emplace_back(Workplace{*core_, processor_, surroundings_.layout}, ask,
                           surroundings_.portfolios[ask.portfolio],
                           watch != watches_.end() ? std::optional(watch->second) : std::nullopt);
  } else if (next != next_slice) {
    tick();
  } else if (next - reading->due() > surroundings_.patience || reading->work()) {
    record_.reads.push_back(std::move(*reading).end());
    readings_.erase(reading);
  }
  return true;
}

void PlayedTerminal::tick() {
  const Duration since = processor_.elapsed() - std::exchange(last_tick_, processor_.elapsed());
  record_.longest_between_drains = std::max(record_.longest_between_drains, since);
  const double worked_before = processor_.worked_s();
  bool news = false;
  processor_.run([&] {
    core_->observe_wall_clock(processor_.now(), processor_.wall(), std::nullopt);
    drain();
    core_->advance(processor_.now());
    if (const auto floor = core_->to_remember(processor_.now(), processor_.wall())) core_->saved(*floor);
    core::CoreStatus status = core_->status(processor_.now());
    news = !core_->take_events().empty() || status.condition != last_status_.condition ||
           status.reads_completed != last_status_.reads_completed;
    last_status_ = std::move(status);
  });
  record_.receiving_s += processor_.worked_s() - worked_before;
  while (!arriving_.empty() && arriving_.front().at <= last_tick_) arriving_.pop_front();
  if (news) std::ranges::for_each(readings_, &Reading::notify);
  work_in_background();
}

// A job's result is there as soon as it begins, but the next begins only when the spare core is free again.
void PlayedTerminal::work_in_background() {
  if (!surroundings_.spare_core) return background_.clear();
  spare_.idle_until(last_tick_);
  for (; !background_.empty() && spare_.elapsed() < last_tick_ + kTick; background_.pop_front())
    spare_.run(background_.front());
}

void PlayedTerminal::drain() {
  std::size_t buffered = 0;
  for (const Packet& packet : arriving_) {
    if (packet.at > last_tick_) break;
    if ((buffered += packet.bytes->size()) > buffer_bytes_) {
      ++record_.overflows;
    } else {
      core_->receive(*packet.bytes, SimulatedAir::kStart + packet.at);
    }
  }
}

}  // namespace kestrel::lab::grid
