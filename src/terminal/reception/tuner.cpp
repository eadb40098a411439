#include "terminal/reception/tuner.h"

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestSilence = 600ms;
/// Reports wait for one signature check for no longer, so that they cannot pass for silence.
constexpr Duration kLongestHold = kShortestSilence / 2;
/// A line with no packet for this long is dark. Neither repair nor a replay can come then, so no hole is
/// given up for want of them.
constexpr Duration kDark = 300ms;
constexpr Duration kLongestDeferral = 6s;
/// A terminal that has tuned in for less than this lacks the window that repair needs, and loses little by
/// starting again.
constexpr Duration kLeastToLose = 1s;
/// A newer coding is heard again at least this often.
constexpr Duration kOutdatedFor = 10s;
/// A report within this part of the cache is never passed. The servers admit a quarter of the cache
/// that they plan for, and the air adds a little to that.
constexpr std::size_t kPassedReportDivisor = 3;
/// Pages wait for the ceiling for no longer than a channel can hold it down, and in this part of the cache.
constexpr Duration kLongestEarliness = 6s;
constexpr std::size_t kEarlyPagesDivisor = 8;

/// While a report awaits repair, lost pages keep this part of a full cache. With less, a short fade costs a
/// turn. See journal/reports-before-pages.md.
constexpr std::size_t kUnsolvedPagesDivisor = 3;

/// A terminal that is running advances several times in this long.
constexpr Duration kLeastStall = 1s;
/// A disk's pace is uneven. To take it for further on than it is costs a read this long, and the opposite
/// costs it a turn.
constexpr Duration kDiskLead = 300ms;

constexpr Duration kLongestBeaconInterval = 2s;
/// A beacon may wait behind a block of reports, and at the usual interval one may be lost.
constexpr Duration kBeaconGrace = 800ms;

/// Of a page or rows.
std::optional<Version> version_of_values(const wire::Frame& frame) {
  if (const auto* page = std::get_if<wire::PageFrame>(&frame)) return page->version;
  if (const auto* rows = std::get_if<wire::RowsFrame>(&frame)) return rows->version;
  return std::nullopt;
}

}  // namespace

Tuner::Tuner(ChannelIndex channel, FollowedFeed& feed, std::uint32_t least_key_serial,
             TunerListener& listener)
    : channel_(channel),
      feed_(feed),
      listener_(listener),
      receiver_(
          settings_.feed, settings_.root_key, least_key_serial,
          {settings_.cache_bytes, chunks_, [this] { return cache_ && cache_->policy().has_room_for_all(); },
           [this](const wire::BlockLabel& label) {
             return feed_.lineage().standing_of(label.rank(), label.name) ==
                    FollowedLineage::Standing::kPresent;
           },
           nullptr, [this] { return cache_ ? cache_->policy().lasting_page_bytes() : SIZE_MAX; },
           [this] { return is_whole_; }},
          channel),
      on_block_([this](const wire::Block& block) { take_block(block); }),
      on_row_(std::bind_front(&Tuner::take_row, this)) {}

LocalCache& Tuner::resume() {
  cache_.reset();
  cache_ = std::make_unique<LocalCache>(*feed_.schema(), reports_, settings_, chunks_);
  cache_->set_share(share_);
  return *cache_;
}

void Tuner::set_share(std::size_t bytes) {
  share_ = bytes;
  receiver_.set_cache_bytes(bytes);
  if (cache_) cache_->set_share(bytes);
}

void Tuner::reset() {
  cache_.reset();
  held_.reset();
  early_ = {};
  if (ceiling_ != kNever) ceiling_ = 0;
  beacon_ = {};
  next_schema_ = {};
  words_parts_ = {};
  silent_publishers_ = {};
  reports_ = {};
  drop_deferred();
  at_report_ = begun_ = {};
}

void Tuner::guarded(Instant now, const std::function<void()>& action) {
  try {
    action();
  } catch (const FormatError&) {
    // What was read is signed, so the sender is at fault, and a frame may have been half applied.
    feed_.start_again(now);
  }
}

