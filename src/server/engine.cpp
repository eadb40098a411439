#include "server/engine.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "os/clock.h"
#include "server/timing.h"

namespace kestrel::server {
namespace {

constexpr Duration kLogTimeout = std::chrono::seconds(2);
constexpr Duration kRetryPause = std::chrono::milliseconds(50);
/// Standbys try in turn, so that they seldom race. A race would be safe all the same.
constexpr Duration kTakeoverStagger = std::chrono::milliseconds(30);

}  // namespace

Engine::Engine(Station& station)
    : station_(station), clock_(station.config.servers.size()), audibility_(station.config.air.link_delay) {
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void Engine::check() const {
  if (failed_) std::rethrow_exception(failure_);
}

void Engine::run(const std::stop_token& stop) {
  try {
    while (!stop.stop_requested()) {
      inbox_ ? step() : join(stop);
      review_rank();
      publish_standing();
    }
  } catch (const std::exception&) {
    failure_ = std::current_exception();
    failed_ = true;
  }
  part_from_log("the server is stopping");
}

void Engine::join(const std::stop_token& stop) {
  Replica& replica = station_.replica;
  if (!replica.loaded() && station_.checkpoints.load(replica, std::nullopt)) {
    enter_lineage();
    left_behind_ = false;
  }
  const std::optional<LogHead> marker = station_.log.write_marker(std::chrono::milliseconds(500));
  if (!marker) return pause(stop, kRetryPause);

  const auto continues = [&] { return replica.loaded() && replica.lineage() == marker->lineage; };
  if (!continues()) left_behind_ = !station_.checkpoints.load(replica, marker->lineage);
  if (left_behind_) {
    if (station_.checkpoints.fetch(replica, marker->lineage, station_.peers.live(local_now()), stop)) {
      left_behind_ = false;
      return;
    }
    station_.warnings.warn("waiting for a server that holds a checkpoint from which the log continues");
    return pause(stop, 4 * kRetryPause);
  }
  if (replica.version() > marker->version) {
    throw std::runtime_error(
        fmt::format("the checkpoint is at version {}, but the log of its lineage ends at {}",
                    replica.version(), marker->version));
  }
  enter_lineage();
  audibility_ = Audibility(station_.config.air.link_delay);
  head_ = *marker;
  marker_ = marker->version;
  successor_.clear();
  claimed_ = 0;
  last_sign_of_life_ = local_now();
  standing_.role = Role::kCatchingUp;
  inbox_.emplace(station_.log, replica.version());
}

void Engine::part_from_log(const std::string& reason) {
  term_.reset();
  inbox_.reset();
  station_.desk.abandon(reason);
  standing_.role = Role::kStarting;
  publish_standing();
}

void Engine::enter_lineage() {
  if (station_.monitor.view().lineage == station_.replica.lineage()) return;
  // The old lineage's time must not pass into the new one, through this clock or through a pulse.
  clock_ = FeedClock(station_.config.servers.size());
  standing_.feed_offset.reset();
  publish_standing();
  station_.monitor.listen_for(station_.replica.lineage());
}

void Engine::step() {
  if (standing_.role == Role::kCatchingUp && station_.replica.version() >= marker_ &&
      station_.monitor.view().has_listened) {
    spdlog::info("caught up at version {}", station_.replica.version());
    standing_.role = Role::kStandby;
    open_or_bar_desk();
  }
  const Instant due = term_ ? term_->next_entry_due() : takeover_due();
  const Duration wait = std::min(due - local_now(), kRetryPause);
  const std::optional<LogInbox::Event> event = inbox_->take(wait);
  audibility_.heard(station_.monitor.view().hearing, local_now());
  if (event) return std::visit([this](const auto& news) { handle(news); }, *event);
  if (local_now() >= due) term_ ? append_entry() : try_takeover();
}

void Engine::review_rank() {
  if (!station_.replica.loaded()) return;
  const AirRank heard = station_.highest_air.get();
  const AirRank committed{station_.replica.controls().key_serial, station_.replica.lineage()};
  const std::uint32_t current = std::max(committed.key_serial, heard.key_serial);
  follow_key(current);
  const std::uint32_t key = station_.transmitter.key_serial();
  // Sending under a later key retires the current one, and those left must still make a majority.
  standing_.holding_back =
      key > current && station_.holders_of_key(key) <= station_.config.servers.size() / 2;
  const std::string barred = why_ignored(key, committed, heard);
  station_.monitor.vouch(barred.empty());
  if (!barred.empty()) term_.reset();
  if (std::exchange(standing_.barred, barred) != barred && standing_.role >= Role::kStandby)
    open_or_bar_desk();
}

void Engine::follow_key(std::uint32_t current) {
  const std::uint32_t key = station_.transmitter.key_serial();
  const std::uint32_t offered = station_.transmitter.offered_key_serial();
  if (key == current || offered == key || offered < current) return;
  // A key is committed before it signs anything, as a term's first entry sees to.
  if (offered != station_.replica.controls().key_serial) term_.reset();
  station_.transmitter.use_offered_key(offered);
}

void Engine::open_or_bar_desk() {
  if (!standing_.barred.empty()) {
    spdlog::error("neither sending nor answering: {}", standing_.barred);
    station_.desk.abandon(standing_.barred);
  } else if (!leaving_) {
    station_.desk.open();
  }
}

void Engine::handle(const LogInbox::Delivered& delivered) {
  if (delivered.version <= station_.replica.version()) return;
  term_.reset();  // Another server wrote this, and applying it must not let this one send.
  Entry entry = decode_entry(delivered.entry);
  if (entry.lineage != station_.replica.lineage()) return part_from_log("the feed has a new lineage");
  if (delivered.version > marker_) clock_.observe(entry.commit.time, delivered.arrival);
  apply(std::move(entry), delivered.entry.size(), delivered.arrival);
}

void Engine::handle(const LogHead& head) {
  if (head.lineage != station_.replica.lineage()) return part_from_log("the feed has a new lineage");
  if (head.epoch < head_.epoch) return;
  last_sign_of_life_ = local_now();
  if (head.epoch == head_.epoch) return;
  term_.reset();
  head_ = head;
  successor_.clear();
  if (head.epoch == claimed_ && head.holder == station_.config.name && standing_.may_send())
    begin_term(head.epoch);
}

void Engine::handle(LogInbox::Trimmed /*trimmed*/) {
  spdlog::warn("the log has been trimmed past version {}", station_.replica.version());
  left_behind_ = true;
  part_from_log("the server is catching up");
}

void Engine::apply(Entry entry, std::size_t entry_bytes, Instant alive_at) {
  if (entry.commit.version != station_.replica.version() + 1)
    throw FormatError("a log entry is out of order");
  // Until the entry arrives, or on the broadcaster until it commits: the silence that a standby has to bear.
  const Duration silence = local_now() - standing_.applied_at;
  if (standing_.role >= Role::kStandby)
    stalls_.note(silence - station_.transmitter.report_interval(), local_now());
  station_.replica.apply(entry, alive_at);
  station_.learn(entry.lineage, entry.hearing);
  station_.checkpoints.applied(station_.replica, entry_bytes, entry.hearing.heard);

  // Silence is counted from the end of the work, since the broadcaster has had the same work to do.
  last_sign_of_life_ = local_now();
  const double bits = 8.0 * static_cast<double>(entry.commit.changes.size());
  const auto rate = static_cast<double>(station_.transmitter.rate_bits_per_second());
  audibility_.committed(entry.commit, from_seconds(bits / rate), last_sign_of_life_);
  if (entry.epoch != standing_.epoch) audibility_.epoch_began();
  if (entry.epoch >= head_.epoch) {
    head_ = {entry.epoch, entry.broadcaster, entry.commit.version, entry.lineage};
    successor_ = entry.successor;
  }
  standing_.epoch = entry.epoch;
  standing_.broadcaster = entry.broadcaster;
  standing_.applied_at = last_sign_of_life_;
  standing_.silent_publishers = entry.commit.silent_publishers;
  standing_.log_bytes += entry_bytes;
  station_.desk.applied(std::move(entry));
}

Instant Engine::takeover_due() const {
  if (!standing_.may_send()) return local_now() + kRetryPause;
  if (successor_ == station_.config.name) return last_sign_of_life_;
  const std::vector<std::string> order = servers_after(station_.config, head_.holder);
  const auto turn = std::ranges::find(order, station_.config.name) - order.begin();
  return last_sign_of_life_ + stalls_.timeout(kTakeoverTimeout) + turn * kTakeoverStagger;
}

bool Engine::clock_runs() {
  // A server that was still replaying saw the last entries late, so another may know the time better.
  const std::vector<Pulse> pulses = station_.pulses();
  for (const Pulse& pulse : pulses) {
    if (pulse.feed_time) clock_.keep_up_with(*pulse.feed_time, local_now());
  }
  return clock_.start(walls_of(pulses), station_.replica.time_floor(), local_now());
}

void Engine::try_takeover() {
  if (leaving_ || !standing_.may_send()) return;
  LogResult result = LogResult::kRefused;
  if (clock_runs()) {
    claimed_ = head_.epoch + 1;
    result =
        station_.log.take_over(head_.epoch, station_.replica.version(), station_.config.name, kLogTimeout);
  }
  if (result == LogResult::kCommitted) return begin_term(claimed_);
  successor_.clear();
  last_sign_of_life_ = local_now() - stalls_.timeout(kTakeoverTimeout) + kRetryPause;
}

void Engine::begin_term(Epoch epoch) {
  spdlog::info("broadcasting from version {}, in epoch {}", station_.replica.version() + 1, epoch);
  head_.epoch = epoch;
  head_.holder = station_.config.name;
  successor_.clear();
  claimed_ = 0;
  ++standing_.takeovers;
  term_.emplace(station_, epoch, clock_, audibility_);
}

void Engine::append_entry() {
  const Instant started = local_now();
  Entry entry = term_->compose(leaving_);
  const Bytes bytes = encode_entry(entry);
  if (!entry.successor.empty()) {
    spdlog::info("handing over to {}", entry.successor);
    term_.reset();  // The successor starts as soon as it sees the entry.
  }
  // Standbys count their timeout from the commit, so a sender that counts from before it stops first.
  const Instant began = local_now();
  const LogResult result = station_.log.append(entry.epoch, entry.commit.version, bytes, kLogTimeout);
  const Instant appended = local_now();
  if (result != LogResult::kCommitted) {
    spdlog::warn("standing down: {}",
                 result == LogResult::kRefused ? "another server has taken over" : "the log does not answer");
    last_sign_of_life_ = local_now();
    return term_.reset();
  }
  apply(std::move(entry), bytes.size(), began);
  if (term_) term_->committed(began);
  account({began - started, appended - began, local_now() - appended});
}

void Engine::account(const StageTimes& took) {
  standing_.busy.planning += took.planning;
  standing_.busy.appending += took.appending;
  standing_.busy.applying += took.applying;
  if (took.planning + took.appending + took.applying < kTakeoverTimeout * 2 / 3) return;
  spdlog::warn("version {} was slow: {:.3f} s to plan, {:.3f} s to commit and {:.3f} s to apply",
               station_.replica.version(), seconds(took.planning), seconds(took.appending),
               seconds(took.applying));
}

void Engine::publish_standing() {
  const Replica& replica = station_.replica;
  const Instant now = local_now();
  if (replica.loaded()) station_.access.committed(replica.controls().publishers);
  if (standing_.role >= Role::kStandby) standing_.role = term_ ? Role::kBroadcaster : Role::kStandby;
  standing_.leaving = leaving_;
  standing_.lineage = replica.loaded() ? replica.lineage() : 0;
  standing_.version = replica.loaded() ? replica.version() : 0;
  standing_.base = replica.base();
  standing_.records = replica.loaded() ? replica.store().record_count() : 0;
  if (const auto time = clock_.read(now))
    standing_.feed_offset = time->time_since_epoch() - now.time_since_epoch();
  standing_.unheard_for = audibility_.unheard_for(now);
  standing_.takeover_timeout = stalls_.timeout(kTakeoverTimeout);
  standing_.refusing = term_ ? term_->refusing() : standing_.barred;
  station_.standing.set(standing_);
}

}  // namespace kestrel::server
