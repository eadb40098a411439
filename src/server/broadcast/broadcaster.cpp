#include "server/broadcast/broadcaster.h"

#include "server/broadcast/bulk_channel.h"
#include "server/broadcast/pacer.h"
#include "server/broadcast/report_channel.h"
#include "server/broadcast/schedule.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReplanInterval = 250ms;
constexpr Duration kShortestReportInterval = 25ms;
/// While first reads are close to their target, larger reports save a third of their parity, for some age.
constexpr Duration kThriftyReportInterval = 40ms;
constexpr Duration kLongestReportInterval = 100ms;
constexpr double kPacketsPerReportInterval = 80;
/// The most of the air that the parity of reports takes, out of what their changes leave.
constexpr double kReportParityShare = 0.12;
constexpr Duration kShortestBeaconInterval = 250ms;
constexpr Duration kLongestBeaconInterval = 2s;
constexpr double kBeaconShare = 0.02;
/// For this long after the signing key may have changed, every block carries its certificate.
constexpr Duration kCertifyingSpan = 2s;

/// Reports never take this share of the air, so the cycle turns under any load.
constexpr double kBulkFloor = 0.045;
/// On a slow link the disks may take up to this share, so that a page arrives while terminals still hold the
/// reports that followed it.
constexpr double kHighestBulkFloor = 0.25;
/// The air time of reports that may be queued. The rest of the on-air deadline allows for a takeover, and for
/// a new broadcaster that replays them all.
constexpr Duration kMostBacklog = 3s;
static_assert(2 * kMostBacklog + 2 * kLongestHold + 10 * kTakeoverTimeout < kOnAirDeadline);
/// The share of that backlog which one report may fill.
constexpr double kLargestReportShare = 0.75;
static_assert(kLargestReportShare * (1 - kBulkFloor) < 1 - kHighestBulkFloor);
/// Above this share of the air for changes, a second copy of each does not fit.
constexpr double kMostLoadWithRepeats = 0.36;

}  // namespace

struct Broadcaster::Parts {
  Parts(FeedId feed, Lineage lineage, const wire::SigningKey& signing_key, AirSettings air,
        const store::Store& records, const Executor& executor)
      : store(records),
        key(signing_key),
        settings(std::move(air)),
        pacer(settings),
        maker(feed, lineage, key, settings),
        schedule(store, executor) {}

  [[nodiscard]] double payload_rate() const { return pacer.rate() * maker.efficiency(); }
  [[nodiscard]] double report_rate() const { return payload_rate() * (1 - kBulkFloor); }
  [[nodiscard]] double bulk_floor() const {
    const double haste =
        repeating ? 0 : bulk.haste(reports_queued - static_cast<double>(reports.backlog_bytes()));
    return std::clamp(haste / (1 + haste), kBulkFloor, kHighestBulkFloor);
  }
  /// How many bytes of reports may overtake a page. A slow link is safe for any cache.
  [[nodiscard]] double most_overtaking() const {
    const auto kept = [](std::size_t cache_bytes) {
      return 0.6 * static_cast<double>(most_recent_report_bytes(cache_bytes));
    };
    return std::clamp(2 * payload_rate(), kept(0), kept(settings.terminal_cache_bytes));
  }
  [[nodiscard]] double load() const { return changes.per_second() / payload_rate(); }

  [[nodiscard]] Duration report_interval() const {
    return std::clamp(from_seconds(kPacketsPerReportInterval / pacer.packets_per_second()),
                      air_is_short ? kThriftyReportInterval : kShortestReportInterval,
                      kLongestReportInterval);
  }

  [[nodiscard]] ReportPace report_pace() const {
    return {pacer.rate() * kReportParityShare * std::max(1 - load(), 0.25),
            std::min(report_interval(), kThriftyReportInterval) * 4 / 5,
            maker.capacity(wire::Channel::kReport, pacer.packets_per_second() * seconds(kLongestHold))};
  }

  void replan(Instant now) {
    for (Meter* meter : {&changes, &report_air, &unused_air}) meter->settle(now - planned);
    planned = now;
    repeating = load() < kMostLoadWithRepeats;
    // A standby measures no air, but must have a plan ready.
    const double reports_take = sending ? report_air.per_second() : 1.7 * changes.per_second();
    // A sender that is short of processor time has less air, and must not announce periods that it cannot
    // keep.
    const double reached = pacer.rate() - std::min(unused_air.per_second(), pacer.rate() / 2);
    const double bulk_rate = std::max(reached - reports_take, pacer.rate() * kBulkFloor);
    bulk.set_rate(bulk_rate / static_cast<double>(settings.max_packet_bytes), maker);
    const double repeats = repeating ? changes.per_second() : 0;
    const AirBudget budget{
        .whole = payload_rate(),
        .free = std::max(bulk_rate * maker.efficiency() - repeats, payload_rate() * kBulkFloor),
        .changes = changes.per_second(),
        .waiting = repeats * seconds(repeat_delay())};
    schedule.replan(now, settings, budget, sending);
    air_is_short = schedule.first_read_wait() > (air_is_short ? 14s : 16s);
    pace = report_pace();
  }

