#include "lab/simulate/simulated_terminal.h"

namespace kestrel::lab::simulate {

core::CoreSettings desk_settings(std::size_t cache_bytes, Duration link_delay) {
  return {.feed = kFeed,
          .root_key = wire::public_key_of(kRootSeed),
          .cache_bytes = cache_bytes,
          .link_delay = link_delay};
}

SimulatedTerminal::SimulatedTerminal(Dice dice, const Truth& truth, const core::CoreSettings& settings,
                                     const TerminalClocks& desk_clocks, Time now)
    : clocks(desk_clocks), dice_(dice), settings_(settings), auditor_(truth, settings) {
  settings_.observer = [this](const wire::Block& block) { auditor_.showed(block); };
  settings_.on_more_channels = [this](ChannelSet channels) { auditor_.joined(channels); };
  settings_.searching = [this](std::function<void()> job) { searching_.push_back(std::move(job)); };
  restart(Disk::kEmpty, now);
}

void SimulatedTerminal::receive(ByteView datagram, Time arrival) {
  const std::uint64_t blocks = status(arrival).receiver.blocks;
  core_->receive(datagram, local(arrival));
  auditor_.received(datagram, arrival, status(arrival).receiver.blocks > blocks);
}

void SimulatedTerminal::advance(Time now) {
  for (const std::function<void()>& job : std::exchange(searching_, {})) job();
  core_->go_on_searching();
  core_->advance(local(now));
  core_->check_invariants();
  auditor_.advance(now);
  pass_on_events();
  auditor_.check_memory(status(now).cache_bytes);
  if (writing_ && now >= writing_->first) {
    written_.push_back(writing_->second);
    core_->saved(written_.back());
    writing_.reset();
  }
  if (writing_) return;
  if (const auto wanted = core_->to_remember(local(now), wall(now)))
    writing_.emplace(now + dice_.span(1ms, 200ms), *wanted);
}

core::ReadId SimulatedTerminal::open(const core::Query& query) {
  const core::ReadId read = core_->open(query);
  reads_[read] = query;
  return read;
}

core::Outcome SimulatedTerminal::ask(core::ReadId read, Time now) {
  core::Outcome outcome = core_->answer(read, local(now));
  pass_on_events();
  if (const auto* answer = std::get_if<core::CoreAnswer>(&outcome)) {
    auditor_.check(reads_.at(read), *answer, now);
    require(wall_step_ <= kMaxSnapshotAge || !is_ahead(now),
            "P4: an answer while the clock says that it is old");
    if (now >= next_look_at_pages_) check_pages(answer->lineage, now);
  }
  return outcome;
}

void SimulatedTerminal::check_pages(Lineage lineage, Time now) {
  const Layout layout(*core_->schema());
  next_look_at_pages_ = now + 1s;
  core_->each_page([&](const core::TerminalCore::HeldPage& page) {
    auditor_.check_page(lineage, layout, page);
    // Decoding takes time, so a large cache is compared less often.
    next_look_at_pages_ += 40ms;
  });
}

void SimulatedTerminal::close(core::ReadId read) {
  core_->close(read);
  reads_.erase(read);
}

core::PinId SimulatedTerminal::pin(const core::PinStart& start, Time now) {
  const core::PinId id = core_->pin(start, local(now));
  pass_on_events();
  auditor_.pinned(id, start, now);
  return id;
}

bool SimulatedTerminal::is_ahead(Time now) const {
  return wall(now) - (kBeginning + now) > 2 * kMaxSnapshotAge;
}

void SimulatedTerminal::pass_on_events() {
  for (const core::CoreEvent& event : core_->take_events()) auditor_.told(event);
}

void SimulatedTerminal::step_wall(Duration step, Time now) {
  clocks.wall_error -= std::exchange(wall_step_, step);
  core_->observe_wall_clock(local(now), wall(now) + std::max(step, Duration::zero()), std::nullopt);
  clocks.wall_error += step;
}

void SimulatedTerminal::save_cache() {
  saved_cache_.clear();
  core_->save_cache([&](ByteView piece) { saved_cache_.emplace_back(piece.begin(), piece.end()); });
  saved_hearing_ = auditor_.hearing();
}

void SimulatedTerminal::choose_disk(Disk disk) {
  if (disk == Disk::kOld) written_.resize(1 + dice_.below(written_.size()));
  if (disk != Disk::kEmpty) return;
  written_.resize(1);
  saved_cache_.clear();
  saved_hearing_ = {};
}

void SimulatedTerminal::restart(Disk disk, Time now) {
  choose_disk(disk);
  writing_.reset();
  wall_step_ = {};
  reads_.clear();
  searching_.clear();
  booted_ = Instant(dice_.span(5s, 1000h)) - drifted(now);
  core_ = std::make_unique<core::TerminalCore>(settings_, written_.back(), local(now), wall(now));
  auditor_.started(written_.back(), saved_hearing_);
  for (const Bytes& piece : saved_cache_) core_->restore_cache(piece);
}

void SimulatedTerminal::restart_within_bound(Disk disk, Time now) {
  choose_disk(disk);
  const Duration error = wall(now) + written_.back().clock_correction - (kBeginning + now);
  const Duration most = settings_.clock_bound * 3 / 4;
  if (std::chrono::abs(error) > most) clocks.wall_error += dice_.up_to(2 * most) - most - error;
  restart(Disk::kCurrent, now);
}

}  // namespace kestrel::lab::simulate
