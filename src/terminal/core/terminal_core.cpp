#include "terminal/core/terminal_core.h"

#include <fmt/format.h>

#include "terminal/core/open_reads.h"
#include "terminal/core/saved_cache.h"
#include "terminal/core/signal_watch.h"
#include "terminal/core/tuner.h"

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

// The floor on disk runs this far ahead, and is renewed when half of that is left. A restart waits it out.
constexpr Duration kFloorLead = 4s;
/// The first floor is saved this long before the first answer, which then need not wait for the disk.
constexpr Duration kFloorHeadStart = 500ms;
/// How long a terminal that has just started calls silence "tuning in".
constexpr Duration kPatienceAtStart = 2s;

}  // namespace

struct TerminalCore::Parts final : TunerListener {
  Parts(const CoreSettings& core_settings, const Remembered& remembered, Instant now, FeedTime wall)
      : settings(core_settings),
        at_start(remembered),
        on_disk(remembered),
        started(now),
        clock(settings, remembered, now, wall),
        tuner(settings, remembered, clock, *this),
        reads(std::max<std::size_t>(settings.cache_bytes / 4 * 3, page_logs::read_allowance(0))) {}

  void on_reset() override {
    reads.forget_cache();
    last_stamp = {};
  }
  void on_beacon(const wire::BeaconFrame& beacon) override { reads.pins().hear(beacon); }
  void on_history(const wire::HistoryFrame& frame) override { reads.take(*tuner.cache(), frame); }
  void on_commit(const Commit& commit, bool after_skip) override {
    last_stamp = commit.time;
    if (after_skip) reads.pins().resume(commit.time);
    reads.committed(*tuner.cache(), past_start(commit.time));
  }

  /// Null until a beacon has been heard, because a saved cache may lack fields that the feed has gained.
  [[nodiscard]] LocalCache* heard_cache() const { return clock.heard() ? tuner.cache() : nullptr; }

  /// Whether a stamp is later than anything that an earlier run can have returned.
  [[nodiscard]] bool past_start(FeedTime time) const {
    return time > clock.earliest_answer() && (tuner.lineage() > at_start.lineage || time > at_start.floor);
  }

  [[nodiscard]] Duration oldest_allowed() const {
    return oldest_snapshot(tuner.beacon().cycle) - clock.doubt();
  }

  /// Why the terminal is not at the newest version on air.
  [[nodiscard]] Pending reception_trouble(Instant now) const {
    const std::optional<Pending> trouble = signal.trouble(now);
    if (trouble && (trouble->condition != Condition::kNoSignal || now - started > kPatienceAtStart))
      return *trouble;
    if (clock.heard() && tuner.sequence().silent(now))
      return {Condition::kNoSignal, "no new version has come for too long"};
    // What aired before a terminal began to listen was not missed.
    if (!clock.heard() || last_stamp <= clock.earliest_answer()) return {Condition::kTuningIn, "tuning in"};
    return {Condition::kGap, "a version was missed: waiting for its second chance"};
  }

  /// Why a version with this stamp cannot be vouched for as fresh, if so.
  [[nodiscard]] std::optional<Pending> clock_trouble(FeedTime time, Instant now) const {
    const double age = seconds(clock.age(time, now));
    const double skew = seconds(clock.skew());
    if (oldest_allowed() <= Duration::zero()) {
      return Pending{
          Condition::kClockSkew,
          fmt::format("clock_bound_ms lets this machine's clock be {:.1f} s slow, and no answer may be older "
                      "than {:.1f} s: set the clock and lower the bound",
                      seconds(clock.doubt()), seconds(oldest_snapshot(tuner.beacon().cycle)))};
    }
    if (clock.agreed() && age <= seconds(oldest_allowed())) return std::nullopt;
    const char* cure = clock.synchronised()
                           ? "This clock is synchronised, so check the servers' clocks"
                           : "If this clock is wrong, set it. If it has been set, restart with --trust-clock";
    if (!clock.agreed() && skew < 0) {
      return Pending{Condition::kClockSkew,
                     fmt::format("this machine's clock is {:.1f} s behind the feed. {}", -skew, cure)};
    }
    if (!clock.agreed() && !clock.synchronised()) {
      return Pending{
          Condition::kClockSkew,
          fmt::format("this machine's clock is {:.1f} s ahead of the feed, or the link is that late. {}",
                      skew, cure)};
    }
    return Pending{
        Condition::kTooOld,
        fmt::format(
            "the newest version heard is {:.0f} s old by this machine's clock, so the link may be late. {}",
            age, cure)};
  }

