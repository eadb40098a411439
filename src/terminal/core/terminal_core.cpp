#include "terminal/core/terminal_core.h"

#include <fmt/format.h>

#include "terminal/cache/saved_cache.h"
#include "terminal/core/expected_wait.h"
#include "terminal/reads/open_reads.h"
#include "terminal/reception/repair_watch.h"
#include "terminal/reception/signal_watch.h"
#include "terminal/reception/tuner.h"

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

// The floor on disk runs this far ahead, and is renewed when half of that is left. A restart waits it out.
constexpr Duration kFloorLead = 4s;
constexpr Version kFloorLeadVersions = 400;
/// The first floor is saved this long before the first answer, which then need not wait for the disk.
constexpr Duration kFloorHeadStart = 500ms;
/// How long a terminal that has just started calls silence "tuning in".
constexpr Duration kPatienceAtStart = 2s;
/// A portfolio can be read with any cache.
constexpr std::size_t kLeastRoomForReads = 400'000;
/// A scan sizes each piece by the one before, whose records may have been far smaller.
constexpr std::size_t kMostPieceBytes = 3'000'000;
constexpr const char* kSetBack = "the servers have set their clock back";
constexpr const char* kNewerCoding =
    "the air is in a later coding than this release can read: upgrade the terminal";

/// Reads collect under the newest schema, but a whole record has only the fields of the answer's version.
void keep_first_fields(std::size_t count, CoreAnswer& answer) {
  if (answer.fields.size() <= count) return;
  answer.fields.resize(count);
  answer.table.keep_first(answer.table.rows(), count);
}

}  // namespace

struct TerminalCore::Parts final : TunerListener {
  Parts(const CoreSettings& core_settings, const Remembered& remembered, Instant now, FeedTime wall)
      : settings(core_settings),
        at_start(remembered),
        on_disk(remembered),
        started(now),
        clock(settings, remembered, now, wall),
        tuner(settings, remembered, clock, *this),
        reads(std::max<std::size_t>(settings.cache_bytes / 4 * 3, kLeastRoomForReads)) {}

  void on_reset() override {
    reads.forget_cache();
    last_stamp = {};
    repairs = {};
  }
  void on_new_lineage() override { reads.abort_pins(); }
  void on_applied(Version version) override { reads.reached(version, *tuner.cache()); }

  void on_commit(const Commit& commit, bool after_skip) override {
    last_stamp = commit.reading();
    reads.pins().committed(commit, after_skip);
  }

  /// Null until a beacon has been heard, because a saved cache may lack fields that the feed has gained.
  [[nodiscard]] LocalCache* heard_cache() const { return clock.heard() ? tuner.cache() : nullptr; }

  /// Whether a commit is later than anything that an earlier run can have returned, or will be `within` a
  /// span. The floor needs no clock, since stamps and versions both only rise.
  [[nodiscard]] bool past_start(const Commit& commit, Duration within = {}) const {
    const bool past_floor = tuner.lineage() > at_start.lineage || commit.time + within > at_start.floor ||
                            commit.version > at_start.floor_version;
    // A new lineage airs its ancestor's last reports again, and its number says nothing of those.
    const std::vector<Ancestor>& ancestors = tuner.beacon().ancestors;
    if (!ancestors.empty() && commit.version < ancestors.back().last) return false;
    return past_floor && commit.reading() + within > clock.earliest_answer();
  }

  [[nodiscard]] bool floor_covers(FeedTime time, Version version) const {
    return on_disk.lineage == tuner.lineage() && on_disk.floor >= time && on_disk.floor_version >= version;
  }

  [[nodiscard]] Duration oldest_allowed() const {
    return oldest_snapshot(tuner.beacon().cycle) - clock.doubt();
  }

