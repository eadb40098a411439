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

}  // namespace

Monitor::Monitor(const settings::ServerConfig& config, HighestAir& highest, Listeners listeners, ChannelIndex channel)
    : alone_(config.servers.size() == 1),
      highest_(highest),
      listeners_(std::move(listeners)),
      blocks_(config.feed, config.root_key, highest.get().key_serial, {}, channel) {}

void Monitor::listen_for(Lineage lineage) {
  const std::scoped_lock lock(mutex_);
  if (lineage == lineage_) return;
  lineage_ = lineage;
  own_epoch_ = 0;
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
  return {lineage_,      tally_.watermark(), tally_.newest(), static_cast<std::uint32_t>(holes_.size()),
          has_listened_, counters_};
}

bool Monitor::is_own_bulk(ByteView datagram) const {
  if (wire::is_report_packet(datagram)) return false;
  const auto parsed = wire::read_packet(datagram);
  const auto* packet = std::get_if<wire::AirPacket>(&parsed);
  const std::scoped_lock lock(mutex_);
  return packet != nullptr && wire::epoch_of(packet->block) == own_epoch_;
}

void Monitor::receive(ByteView datagram, Instant arrival) {
  if (is_own_bulk(datagram)) return;
  const std::optional<wire::RowPacket> packet =
      blocks_.receive(datagram, arrival, [this](const wire::Block& block) { take(block); });
  if (packet && count(*packet, arrival)) listeners_.on_heard();
}

void Monitor::advance(Instant now) {
  if (!started_) started_ = now;
  blocks_.expire(now);
  const std::scoped_lock lock(mutex_);
  while (!holes_.empty() && now - holes_.front() > sequencer::kHoleSpan) holes_.pop_front();
  counters_ = blocks_.counters();
  has_listened_ = has_listened_ || listened_enough(now - *started_, counters_);
}

void Monitor::take(const wire::Block& block) {
  if (!block.from_rows) highest_.raise(peers::rank_of(blocks_.key_serial(), block.label.rank()));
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

bool Monitor::counts(const wire::BlockLabel& label) const {
  const std::scoped_lock lock(mutex_);
  return vouching_ && label.lineage == lineage_ && label.epoch > own_epoch_ && !forked_.contains(label.epoch);
}

void Monitor::count_repaired(Instant now) {
  for (const Section section : kSections) {
    repair::ReportStream& stream = reports_.stream(section);
    const repair::Patience patience{.for_repair = kOnAirDeadline,
                                    .out_of_memory = stream.waiting_bytes() > kReplayableBytes};
    do {
      while (const std::optional<repair::StreamRecord> record = stream.next()) {
        tally_.receive(section, record->version);
        stream.advance(*record, now);
      }
    } while (stream.give_up(patience, now));
    stream.discard_before(std::min(stream.cursor(), stream.window_start()));
  }
  // Another monitor may have heard what this one lacks.
  for (Version tried = 0; tried <= tally_.watermark().heard;) {
    tried = tally_.watermark().heard + 1;
    for (const Section section : kSections) {
      if (reports_.stream(section).has_waiting(tried)) tally_.receive(section, tried);
    }
  }
}

bool Monitor::count(const wire::RowPacket& packet, Instant arrival) {
  const std::scoped_lock lock(mutex_);
  const Version before = tally_.watermark().heard;
  const Epoch epoch = wire::epoch_of(packet.id);
  if (vouching_ && epoch > own_epoch_ && !forked_.contains(epoch) && reports_.take(packet, arrival))
    count_repaired(arrival);
  return tally_.watermark().heard > before;
}

bool Monitor::contradicts_log(const wire::ReportFrame& report) const {
  const auto logged = stamps_.find(report.version);
  const bool whole = report.bytes.size() == report.size && report.size >= repair::kLeastRecordBytes;
  if (logged == stamps_.end() || report.section != kFirstSection || !whole) return false;
  const report_codec::SectionReader body(kFirstSection, repair::open_record(report.bytes).second);
  return body.heading().time != logged->second;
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
      if (report != nullptr && contradicts_log(*report)) {
        spdlog::error("epoch {} airs a version {} that is not the log's", block.label.epoch, report->version);
        forked_.insert(block.label.epoch);
        break;
      }
      reports_.take(*frame, block);
      if (report == nullptr) continue;
      if (report->version > tally_.newest() + 1) holes_.push_back(block.arrival);
      tally_.receive(*report);
    }
    count_repaired(block.arrival);
  } catch (const FormatError& error) {
    spdlog::debug("a terminal could not read this block either: {}", error.what());
  }
  return tally_.watermark().heard > before;
}

}  // namespace kestrel::uplink