  /// Why nothing can be served now, if so.
  [[nodiscard]] std::optional<Pending> hindrance(Instant now) const {
    if (tuner.sequence().in_gap(now) || !tuner.at_commit() || !clock.heard()) return reception_trouble(now);
    const Commit& head = tuner.cache()->head();
    if (std::optional<Pending> trouble = clock_trouble(head.time, now)) return trouble;
    if (!past_start(head.time))
      return Pending{Condition::kTuningIn, "waiting for a version later than this terminal's start"};
    if (std::pair(tuner.lineage(), head.version) < returned) {
      return Pending{Condition::kTooOld, "the air is behind a version that this terminal has returned"};
    }
    if (on_disk.lineage != tuner.lineage() || on_disk.floor < head.time) {
      return Pending{Condition::kSavingFloor, "waiting for the version floor to reach the disk"};
    }
    return std::nullopt;
  }

  [[nodiscard]] CoreAnswer answer_at(const Commit& commit, const Read& read, Instant now) const {
    CoreAnswer answer{tuner.lineage(),          commit.version,      commit.time, clock.age(commit.time, now),
                      commit.silent_publishers, commit.silent_scopes};
    read.write_records(*tuner.cache(), answer);
    return answer;
  }

  /// Why a pinned read will never be answered, if so. One that has its rows no longer needs the air.
  [[nodiscard]] std::optional<Pending> doom(Read& read, const Pin* pin, Instant now) const {
    if (pin == nullptr) return Pending{Condition::kAborted, "the snapshot has been released"};
    if (!pin->aborted.empty() && !(read.pinned() && read.pinned()->complete()))
      return Pending{Condition::kAborted, pin->aborted};
    if (!pin->mark) return std::nullopt;
    if (clock.age(pin->mark->time, now) > oldest_allowed()) {
      return Pending{Condition::kAborted, "the snapshot is older than two cycles"};
    }
    if (!past_start(pin->mark->time))
      return Pending{Condition::kAborted, "the snapshot names a time before this terminal's start"};
    return std::nullopt;
  }

  /// A read takes its memory between two batches of packets, so it makes its own room.
  Read& refresh(ReadId id, Instant now) {
    Read& read = reads.refresh(id, heard_cache());
    const std::size_t read_bytes = reads.memory_bytes();
    if (tuner.cache() != nullptr && tuner.memory_bytes() + read_bytes > settings.cache_bytes)
      tuner.fit(now, read_bytes);
    return read;
  }

  Outcome answer(ReadId id, Instant now) {
    LocalCache* cache = heard_cache();
    Read& read = refresh(id, now);
    while (cache != nullptr && read.decoding()) refresh(id, now);
    if (!read.refusal().empty()) return Pending{Condition::kRefused, read.refusal()};
    const Pin* pin = read.query().pin ? reads.pins().find(*read.query().pin) : nullptr;
    if (std::optional<Pending> doomed = read.query().pin ? doom(read, pin, now) : std::nullopt)
      return *doomed;

    tuner.check_gap(now);
    const std::optional<Pending> hindered = hindrance(now);
    const bool in_hand = cache != nullptr && read.in_hand(*cache);
    if (!hindered && pin == nullptr && in_hand) {
      returned = {tuner.lineage(), cache->head().version};
      return answer_at(cache->head(), read, now);
    }
    if (!hindered && read.pinned() && read.pinned()->complete()) return answer_at(*pin->mark, read, now);

    Pending pending = cache != nullptr ? read.progress(*cache, tuner.beacon()) : Pending{};
    if (cache == nullptr) pending.records_wanted = read.query().keys.size();
    if (hindered) {
      pending.condition = hindered->condition;
      pending.reason = hindered->reason;
      if (in_hand) pending.expected_wait = {};
    } else if (pin != nullptr && !pin->mark && in_hand) {
      pending.condition = Condition::kAwaitingMark;
      pending.reason = "waiting for the next mark";
    }
    return pending;
  }

  /// A held page that does not decode means that the sender or the saved cache is at fault.
  template <typename Call>
  auto resetting_on_bad_data(Instant now, Call call) {
    try {
      return call();
    } catch (const FormatError&) {
      tuner.start_again(now);
      return call();
    }
  }

  CoreSettings settings;
  Remembered at_start;
  Remembered on_disk;
  Instant started;
  Instant advanced = started;
  FeedTime last_stamp;  ///< Of the last commit that was applied since the cache was dropped or restored.
  FeedClock clock;
  Tuner tuner;
  SignalWatch signal;
  OpenReads reads;
  std::pair<Lineage, Version> returned{};
  enum class Restore : std::uint8_t { kNotBegun, kTaking, kIgnoring } restore = Restore::kNotBegun;
};

TerminalCore::TerminalCore(const CoreSettings& settings, const Remembered& remembered, Instant now,
                           FeedTime wall)
    : parts_(std::make_unique<Parts>(settings, remembered, now, wall)) {}

TerminalCore::~TerminalCore() = default;

void TerminalCore::observe_wall_clock(Instant now, FeedTime wall, std::optional<Duration> error) {
  parts_->clock.observe_wall(now, wall, error);
}

void TerminalCore::receive(ByteView datagram, Instant arrival) { parts_->tuner.receive(datagram, arrival); }

