#include "lab/simulate/tap.h"

namespace kestrel::lab::simulate {

bool Tap::hear(ByteView datagram, Time now, const repair::AirReceiver::OnBlock& pass_on) {
  const auto parsed = wire::read_packet(datagram);
  if (const auto* packet = std::get_if<wire::AirPacket>(&parsed)) {
    std::size_t& largest = largest_block_[wire::channel_of(packet->block)];
    largest = std::max(largest, packet->shape.data * packet->shard.size());
  }
  bool any = false;
  receiver_.receive(datagram, Instant(now), [&](const wire::Block& block) {
    any = true;
    note(block, now);
    if (pass_on) pass_on(block);
  });
  return any;
}

void Tap::advance(Time now) { receiver_.expire(Instant(now)); }

std::size_t Tap::working_bytes() const {
  std::size_t bytes = largest_report_[kFirstSection] + largest_report_[kOtherSection];
  for (const auto& [channel, largest] : largest_block_) bytes += largest;
  for (const std::size_t largest : largest_frame_) bytes += largest;
  return bytes;
}

void Tap::note(const wire::Block& block, Time arrival) {
  if (block.label.lineage < lineage_) return;
  if (block.label.lineage > lineage_) {
    lineage_ = block.label.lineage;
    parts_.clear();
    whole_.clear();
    newest_report_ = 0;
    beacon_time_.reset();
    evidence_ = ReloadEvidence();
    models_.clear();
    epoch_ = 0;
  }
  if (block.label.channel == wire::Channel::kReport) epoch_ = std::max(epoch_, block.label.epoch);
  last_block_ = std::max(last_block_, arrival);
  if (block.from_rows) {
    const std::optional<wire::PageFrame> page = wire::as_page(block.payload);
    std::size_t& largest = largest_frame_[page ? wire::lane_of(page->group) : wire::kLooseLane];
    largest = std::max(largest, block.payload.size());
  }
  for (Reader payload(block.payload); !payload.done();) {
    if (const auto frame = wire::read_frame(payload)) note(*frame);
  }
}

void Tap::note(const wire::ReportFrame& report) {
  BySection<Parts>& sections = parts_[report.version];
  Parts& parts = sections[report.section];
  largest_report_[report.section] = std::max<std::size_t>(largest_report_[report.section], report.size);
  if (parts.starts.insert(report.at).second) parts.bytes += report.bytes.size();
  parts.whole = parts.bytes == report.size;
  if (!std::ranges::all_of(sections, &Parts::whole)) return;
  whole_.insert(report.version);
  if (beacon_time_) newest_report_ = std::max(newest_report_, report.version);
}

void Tap::note(const wire::Frame& frame) {
  evidence_.note(frame);
  if (const auto* model = std::get_if<wire::ModelFrame>(&frame)) {
    std::set<wire::ModelId>& ids = models_[model->group];
    if (ids.insert(wire::model_id(model->group, model->model)).second && ids.size() > 1) ++retrainings_;
  }
  const auto lag = [&](Version version) { page_lag_ = static_cast<std::int64_t>(newest_report() - version); };
  if (const auto* page = std::get_if<wire::PageFrame>(&frame)) lag(page->version);
  if (const auto* rows = std::get_if<wire::RowsFrame>(&frame)) {
    lag(rows->version);
    heard_row_disk_ = heard_row_disk_ || rows->parts.front().group != kKeyGroup;
  }
  if (const auto* report = std::get_if<wire::ReportFrame>(&frame)) note(*report);
  if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame);
      beacon != nullptr && beacon->latest >= beacon_time_) {
    beacon_time_ = beacon->latest;
    cycle_ = beacon->cycle;
  }
}

}  // namespace kestrel::lab::simulate