void Tuner::receive(ByteView datagram, Instant arrival) {
  const Duration silence = arrival - std::exchange(last_datagram_, std::max(arrival, last_datagram_));
  has_new_datagram_ = true;
  if (silence > kDark && cache_) {
    // A link that delivers in bunches is silent nearly all the time, and its holes must be given up too.
    for (const Section section : kSections) reports_.stream(section).excuse(silence - kDark);
  }
  receiver_.receive(datagram, arrival, on_block_, on_row_, may_hold(arrival));
}

bool Tuner::may_hold(Instant arrival) const {
  // Repair's packets are of no use before their block, and every report counts while a gap is open.
  return at_report_[kFirstSection] && !reports_.wants_repair() &&
         arrival - reports_.last_news() < kLongestHold;
}

void Tuner::take_row(const wire::RowPacket& packet, Instant arrival) {
  if (cache_ && reports_.take(packet, arrival)) guarded(arrival, [&] { apply_reports(arrival); });
}

void Tuner::set_short_of_time(bool is_short) {
  // A page that stays lost would cost a waiting read a whole turn.
  receiver_.set_short_of_time(is_short && cache_ && cache_->tracked().items().lacking_ids().empty() &&
                              !cache_->sieves().await_pages(cache_->layout().all_groups()));
  if (cache_) cache_->policy().set_short_of_time(is_short);
}

void Tuner::set_skimming(bool skims) {
  if (!skims) return receiver_.skim(nullptr);
  receiver_.skim([this](const wire::PageFrame& page) {
    const RecordId first = record_id(page.page, 0);
    return cache_ && (cache_->sieves().await_pages(only(page.group)) ||
                      !cache_->tracked()
                           .items()
                           .lacking(page.group, first + page.first_slot, first + page.end_slot)
                           .empty());
  });
}

void Tuner::take_block(const wire::Block& block) {
  if (settings_.observer) settings_.observer(block);
  const wire::BlockLabel& label = block.label;
  if (!feed_.follow(label.rank().origin, {label.lineage, label.reach, label.name, label.epoch},
                    block.arrival)) {
    if (!block.from_rows) ++old_lineage_blocks_;
    return;
  }
  // Silence that has ended is still a gap, and the record of events must show it.
  if (block.label.traffic == wire::Traffic::kReport) check_gap(block.arrival);
  guarded(block.arrival, [&] {
    for (Reader payload(block.payload); !payload.done();) {
      if (const std::optional<wire::Frame> frame = wire::read_frame(payload)) take_frame(*frame, block);
    }
    if (cache_ && block.label.traffic == wire::Traffic::kReport) apply_reports(block.arrival);
  });
}

bool Tuner::take_schema(const wire::SchemaPart& part) {
  if (!feed_.schema() || part.version > feed_.schema()->version) {
    std::optional<Schema> schema = next_schema_.take(part);
    if (!schema) return false;
    feed_.take_schema(std::move(*schema));
  }
  if (!cache_) resume();
  return true;
}

void Tuner::note_timing(FeedTime sent, FeedTime sent_before, Instant arrival) {
  const Duration transit = arrival.time_since_epoch() - sent.time_since_epoch();
  // One that was held up does not put off the next.
  const Duration lateness = std::clamp(transit - std::exchange(transit_, transit), Duration(), kBeaconGrace);
  // A sender may hasten one, so the longer of the last two intervals counts.
  const Duration interval = std::clamp(sent - sent_before, Duration(), kLongestBeaconInterval);
  beacon_overdue_ =
      arrival - lateness + std::max(interval, std::exchange(beacon_interval_, interval)) + kBeaconGrace;
}