  /// Throws out the bulk blocks that are on their way, and has what they held aired again.
  void abandon_bulk() {
    if (sending) schedule.interrupted();
    bulk.clear();
  }

  [[nodiscard]] Duration repeat_delay() const {
    return repeating ? kRepeatAfter + kInterleaveSpan + 200ms : Duration::zero();
  }

  [[nodiscard]] Duration replay_delay(Instant now) const {
    const Duration unheard = heard ? reports.age_after(*heard, now) - backlog() : Duration::zero();
    return unheard > kRepeatAfter ? unheard + kOnAirDeadline : Duration::zero();
  }
  [[nodiscard]] Duration backlog() const {
    return from_seconds(static_cast<double>(reports.backlog_bytes()) / report_rate());
  }

  bool write_beacon(Instant now, Bytes& payload, Version sent) {
    if (now < beacon_due) return false;
    wire::BeaconFrame beacon{.version = sent,
                             .schema = store.schema(),
                             .report_interval = report_interval(),
                             .repeat_delay = std::max(repeat_delay(), replay_delay(now)),
                             .page_count = store.page_count(),
                             .record_count = store.record_count(),
                             .latest = latest};
    schedule.describe(now, beacon);
    wire::write_frame(payload, beacon);
    beacon_due =
        now + std::clamp(from_seconds(static_cast<double>(payload.size()) / (payload_rate() * kBeaconShare)),
                         kShortestBeaconInterval, kLongestBeaconInterval);
    return true;
  }

  std::optional<Bytes> take_bulk_packet(Instant now) {
    const auto next_frame = [&](Bytes& frame) {
      if (!repeating) reports.drop_repeats();
      if (!reports.write_repeat(now, frame)) return schedule.next_frame(now, frame_target(), frame);
      repeat_bytes += frame.size();
      return true;
    };
    return bulk.take_packet(maker, next_frame, reports_queued + most_overtaking());
  }

