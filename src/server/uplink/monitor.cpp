#include "server/uplink/monitor.h"

#include <spdlog/spdlog.h>

#include "format/repair/stream_record.h"
#include "format/report_codec/section_codec.h"
#include "server/sequencer/timing.h"

namespace kestrel::uplink {
namespace {

constexpr std::size_t kMostStamps = 4096;

bool listened_enough(Duration span, const wire::ReceiverCounters& heard) {
  const bool awaits_certificate = heard.blocks == 0 && heard.before_key > 0;
  return span >= (awaits_certificate ? sequencer::kMostFirstListen : sequencer::kLeastFirstListen);
}

bool is_whole_first_section(const wire::ReportFrame& report) {
  return report.section == kFirstSection && report.bytes.size() == report.size &&
         report.size >= repair::kLeastRecordBytes;
}

/// Nothing if this release cannot read the section.
std::optional<FeedTime> stamp_of(ByteView first_section) {
  try {
    return report_codec::SectionReader(kFirstSection, first_section).heading().time;
  } catch (const FormatError&) {
    return std::nullopt;
  }
}

}  // namespace

Monitor::Monitor(const settings::ServerConfig& config, HighestAir& highest, Listeners listeners,
                 ChannelIndex channel)
    : alone_(config.servers.size() == 1),
      most_waiting_bytes_(most_ring_bytes(config.air.settings.terminal_cache_bytes)),
      highest_(highest),
      listeners_(std::move(listeners)),
      blocks_(config.feed, config.root_key, highest.get().key_serial,
              {.has_room_for_all = [] { return true; }}, channel) {
  // A standby learns the sizes of pages, and names the rows that the short sums leave missing.
  blocks_.set_short_of_time(true);
}

void Monitor::listen_for(Lineage lineage) {
  const std::scoped_lock lock(mutex_);
  if (lineage == lineage_) return;
  lineage_ = lineage;
  own_epoch_ = heard_epoch_ = returned_for_ = 0;
  stamps_.clear();
  forked_.clear();
  reports_ = {};
  tally_ = {};
}

void Monitor::sending_in(Epoch epoch) {
  const std::scoped_lock lock(mutex_);
  if (!alone_) own_epoch_ = epoch;
}

void Monitor::logged(Version version, FeedTime stamp) {
  const std::scoped_lock lock(mutex_);
  stamps_[version] = stamp;
  if (stamps_.size() > kMostStamps) stamps_.erase(stamps_.begin());
}

void Monitor::merge(Lineage lineage, const sequencer::DeliveryWatermark& watermark) {
  const std::scoped_lock lock(mutex_);
  if (lineage == lineage_) tally_.merge(watermark);
}

Monitor::View Monitor::view() const {
  const std::scoped_lock lock(mutex_);
  return {lineage_, tally_.watermark(), tally_.newest(), has_listened_, counters_};
}

void Monitor::add_heard_rows(std::vector<repair::HeardRows>& all) const {
  const std::scoped_lock lock(mutex_);
  std::ranges::copy_if(heard_rows_, std::back_inserter(all), [this](const repair::HeardRows& rows) {
    return rows.of.lineage == lineage_ && rows.of.epoch > own_epoch_;
  });
}

bool Monitor::is_own_row(ByteView datagram) const {
  const std::optional<wire::AirPacket> packet = wire::peek_packet(datagram);
  return packet && packet->id.flow != wire::Flow::kSeals && packet->id.sender == own_sender_;
}

void Monitor::receive(ByteView datagram, Instant arrival) {
  if (is_own_row(datagram)) return;
  blocks_.receive(
      datagram, arrival, [this](const wire::Block& block) { take(block); },
      [this](const wire::RowPacket& packet, Instant at) {
        if (count(packet, at)) listeners_.on_heard();
      });
}

void Monitor::advance(Instant now) {
  if (!started_) started_ = now;
  blocks_.expire(now);
  const std::scoped_lock lock(mutex_);
  counters_ = blocks_.counters();
  heard_rows_ = blocks_.heard_rows();
  has_listened_ = has_listened_ || listened_enough(now - *started_, counters_);
}

void Monitor::take(const wire::Block& block) {
  if (!block.from_rows) {
    highest_.note_version({block.label.rank(), block.label.reach, block.label.name});
    highest_.raise(peers::rank_of(blocks_.key_serial(), block.label.rank()));
  }
  if (own_sender_ == block.label.sender()) own_sender_.reset();
  if (is_own(block.label)) own_sender_ = block.label.sender();
  if (!counts(block.label)) return;
  if (block.label.traffic == wire::Traffic::kReport && count(block)) listeners_.on_heard();
  if (!alone_) pass_on(block);
}

void Monitor::pass_on(const wire::Block& block) {
  if (block.label.traffic == wire::Traffic::kReport) return listeners_.on_block(block);
  const wire::BlockLabel before = std::exchange(rows_label_, block.label);
  if (before.lineage != block.label.lineage || before.epoch != block.label.epoch) from_rows_.clear();
  if (block.from_rows) return Writer(from_rows_).raw(block.payload);
  if (!from_rows_.empty()) listeners_.on_block({block.label, from_rows_, block.arrival});
  from_rows_.clear();
}

bool Monitor::is_own(const wire::BlockLabel& label) const {
  const std::scoped_lock lock(mutex_);
  return label.lineage == lineage_ && label.epoch == own_epoch_;
}

bool Monitor::counts(const wire::BlockLabel& label) const {
  const std::scoped_lock lock(mutex_);
  return vouching_ && label.lineage == lineage_ && label.epoch > own_epoch_ && !forked_.contains(label.epoch);
}

bool Monitor::count(Section section, const repair::StreamRecord& record) {
  if (Bytes scratch;
      section == kFirstSection && tally_.lacks(section, record.version) &&
      contradicts_log(record.version, reports_.stream(section).body(record, scratch), heard_epoch_))
    return false;
  tally_.receive(section, record.version);
  return true;
}

void Monitor::drop_as_terminals_do(Instant now) {
  const auto is_unheard = [&](Section section) {
    return tally_.lacks(section, reports_.stream(section).awaited());
  };
  while (reports_.waiting_bytes() > most_waiting_bytes_) {
    const auto dropped = reports_.drop_for_replay(std::ranges::any_of(kSections, is_unheard), now);
    if (!dropped) return;
    tally_.forget(dropped->first, dropped->second);
  }
}

void Monitor::count_repaired(Instant now) {
  drop_as_terminals_do(now);
  for (const Section section : kSections) {
    repair::ReportStream& stream = reports_.stream(section);
    // It stays at a hole that no monitor has heard, so that each try of a replay adds to the last.
    do {
      while (const std::optional<repair::StreamRecord> record = stream.next()) {
        if (!count(section, *record)) return;
        stream.advance(*record, now);
      }
    } while (stream.give_up({.for_repair = kOnAirDeadline,
                             .replay_pending = tally_.lacks(section, stream.awaited()),
                             .out_of_memory = stream.waiting_bytes() > kReplayableBytes},
                            now));
    stream.discard_before(std::min(stream.cursor(), stream.window_start()));
  }
  // Another monitor may have heard what this one lacks.
  for (Version tried = 0; tried <= tally_.watermark().heard;) {
    tried = tally_.watermark().heard + 1;
    for (const Section section : kSections) {
      const std::optional<repair::StreamRecord> record = reports_.stream(section).waiting(tried);
      if (record && !count(section, *record)) return;
    }
  }
}

bool Monitor::count(const wire::RowPacket& packet, Instant arrival) {
  const std::scoped_lock lock(mutex_);
  const Version before = tally_.watermark().heard;
  if (vouching_ && heard_epoch_ > own_epoch_ && reports_.take(packet, arrival)) count_repaired(arrival);
  return tally_.watermark().heard > before;
}

bool Monitor::contradicts_log(Version version, ByteView body, Epoch epoch) {
  const auto logged = stamps_.find(version);
  if (logged == stamps_.end() || stamp_of(body).value_or(logged->second) == logged->second) return false;
  spdlog::error("epoch {} airs a version {} that is not the log's", epoch, version);
  forked_.insert(epoch);
  reports_ = {};
  return true;
}

void Monitor::return_for(const wire::ReportFrame& report, Epoch epoch) {
  const auto has_passed = [&](Section section) {
    return report.version < reports_.stream(section).awaited() && tally_.lacks(section, report.version);
  };
  if (report.section != kFirstSection || report.at > 0 || epoch <= returned_for_ ||
      std::ranges::none_of(kSections, has_passed))
    return;
  returned_for_ = epoch;
  reports_ = {};
  tally_.forget_halves();
}

bool Monitor::count(const wire::Block& block) {
  const std::scoped_lock lock(mutex_);
  if (block.label.lineage != lineage_) return false;
  const Version before = tally_.watermark().heard;
  try {
    for (Reader payload(block.payload); !payload.done();) {
      const std::optional<wire::Frame> frame = wire::read_frame(payload);
      if (!frame) continue;
      const auto* report = std::get_if<wire::ReportFrame>(&*frame);
      if (report != nullptr && is_whole_first_section(*report) &&
          contradicts_log(report->version, repair::open_record(report->bytes).second, block.label.epoch))
        break;
      if (report != nullptr) return_for(*report, block.label.epoch);
      heard_epoch_ = std::max(heard_epoch_, block.label.epoch);
      reports_.take(*frame, block);
      if (report == nullptr) continue;
      tally_.receive(*report);
    }
    count_repaired(block.arrival);
  } catch (const FormatError& error) {
    spdlog::debug("a terminal could not read this block either: {}", error.what());
  }
  return tally_.watermark().heard > before;
}

}  // namespace kestrel::uplink