void Tuner::take_beacon(const wire::BeaconFrame& beacon, Instant arrival) {
  feed_.take_ancestors(beacon.ancestors, arrival);
  if (clock_.is_void(beacon.set_back)) return;
  if (!take_schema(beacon.schema)) return;
  cache_->hear_field_counts(beacon);
  // One that comes late is out of date. Its version cannot tell, since a sender's first beacon has none.
  const auto order = std::tie(beacon.set_back, beacon.latest) <=> std::tie(beacon_.set_back, beacon_.latest);
  if (std::is_lt(order)) return;
  const wire::BeaconFrame before = std::exchange(beacon_, beacon);
  beacon_.version = std::max(beacon.version, before.version);
  // Of two between the same commits, either may be the late one.
  if (std::is_eq(order) && before.schema.version != 0) beacon_.cycle = std::min(beacon.cycle, before.cycle);
  note_timing(beacon.latest, before.latest, arrival);
  clock_.follow(beacon.set_back);
  clock_.observe_air(beacon.latest, arrival, oldest_snapshot(beacon_.cycle));
  cache_->hear(beacon_);
}

void Tuner::take_frame(const wire::Frame& frame, const wire::Block& block) {
  if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame)) take_beacon(*beacon, block.arrival);
  // A saved cache may lack fields that the feed has gained.
  if (!cache_ || beacon_.schema.version == 0 || feed_.lineage().cache_in_doubt()) return;
  reports_.take(frame, block);
  if (const auto* model = std::get_if<wire::ModelFrame>(&frame)) take_model(*model, block.arrival);
  if (const auto* words = std::get_if<wire::WordsFrame>(&frame);
      words != nullptr && feed_.take_words(*words, words_parts_))
    take_deferred();
  if (const auto* window = std::get_if<wire::WindowFrame>(&frame)) cache_->take(*window);
  // Old values may name a field whose beacon was lost.
  const auto* history = std::get_if<wire::HistoryFrame>(&frame);
  if (history != nullptr && block.label.schema_version <= cache_->schema()->version) cache_->take(*history);
  if (std::holds_alternative<wire::PageFrame>(frame)) last_page_ = std::max(last_page_, block.arrival);
  if (!puts_off(frame, block.arrival)) take_values(frame, block.arrival);
}

bool Tuner::overtakes_queue(const wire::Frame& frame) const {
  const auto* page = std::get_if<wire::PageFrame>(&frame);
  return page != nullptr && page->version > latest_sent() + cache_->disks().versions_in(kLongestHold) &&
         page->group < cache_->layout().group_count() &&
         cache_->pages().usable(page->group, record_id(page->page, page->first_slot)) != nullptr;
}

bool Tuner::puts_off(const wire::Frame& frame, Instant arrival) {
  const Version of_frame = version_of_values(frame).value_or(0);
  if ((of_frame <= ceiling_ && !overtakes_queue(frame)) || !is_unbroken(arrival)) return false;
  early_.push(frame, of_frame, arrival);
  while (early_.memory_bytes() > settings_.cache_bytes / kEarlyPagesDivisor)
    take_values(early_.pop().frame(), arrival);
  return true;
}

void Tuner::take_early_pages(Instant now) {
  const auto is_due = [&](const WaitingFrames::Waiting& early) {
    return early.version <= std::min(ceiling_, latest_sent()) || now - early.arrival > kLongestEarliness;
  };
  while (!early_.empty() && is_due(early_.oldest())) take_values(early_.pop().frame(), now);
}

void Tuner::set_ceiling(Version ceiling, Instant now) {
  ceiling_ = ceiling;
  if (held_ && *held_ <= ceiling) guarded(now, [&] { apply_reports(now); });
}

void Tuner::take_model(const wire::ModelFrame& model, Instant arrival) {
  if (model.group > kFirstGroup && cache_->schema()->lacks_words()) return deferred_.push(model, 0, arrival);
  try {
    if (!cache_->take(model)) return;
  } catch (const NewerFormat&) {
    newer_coding_ = arrival;
    return;
  }
  take_deferred();
}