  [[nodiscard]] std::size_t frame_target() const {
    return std::min<std::size_t>(bulk.capacity() / 3, 40'000);
  }

  std::optional<Bytes> take_packet(Instant now) {
    if (bulk_owed < static_cast<double>(settings.max_packet_bytes)) {
      reports.prepare(now, pace, maker, [&](Bytes& payload, Version sent) {
        return write_beacon(now, payload, sent) || now < certify_until;
      });
      if (std::optional<Bytes> packet = reports.take_packet(now)) {
        const std::size_t bytes = packet->size() + wire::kIpAndUdpHeaderBytes;
        report_air.add(bytes);
        report_bytes += bytes;
        const double floor = bulk_floor();
        bulk_owed += static_cast<double>(bytes) * floor / (1 - floor);
        return packet;
      }
    }
    const bool was_owed = bulk_owed >= static_cast<double>(settings.max_packet_bytes);
    bulk_owed = std::max(0.0, bulk_owed - static_cast<double>(settings.max_packet_bytes));
    std::optional<Bytes> packet = take_bulk_packet(now);
    return !packet && was_owed ? take_packet(now) : packet;
  }

  const store::Store& store;
  wire::SigningKey key;
  AirSettings settings;
  Pacer pacer;
  BlockMaker maker;
  ReportChannel reports;
  BulkChannel bulk;
  Schedule schedule;

  bool sending = false;
  bool repeating = true;
  bool air_is_short = false;
  bool stopped_by_rate = false;  ///< The last poll had more to send.
  Instant last_commit;
  FeedTime latest;
  std::optional<Version> heard;
  Instant planned;
  Instant certify_until;
  Instant beacon_due;
  std::uint32_t schema_version = 0;
  double bulk_owed = 0;
  double reports_queued = 0;  ///< Bytes, since the start.
  Meter changes{1s};
  Meter report_air{1s};
  Meter unused_air{10s};
  ReportPace pace = report_pace();
  std::uint64_t report_bytes = 0;
  std::uint64_t repeat_bytes = 0;
};

Broadcaster::Broadcaster(FeedId feed, Lineage lineage, const wire::SigningKey& key, AirSettings settings,
                         const store::Store& store, const Executor& executor)
    : parts_(std::make_unique<Parts>(feed, lineage, key, std::move(settings), store, executor)) {}

Broadcaster::~Broadcaster() = default;

void Broadcaster::committed(const Commit& commit, const Changes& changes, const Replaced& replaced,
                            Instant now, const ForEach& for_each) {
  parts_->last_commit = now;
  parts_->latest = commit.time;
  const std::size_t bytes = parts_->reports.add(commit, now);
  parts_->changes.add(bytes);
  parts_->reports_queued += static_cast<double>(bytes);
  parts_->schedule.committed(commit, changes, replaced, now, for_each);
  if (std::exchange(parts_->schema_version, commit.schema_version) != commit.schema_version) {
    parts_->maker.set_schema_version(commit.schema_version);
    parts_->beacon_due = {};
  }
}

void Broadcaster::overheard(const wire::Block& block, Instant now) {
  if (parts_->sending || block.label.lineage != parts_->maker.lineage()) return;
  try {
    for (Reader payload(block.payload); !payload.done();) {
      if (const std::optional<wire::Frame> frame = wire::read_frame(payload))
        parts_->schedule.overheard(*frame, now);
    }
  } catch (const FormatError&) {
    // Following the sender only saves time after a takeover, so the rest of this block can go unread.
    return;
  }
}

void Broadcaster::take_over(Epoch epoch, Version heard, Instant now) {
  stand_down();
  parts_->sending = true;
  parts_->maker.set_epoch(epoch);
  parts_->pacer.empty(now);
  parts_->reports.open(heard);
  parts_->schedule.start(now);
  parts_->beacon_due = {};
  parts_->certify_until = now + kCertifyingSpan;
}

void Broadcaster::stand_down() {
  parts_->abandon_bulk();
  parts_->reports.close();
  parts_->sending = false;
}

void Broadcaster::poll(Instant now, std::vector<Bytes>& datagrams) {
  Parts& parts = *parts_;
  if (now - parts.planned >= kReplanInterval) parts.replan(now);
  const bool was_short = parts.stopped_by_rate;
  const double spilled = parts.pacer.refill(now);
  parts.stopped_by_rate = false;
  if (!parts.sending || now - parts.last_commit > kTakeoverTimeout) return;
  if (was_short)
    parts.unused_air.add(
        static_cast<std::size_t>(std::min(spilled, parts.pacer.rate() * seconds(kTakeoverTimeout))));
  while (parts.pacer.allows_packet()) {
    std::optional<Bytes> packet = parts.take_packet(now);
    if (!packet) break;
    parts.pacer.spend(packet->size() + wire::kIpAndUdpHeaderBytes);
    datagrams.push_back(std::move(*packet));
  }
  parts.stopped_by_rate = !parts.pacer.allows_packet();
}

Instant Broadcaster::next_poll() const {
  return parts_->sending ? parts_->pacer.next_batch() : parts_->planned + kReplanInterval;
}

void Broadcaster::heard(Version version) { parts_->heard = version; }

void Broadcaster::left_at(Instant time) { parts_->pacer.left_at(time); }

Duration Broadcaster::report_interval() const { return parts_->report_interval(); }

bool Broadcaster::wants_mark(FeedTime time) const { return parts_->schedule.history().wants_mark(time); }

std::size_t Broadcaster::largest_report() const {
  return std::min(kMaxReportBytes, static_cast<std::size_t>(parts_->report_rate() * seconds(kMostBacklog) *
                                                            kLargestReportShare));
}

std::size_t Broadcaster::report_room() const {
  const auto most =
      static_cast<std::size_t>(parts_->payload_rate() * (1 - parts_->bulk_floor()) * seconds(kMostBacklog));
  return std::min(largest_report(), most - std::min(most, parts_->reports.backlog_bytes()));
}

void Broadcaster::change_settings(AirSettings settings) {
  const bool smaller_packets = settings.max_packet_bytes < parts_->settings.max_packet_bytes;
  parts_->settings = std::move(settings);
  const Instant refilled = parts_->pacer.refilled();
  parts_->pacer = Pacer(parts_->settings);
  parts_->pacer.empty(refilled);
  parts_->maker.configure(parts_->key, parts_->settings);
  parts_->pace = parts_->report_pace();
  if (!smaller_packets) return;
  // The payload that is being gathered may no longer fit one block.
  parts_->abandon_bulk();
  parts_->bulk.set_rate(parts_->pacer.packets_per_second(), parts_->maker);
}

void Broadcaster::change_key(const wire::SigningKey& key) {
  parts_->key = key;
  parts_->maker.configure(key, parts_->settings);
  parts_->certify_until = parts_->last_commit + kCertifyingSpan;
}

AirStatus Broadcaster::status() const {
  const Parts& parts = *parts_;
  wire::BeaconFrame plan;
  parts.schedule.describe(parts.planned, plan);
  AirStatus status{.sending = parts.sending,
                   .cycle = plan.cycle,
                   .backlog = parts.backlog(),
                   .disks = std::move(plan.disks),
                   .marks = std::move(plan.marks),
                   .second_chances = parts.repeating,
                   .bytes_sent = {{"reports", parts.report_bytes}, {"second_chances", parts.repeat_bytes}}};
  for (std::size_t use = 0; use < Schedule::kUseCount; ++use) {
    status.bytes_sent.emplace_back(Schedule::kUseNames[use],
                                   parts.schedule.bytes_sent(static_cast<Schedule::Use>(use)));
  }
  return status;
}

}  // namespace kestrel::broadcast