void TerminalCore::advance(Instant now) {
  Parts& parts = *parts_;
  parts.advanced = now;
  parts.signal.observe(parts.tuner.receiver().counters(), parts.tuner.old_lineage_blocks(), now);
  parts.resetting_on_bad_data(now, [&] {
    if (LocalCache* cache = parts.heard_cache()) parts.reads.maintain(*cache);
  });
  parts.tuner.advance(now, parts.reads.memory_bytes());
}

std::vector<CoreEvent> TerminalCore::take_events() { return parts_->tuner.take_events(); }

std::shared_ptr<const Schema> TerminalCore::schema() const {
  const LocalCache* cache = parts_->heard_cache();
  return cache != nullptr ? cache->schema() : nullptr;
}

CoreStatus TerminalCore::status(Instant now) const {
  const Tuner& tuner = parts_->tuner;
  const Pending hindrance = parts_->hindrance(now).value_or(Pending{Condition::kLive, "live"});
  CoreStatus status{.condition = hindrance.condition,
                    .reason = hindrance.reason,
                    .lineage = tuner.lineage(),
                    .oldest_allowed = parts_->oldest_allowed(),
                    .next_version_due = tuner.next_version_due(),
                    .cycle = tuner.beacon().cycle,
                    .clock_skew = parts_->clock.skew(),
                    .record_count = tuner.beacon().record_count,
                    .cache_bytes = tuner.memory_bytes() + parts_->reads.memory_bytes(),
                    .gaps = tuner.gaps(),
                    .gaps_abandoned = tuner.gaps_abandoned(),
                    .contradictions = tuner.contradictions(),
                    .reads_completed = parts_->reads.completions(),
                    .receiver = tuner.receiver().counters()};
  const LocalCache* cache = tuner.cache();
  if (cache == nullptr) return status;
  if (tuner.at_commit()) {
    status.version = cache->head().version;
    status.time = cache->head().time;
    status.age = parts_->clock.age(status.time, now);
  }
  status.pages_on_air = tuner.beacon().page_count * cache->layout().group_count();
  status.pages_held = cache->pages().pages_current();
  status.pages_suspect = cache->pages().pages_suspect();
  status.pages_revalidated = cache->pages_revalidated();
  status.pages_loaded = cache->pages_loaded();
  return status;
}

ReadId TerminalCore::open(Query query) {
  const ReadId id = parts_->reads.add(std::move(query));
  prepare(id);
  return id;
}

bool TerminalCore::prepare(ReadId read) {
  return parts_->resetting_on_bad_data(parts_->advanced,
                                       [&] { return parts_->refresh(read, parts_->advanced).decoding(); });
}

Outcome TerminalCore::answer(ReadId read, Instant now) {
  return parts_->resetting_on_bad_data(now, [&] { return parts_->answer(read, now); });
}

void TerminalCore::close(ReadId read) { parts_->reads.close(read, parts_->tuner.cache()); }

PinId TerminalCore::pin(std::optional<FeedTime> time) { return parts_->reads.pins().add(time); }

void TerminalCore::unpin(PinId pin) { parts_->reads.pins().remove(pin); }

std::optional<Remembered> TerminalCore::to_remember(Instant now, FeedTime wall) const {
  const Parts& parts = *parts_;
  if (!parts.tuner.at_commit() || !parts.clock.agreed()) return std::nullopt;
  const FeedTime time = parts.tuner.cache()->head().time;
  // Until the old floor is passed nothing is answered, and saving would only push it further off.
  if (!parts.past_start(time + kFloorHeadStart)) return std::nullopt;
  if (parts.on_disk.lineage == parts.tuner.lineage() && parts.on_disk.floor > time + kFloorLead / 2)
    return std::nullopt;
  Remembered remembered{.lineage = parts.tuner.lineage(),
                        .floor = time + kFloorLead,
                        .key_serial = parts.tuner.receiver().key_serial()};
  parts.clock.remember(remembered, now, wall);
  return remembered;
}

void TerminalCore::saved(const Remembered& remembered) { parts_->on_disk = remembered; }

void TerminalCore::save_cache(const std::function<void(ByteView)>& write) const {
  if (const LocalCache* cache = parts_->tuner.cache())
    save_local_cache(parts_->settings.feed, parts_->tuner.lineage(), *cache, write);
}

void TerminalCore::restore_cache(ByteView piece) {
  Parts& parts = *parts_;
  const Parts::Restore stage = std::exchange(parts.restore, Parts::Restore::kIgnoring);
  if (stage == Parts::Restore::kIgnoring) return;
  if (stage == Parts::Restore::kNotBegun) {
    Lineage lineage = 0;
    std::unique_ptr<LocalCache> cache = begin_local_cache(parts.settings, piece, lineage);
    if (!cache || lineage < parts.tuner.lineage()) return;
    parts.tuner.resume(lineage, std::move(cache));
  } else {
    restore_piece(piece, *parts.tuner.cache());
    parts.tuner.advance(parts.started, 0);
  }
  parts.restore = Parts::Restore::kTaking;
}

}  // namespace kestrel::core