void Tuner::take_deferred() {
  for (WaitingFrames frames = std::exchange(deferred_, {}); !frames.empty();) {
    const WaitingFrames::Waiting deferred = frames.pop();
    const wire::Frame frame = deferred.frame();
    if (const auto* model = std::get_if<wire::ModelFrame>(&frame)) take_model(*model, deferred.arrival);
    take_values(frame, deferred.arrival);
  }
}

void Tuner::take_values(const wire::Frame& frame, Instant arrival) {
  const auto* page = std::get_if<wire::PageFrame>(&frame);
  const auto* rows = std::get_if<wire::RowsFrame>(&frame);
  if (page != nullptr && cache_->reader().can_decode(*page)) listener_.on_page(*page);
  if ((page == nullptr || cache_->take(*page)) && (rows == nullptr || cache_->take(*rows))) return;
  if (deferred_.memory_bytes() <= settings_.cache_bytes / 32 + kMaxFrameBytes)
    deferred_.push(frame, 0, arrival);
}

bool Tuner::apply_next(Section section, Instant now) {
  repair::ReportStream& stream = reports_.stream(section);
  const std::optional<repair::StreamRecord> record = stream.next();
  // While both sections of a version are on their way, the first waits, so that they move together.
  const Version limit =
      section == kFirstSection ? reports_.latest_sent() : reports_.stream(kFirstSection).taken();
  if (section == kFirstSection) held_.reset();
  if (!record || record->version > limit) return false;
  if (section == kFirstSection && record->version > ceiling_) {
    held_ = record->version;
    return false;
  }
  if (section == kOtherSection && !begun_[section] && cache_->schema()->lacks_words()) return false;
  const bool skips = record->version != cache_->ring(section).head() + 1;
  try {
    std::optional<Commit> heading;
    Bytes scratch;
    if (section == kFirstSection)
      heading = report_codec::SectionReader(section, stream.body(*record, scratch)).heading();
    if (heading && heading->version != record->version)
      throw FormatError("a report has another version's heading");
    if (heading && heading->schema_version > cache_->schema()->version) return false;
    if (!heading && !at_report_[kFirstSection]) throw NewerFormat("its schema is not known");
    if (skips && begun_[section]) feed_.gaps().skipped(section, place(now));
    if (heading) silent_publishers_.complete(*heading);
    cache_->apply(section, *record, heading);
    at_report_[section] = true;
    if (heading) listener_.on_commit(*heading);
    listener_.on_applied(record->version);
    if (heading) last_report_ = now;
    begun_[section] = true;
  } catch (const NewerFormat&) {
    // The cache is kept, and windows can clear it once the air is readable again.
    newer_coding_ = now;
    if (begun_[section]) feed_.gaps().skipped(section, place(now));
    at_report_[section] = false;
    cache_->skip_to(section, record->version);
  }
  stream.advance(*record, now);
  return true;
}

void Tuner::apply_reports(Instant now) {
  for (bool moved = true; moved;) {
    moved = apply_next(kFirstSection, now);
    moved = apply_next(kOtherSection, now) || moved;
  }
  check_gap(now);
}

repair::Patience patience_for(Section section, const wire::BeaconFrame& beacon,
                              const repair::ReportReceiver& reports, std::size_t cache_bytes,
                              const ReadLoad& reads) {
  // Pages are taken during a gap too, so after a turn of its disks a section has no need of repair.
  Duration turn = reads.pinned ? kLongestRepairWindow : kMinCycle;
  for (const wire::DiskPlan& disk : beacon.disks) {
    if ((disk.groups & groups_of(section)) != 0) turn = std::max(turn, disk.period);
  }
  return {std::min(turn, kLongestRepairWindow), beacon.replay_pending,
          reports.waiting_bytes() > most_ring_bytes(cache_bytes), reads.pinned ? 0s : kLeastToLose,
          reports.last_beacon()};
}