  /// Why the terminal is not at the newest version on air.
  [[nodiscard]] Pending reception_trouble(Instant now, bool all_groups) const {
    const bool is_losing =
        repairs[kFirstSection].is_losing() || (all_groups && repairs[kOtherSection].is_losing());
    // The same loss keeps its name through the seconds in which no report comes whole.
    const std::optional<Pending> trouble =
        signal.trouble(now, is_losing ? std::optional(describe_losing()) : std::nullopt);
    if (trouble && (trouble->condition != Condition::kNoSignal || now - started > kPatienceAtStart))
      return *trouble;
    if (is_losing) return describe_losing();
    if (clock.heard() && tuner.silent(now))
      return {Condition::kNoSignal, "no new version has come for too long"};
    if (tuner.outdated(now)) return {Condition::kUnknownFormat, kNewerCoding};
    // What aired before a terminal began to listen was not missed.
    if (!clock.heard() || last_stamp <= clock.earliest_answer()) return {Condition::kTuningIn, "tuning in"};
    return describe_gap(tuner.repair_time(all_groups), tuner.beacon(), losses.loss());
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

  /// Whether the other section is at the first one's version.
  [[nodiscard]] bool sections_level() const {
    return tuner.at_report(kOtherSection) &&
           tuner.cache()->ring(kOtherSection).head() == tuner.cache()->head().version;
  }

  /// Why nothing can be served now, if so: of keys and the first group, or of all groups.
  [[nodiscard]] std::optional<Pending> hindrance(Instant now, bool all_groups = false) const {
    if (tuner.gap(now) == Gap::kBoth || !tuner.at_report(kFirstSection) || !clock.heard() ||
        (all_groups && !sections_level()))
      return reception_trouble(now, all_groups);
    const Commit& head = tuner.cache()->head();
    if (clock.is_void(head.set_back)) return Pending{Condition::kTuningIn, kSetBack};
    if (std::optional<Pending> trouble = clock_trouble(head.reading(), now)) return trouble;
    if (!past_start(head))
      return Pending{Condition::kTuningIn, "waiting for a version later than this terminal's start"};
    if (std::pair(tuner.lineage(), head.version) < returned) {
      return Pending{Condition::kTooOld, "the air is behind a version that this terminal has returned"};
    }
    if (!floor_covers(head.time, head.version)) {
      return Pending{Condition::kSavingFloor, "waiting for the version floor to reach the disk"};
    }
    return std::nullopt;
  }

  [[nodiscard]] Outcome answer_at(const Commit& commit, ReadId id, Instant now) {
    const Read& read = reads.find(id);
    CoreAnswer answer{tuner.lineage(),
                      commit.version,
                      commit.time,
                      clock.age(commit.reading(), now),
                      commit.silent_publishers,
                      commit.silent_scopes,
                      read.choice()->schema,
                      read.choice()->fields};
    answer.loading = commit.loading;
    answer.schema_version = commit.schema_version;
    AnswerRoom room(read.query().piece ? kMostPieceBytes : reads.answer_bytes());
    read.write_records(tuner.cache()->layout(), room, answer);
    // A piece of a scan just ends there.
    if (room.is_full() && !read.query().piece) {
      reads.refuse_as_too_large(id, *tuner.cache());
      return Pending{Condition::kRefused, read.refusal()};
    }
    if (!read.query().fields) keep_first_fields(tuner.cache()->fields_at(commit).value(), answer);
    return answer;
  }

  /// Ends the pins that have grown too old, and has the cache keep old pages for the others.
  void tend_pins(Instant now) {
    Pins& pins = reads.pins();
    pins.abort_if([&](const Commit& commit) { return clock.age(commit.reading(), now) > oldest_allowed(); },
                  AbortCause::kTooOld, "the snapshot is older than two cycles");
    pins.abort_if([&](const Commit& commit) { return clock.is_void(commit.set_back); }, AbortCause::kTooOld,
                  kSetBack);
    pins.abort_if([&](const Commit& commit) { return !past_start(commit); }, AbortCause::kTimeMissed,
                  "the snapshot names a time before this terminal's start");
    pins.abort_outdated_refusals(tuner.lineage());
    if (LocalCache* cache = tuner.cache())
      cache->policy().hold_for(pins.versions(cache->ring(kFirstSection).head(), tuner.beacon().latest));
  }

  [[nodiscard]] ReadLoad read_load() const {
    return {reads.memory_bytes(), reads.unwatched_keys(), !reads.pins().empty()};
  }

  /// Reads are the last to give way.
  void fit(Instant now) {
    for (bool freed = true; freed;) {
      tuner.fit(now, read_load());
      const std::size_t bytes = tuner.memory_bytes(read_load());
      LocalCache* cache = heard_cache();
      if (bytes <= settings.cache_bytes || cache == nullptr) return;
      if (reads.make_room(*cache, bytes - settings.cache_bytes)) continue;
      const std::size_t overflow = tuner.overflow(read_load());
      freed = overflow > 0 && (tuner.drop_deferred() || reads.give_way(*cache, overflow));
    }
  }

  /// A watch takes its memory between two batches of packets, and so do the records that a closed read
  /// leaves.
  void make_room(Instant now) {
    if (tuner.memory_bytes(read_load()) > settings.cache_bytes) fit(now);
  }

  bool work(ReadId id, Instant now) {
    const bool more = reads.work(id, heard_cache());
    make_room(now);
    return more;
  }

  /// Why a read will never be answered, if so.
  std::optional<Pending> doom(ReadId id, Instant now) {
    const Read& read = reads.find(id);
    if (!read.refusal().empty()) return Pending{Condition::kRefused, read.refusal()};
    Pin* pin = read.query().pin ? reads.pins().find(*read.query().pin) : nullptr;
    // Until it is live, the feed may have gained the field unheard.
    if (read.choice() && !read.choice()->refusal.empty() && !hindrance(now)) {
      if (pin != nullptr && !pin->refused_under)
        pin->refused_under = {tuner.lineage(), tuner.cache()->schema()->version};
      return Pending{Condition::kRefused, read.choice()->refusal};
    }
    if (!read.query().pin) return std::nullopt;
    if (pin == nullptr) return abort_for(AbortCause::kOther, "the snapshot has been released");
    // If it lacked nothing else, more air for old versions would have finished it.
    if (pin->aborted && pin->aborted->abort_cause == AbortCause::kTooOld &&
        read.shortfall().lacks_only_history)
      return abort_for(AbortCause::kNoOldVersions,
                       "the snapshot's old versions did not air within two cycles");
    if (pin->aborted) return pin->aborted;
    if (pin->version && !read.query().fields && !tuner.cache()->fields_at(*pin->version))
      return abort_for(AbortCause::kTimeMissed, "the terminal did not hear which fields the snapshot has");
    if (reads.outlived(id, now))
      return abort_for(AbortCause::kNoOldVersions, "the snapshot's old versions have left the air");
    return std::nullopt;
  }

  /// The end of a reason, where reports and repair were sized for a larger cache than this one.
  [[nodiscard]] std::string cache_advice() const {
    const std::uint64_t planned = tuner.beacon().cache_bytes;
    if (settings.cache_bytes >= planned) return {};
    return fmt::format(". The feed plans for a cache of {} bytes, so raise cache_bytes", planned);
  }

  [[nodiscard]] Pending progress(const Read& read, const std::optional<Pending>& hindered, bool in_hand,
                                 Instant now) const {
    const bool all_groups = read.choice() && read.choice()->needs_other_section();
    std::optional<Duration> between_skips = repairs[kFirstSection].time_between_skips(now);
    if (!between_skips && all_groups) between_skips = repairs[kOtherSection].time_between_skips(now);
    Pending pending = heard_cache() != nullptr
                          ? describe_wait(read, *heard_cache(), tuner.beacon(), losses.loss(), between_skips)
                          : Pending{.records_wanted = read.query().keys.size()};
    if (in_hand) pending.expected_wait = {};
    const bool reloads =
        hindered ? hindered->condition == Condition::kGap || hindered->condition == Condition::kWeakSignal
                 : !in_hand;
    if (const std::optional<std::size_t> passed = tuner.passed_report_bytes(now); passed && reloads) {
      pending.condition = Condition::kGap;
      pending.reason = fmt::format("the cache had no room for a report of {} bytes, and is reloading{}",
                                   *passed, cache_advice());
      return pending;
    }
    const auto has_skipped = [&](Section section) {
      return repairs[section].has_skipped(tuner.beacon().cycle, now);
    };
    const bool skipped = has_skipped(kFirstSection) || (all_groups && has_skipped(kOtherSection));
    const std::string advice = skipped ? cache_advice() : "";
    const std::string setback = skipped ? ", after a fade or packet loss that outlasted repair" + advice : "";
    pending.reason += pending.condition == Condition::kCollecting ? setback : advice;
    // A gap, or a short silence, is then only a symptom.
    const bool symptom = !hindered || hindered->condition == Condition::kGap ||
                         (hindered->condition == Condition::kNoSignal && !signal.trouble(now));
    if (pending.condition == Condition::kWeakSignal && !in_hand && symptom) return pending;
    if (hindered) {
      std::tie(pending.condition, pending.reason) = std::tie(hindered->condition, hindered->reason);
      if (reloads && !in_hand) pending.reason += setback;
      pending.expected_wait = hindered->condition == Condition::kWeakSignal
                                  ? Duration()
                                  : std::max(pending.expected_wait, hindered->expected_wait);
    } else if (in_hand) {
      pending.condition = Condition::kAwaitingTime;
      pending.reason = "waiting for the time that the snapshot names";
    } else if (tuner.outdated(now)) {
      pending.condition = Condition::kUnknownFormat;
      pending.reason = kNewerCoding;
    }
    return pending;
  }

  Outcome answer(ReadId id, Instant now) {
    tuner.flush();
    tuner.check_gap(now);
    tend_pins(now);
    while (work(id, now)) continue;
    if (std::optional<Pending> doomed = doom(id, now)) return *doomed;

    Read& read = reads.find(id);
    LocalCache* cache = heard_cache();
    const std::optional<Pending> hindered =
        hindrance(now, read.choice() && read.choice()->needs_other_section());
    const bool in_hand = cache != nullptr && read.in_hand(*cache);
    Pin* pin = read.query().pin ? reads.pins().find(*read.query().pin) : nullptr;
    if (hindered || !in_hand || (pin != nullptr && !pin->version && !pin->start.with_first_answer))
      return progress(read, hindered, in_hand, now);
    if ((pin != nullptr ? !pin->version : !read.query().fields) && !cache->fields_at(cache->head()))
      return Pending{.reason = "waiting for the first version that has the feed's new fields"};
    if (pin != nullptr && !pin->version) {
      // Pages that came after the pin would each need old versions.
      if (read.query().piece && cache->policy().is_filling(read.choice()->groups))
        return Pending{.reason = "filling the cache, so that a whole scan can be read at one version"};
      pin->version = cache->head();
      tend_pins(now);
      if (pin->aborted) return *pin->aborted;
    }
    const Commit& commit = pin != nullptr ? *pin->version : cache->head();
    returned = std::max(returned, std::pair(tuner.lineage(), commit.version));
    return answer_at(commit, id, now);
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
  TerminalClock clock;
  Tuner tuner;
  SignalWatch signal;
  LossMeter losses;
  BySection<RepairWatch> repairs;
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

void TerminalCore::set_short_of_time(bool is_short) { parts_->tuner.set_short_of_time(is_short); }

void TerminalCore::advance(Instant now) {
  Parts& parts = *parts_;
  parts.advanced = now;
  parts.tuner.advance(now, parts.read_load());
  parts.signal.observe(parts.tuner.receiver().counters(), parts.tuner.old_lineage_blocks(), now);
  parts.losses.observe(parts.tuner.receiver().counters(), parts.tuner.beacon(), now);
  const repair::ReportReceiver& reports = parts.tuner.reports();
  for (const Section section : kSections)
    parts.repairs[section].observe(reports.stream(section), reports.latest_sent(),
                                   parts.tuner.receiver().counters().blocks_lost, now);
  parts.tend_pins(now);
  parts.resetting_on_bad_data(now, [&] {
    if (LocalCache* cache = parts.heard_cache()) parts.reads.maintain(*cache, parts.tuner.beacon(), now);
    parts.fit(now);
  });
}

std::vector<CoreEvent> TerminalCore::take_events() { return parts_->tuner.gaps().take_events(); }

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
                    .cache_bytes = tuner.memory_bytes(parts_->read_load()),
                    .planned_cache_bytes = tuner.beacon().cache_bytes,
                    .page_loss = parts_->losses.loss().total,
                    .all_groups_live = hindrance.condition == Condition::kLive && parts_->sections_level(),
                    .gaps = tuner.gaps().gaps(),
                    .gaps_abandoned = tuner.gaps().gaps_abandoned(),
                    .contradictions = tuner.contradictions(),
                    .reads_completed = parts_->reads.completions(),
                    .receiver = tuner.receiver().counters()};
  const LocalCache* cache = tuner.cache();
  if (cache == nullptr) return status;
  if (tuner.at_report(kFirstSection)) {
    status.version = cache->head().version;
    status.time = cache->head().time;
    status.unfinished_load = cache->head().loading.has_value();
    status.age = parts_->clock.age(cache->head().reading(), now);
  }
  status.pages_on_air = tuner.beacon().open_pages() * cache->layout().group_count();
  status.page_bytes = cache->pages().page_bytes();
  for (GroupSet groups = cache->layout().all_groups(); groups != 0;) {
    const PageTable& table = cache->pages().table(take_lowest(groups));
    status.pages_held += table.pages();
    status.pages_suspect += table.suspect_pages();
  }
  status.pages_revalidated = cache->pages_revalidated();
  status.pages_loaded = cache->pages_loaded();
  return status;
}

void TerminalCore::check_invariants() const {
  if (const LocalCache* cache = parts_->tuner.cache()) cache->pages().check_invariants();
}

ReadId TerminalCore::open(Query query) {
  const ReadId id = parts_->reads.add(std::move(query));
  prepare(id);
  return id;
}

bool TerminalCore::prepare(ReadId read) {
  return parts_->resetting_on_bad_data(parts_->advanced,
                                       [&] { return parts_->work(read, parts_->advanced); });
}

Outcome TerminalCore::answer(ReadId read, Instant now) {
  return parts_->resetting_on_bad_data(now, [&] { return parts_->answer(read, now); });
}

bool TerminalCore::is_refused(ReadId read) const { return !parts_->reads.find(read).refusal().empty(); }

void TerminalCore::close(ReadId read) {
  parts_->reads.close(read, parts_->tuner.cache());
  parts_->resetting_on_bad_data(parts_->advanced, [&] { parts_->make_room(parts_->advanced); });
}

PinId TerminalCore::pin(PinStart start, Instant now) {
  Parts& parts = *parts_;
  parts.tuner.flush();
  const LocalCache* cache = parts.heard_cache();
  const Version floor = parts.returned.first == parts.tuner.lineage() ? parts.returned.second : 0;
  const bool at_once =
      !start.time && !start.with_first_answer && !parts.hindrance(now) && cache->fields_at(cache->head());
  start.with_first_answer = !start.time;
  const PinId id = parts.reads.pins().add(start, cache != nullptr ? &cache->ring(kFirstSection) : nullptr,
                                          floor, parts.tuner.silent_publishers());
  if (at_once) parts.reads.pins().find(id)->version = cache->head();
  parts.tend_pins(now);
  return id;
}

bool TerminalCore::retry_should_wait(PinId pin, Instant now) {
  Parts& parts = *parts_;
  const Pin* tried = parts.reads.pins().find(pin);
  LocalCache* cache = parts.heard_cache();
  if (cache == nullptr || tried == nullptr || !tried->version) return false;
  // The next try may go another way, so it waits no longer than this one could have lived, and as long again.
  return parts.clock.age(tried->version->reading(), now) < 2 * parts.oldest_allowed() &&
         parts.reads.is_gathering(pin, *cache);
}

void TerminalCore::unpin(PinId pin) { parts_->reads.pins().remove(pin); }

std::optional<Remembered> TerminalCore::to_remember(Instant now, FeedTime wall) const {
  const Parts& parts = *parts_;
  if (!parts.tuner.at_report(kFirstSection) || !parts.clock.agreed()) return std::nullopt;
  const Commit& head = parts.tuner.cache()->head();
  // Until the old floor is passed nothing is answered, and saving would only push it further off.
  if (!parts.past_start(head, kFloorHeadStart)) return std::nullopt;
  if (parts.floor_covers(head.time + kFloorLead / 2, head.version + kFloorLeadVersions / 2))
    return std::nullopt;
  Remembered remembered{.lineage = parts.tuner.lineage(),
                        .floor = head.time + kFloorLead,
                        .key_serial = parts.tuner.receiver().key_serial(),
                        .floor_version = head.version + kFloorLeadVersions,
                        .origin = parts.tuner.followed().origin(),
                        .name = parts.tuner.followed().name()};
  parts.clock.remember(remembered, now, wall);
  return remembered;
}

void TerminalCore::saved(const Remembered& remembered) { parts_->on_disk = remembered; }

void TerminalCore::save_cache(const std::function<void(ByteView)>& write) const {
  const FollowedLineage& lineage = parts_->tuner.followed();
  if (const LocalCache* cache = parts_->tuner.cache())
    save_local_cache(parts_->settings.feed, lineage.origin(), lineage.source_of_cache(), *cache, write);
}

void TerminalCore::restore_cache(ByteView piece) {
  Parts& parts = *parts_;
  const Parts::Restore stage = std::exchange(parts.restore, Parts::Restore::kIgnoring);
  if (stage == Parts::Restore::kIgnoring) return;
  if (stage == Parts::Restore::kNotBegun) {
    std::optional<SavedHeading> heading = read_saved_heading(parts.settings.feed, piece);
    if (!heading || !parts.tuner.follow(heading->origin, heading->source, parts.started)) return;
    parts.tuner.resume(std::move(heading->schema));
  } else {
    restore_piece(piece, *parts.tuner.cache());
    parts.tuner.fit(parts.started, {});
  }
  parts.restore = Parts::Restore::kTaking;
}

}  // namespace kestrel::core