void Tuner::advance(Instant now, const ReadLoad& reads) {
  receiver_.expire(now);
  while (!deferred_.empty() && now - deferred_.oldest().arrival > kLongestDeferral) deferred_.pop();
  // A terminal that works through a backlog has only old arrivals, though its line is not dark.
  const bool is_lit = std::exchange(has_new_datagram_, false) || now - last_datagram_ <= kDark;
  is_whole_ = cache_ && !reads.pinned && gap(now) == Gap::kNone &&
              !cache_->policy().lacks_pages(cache_->layout().all_groups());
  if (const Instant before = std::exchange(advanced_, now).value_or(now); now - before > kLeastStall)
    stall_ = {before, now};
  if (!cache_) return;
  // A full socket keeps the oldest pages and drops the newest, so those after a backlog are not the next to
  // air.
  const bool is_in_backlog = last_page_ > stall_.first && last_page_ < stall_.second;
  cache_->policy().set_unheard(is_in_backlog ? now - last_page_ + kDiskLead : Duration());
  guarded(now, [&] {
    check_gap(now);
    while (reports_.waiting_bytes() > most_ring_bytes(settings_.cache_bytes) &&
           reports_.drop_for_replay(beacon_.replay_pending, now))
      continue;
    for (const Section section : kSections) {
      while (is_lit && reports_.stream(section).give_up(
                           patience_for(section, beacon_, reports_, settings_.cache_bytes, reads), now))
        apply_reports(now);
    }
    skip_until_it_fits(now, reads);
  });
}

void Tuner::fit(Instant now, const ReadLoad& reads) {
  const std::size_t limit = std::min(share_, PageArena::kMostBytes);
  if (cache_)
    cache_->tidy(limit - std::min(limit, reception_bytes() + reads.bytes), reads.unwatched_keys, now);
  for (int step = 0; step < static_cast<int>(Saving::kCount) && memory_bytes(reads) > limit;) {
    const auto saving = static_cast<Saving>(step);
    const std::size_t received = receiver_.memory_bytes();
    give_up(saving, memory_bytes(reads) - limit, now);
    // Rows that share their chunks with pages free less than the receiver counts, so it may have to go on.
    if (saving != Saving::kArrivingPackets || receiver_.memory_bytes() >= received) ++step;
  }
  while (cache_ && memory_bytes(reads) > limit && pass_large_report(now)) continue;
}

std::size_t Tuner::overflow(const ReadLoad& reads) const {
  if (!cache_) return 0;
  std::size_t least = kLeastRoom + cache_->reader().memory_bytes() + reception_bytes() +
                      chunks_->pinned_bytes() - deferred_.memory_bytes();
  for (const Section section : kSections) least += reports_.stream(section).newest_bytes();
  const std::size_t bytes = memory_bytes(reads);
  return bytes - std::min(bytes, std::max(share_, least));
}

bool Tuner::drop_deferred() { return !std::exchange(deferred_, {}).empty(); }

bool Tuner::pass_large_report(Instant now) {
  const auto size_of = [this](Section section) { return reports_.stream(section).newest_bytes(); };
  const std::size_t bytes = size_of(kFirstSection) + size_of(kOtherSection);
  if (bytes <= settings_.cache_bytes / kPassedReportDivisor) return false;
  const Section larger = std::ranges::max(kSections, {}, size_of);
  reports_.stream(larger).pass_newest(now);
  cache_->policy().empty_ring(larger);
  passed_at_ = now;
  passed_bytes_ = bytes;
  return true;
}

std::optional<std::size_t> Tuner::passed_report_bytes(Instant now) const {
  return passed_bytes_ > 0 && now - passed_at_ <= beacon_.cycle ? std::optional(passed_bytes_) : std::nullopt;
}

void Tuner::give_up(Saving saving, std::size_t bytes, Instant now) {
  if (saving == Saving::kArrivingPackets) {
    reports_.shed();
    receiver_.shrink(receiver_.memory_bytes() - std::min(bytes, receiver_.memory_bytes()));
  } else if (cache_ && saving == Saving::kUnsolvedPages) {
    const std::size_t enough = receiver_.memory_bytes() - std::min(bytes, receiver_.memory_bytes());
    const std::size_t beside_repair = share_ / kUnsolvedPagesDivisor;
    if (cache_->policy().has_snapshot_at_stake()) {
      receiver_.shrink(enough);
    } else if (reports_.wants_repair() && receiver_.memory_bytes() > beside_repair) {
      receiver_.shrink(std::max(enough, beside_repair));
    }
  } else if (saving == Saving::kNewReports) {
    receiver_.drop_new_reports();
  } else if (cache_ && saving == Saving::kPageRepair) {
    if (!cache_->policy().lacks_pages(cache_->layout().all_groups())) receiver_.drop_backlog(bytes);
  } else if (cache_) {
    cache_->give_up(saving, bytes, now);
  }
  // Rows that repair has let go may lie between pages.
  if (cache_ && (saving == Saving::kArrivingPackets || saving == Saving::kPageRepair))
    cache_->give_up(Saving::kHoles, bytes, now);
}

bool Tuner::skip_until_it_fits(Instant now, const ReadLoad& reads) {
  // Reports also pile up behind a hole before a section has begun, which is no gap.
  if (gap(now) == Gap::kNone && std::ranges::all_of(begun_, std::identity())) return false;
  fit(now, reads);
  const std::size_t before = memory_bytes(reads);
  while (memory_bytes(reads) > share_ && reports_.drop_for_replay(beacon_.replay_pending, now)) continue;
  for (const Section section : kSections) {
    while (memory_bytes(reads) > share_ && reports_.stream(section).give_up({.out_of_memory = true}, now)) {
      apply_reports(now);
      fit(now, reads);
    }
  }
  return memory_bytes(reads) < before;
}

std::size_t Tuner::reception_bytes() const {
  std::size_t words = 0;
  for (const auto& [field, parts] : words_parts_) words += parts.memory_bytes();
  // The cache counts every chunk.
  const std::size_t in_cache = cache_ ? chunks_->pinned_bytes() : 0;
  return words + receiver_.memory_bytes() - in_cache + reports_.own_bytes() + deferred_.memory_bytes() +
         early_.memory_bytes() + next_schema_.memory_bytes();
}

std::size_t Tuner::held_bytes() const { return held_ ? reports_.waiting_bytes() : 0; }

Instant Tuner::next_version_due() const {
  // Under a ceiling, a report may be applied long after it came.
  return (ceiling_ == kNever ? last_report_ : reports_.last_news()) + beacon_.report_interval;
}

std::size_t Tuner::memory_bytes(const ReadLoad& reads) const {
  return reception_bytes() + reads.bytes + (cache_ ? cache_->memory_bytes(reads.unwatched_keys) : 0);
}

bool is_silent(const wire::BeaconFrame& beacon, const repair::ReportReceiver& reports, Instant now) {
  return now - reports.last_news() > std::max(kShortestSilence, 6 * beacon.report_interval);
}

bool Tuner::silent(Instant now) const { return begun_[kFirstSection] && is_silent(beacon_, reports_, now); }

bool Tuner::is_behind(Section section) const {
  return begun_[section] && (!at_report_[section] || cache_->ring(section).head() < due());
}

Gap Tuner::gap(Instant now) const {
  const auto behind = [&](Section section) {
    return is_behind(section) ||
           (held_ && begun_[section] && !reports_.stream(section).has_all_through(latest_sent()));
  };
  if (silent(now) || behind(kFirstSection)) return Gap::kBoth;
  return behind(kOtherSection) ? Gap::kOtherSection : Gap::kNone;
}

std::optional<Duration> Tuner::repair_time(bool all_groups) const {
  const std::optional<Duration> first = reports_.repair_time(kFirstSection);
  const std::optional<Duration> other = all_groups ? reports_.repair_time(kOtherSection) : first;
  return first && other ? std::max(first, other) : std::nullopt;
}

bool Tuner::outdated(Instant now) const { return newer_coding_ && now - *newer_coding_ < kOutdatedFor; }

}  // namespace kestrel::core
