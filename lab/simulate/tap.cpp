#include "lab/simulate/tap.h"

namespace kestrel::lab::simulate {

bool Tap::hear(ByteView datagram, Time now, const repair::AirReceiver::OnBlock& pass_on) {
  const std::optional<wire::AirPacket> packet = wire::peek_packet(datagram);
  const bool is_seal =
      packet && (packet->id.flow == wire::Flow::kSeals || packet->id.flow == wire::Flow::kManifests);
  if (const auto seal = is_seal ? wire::read_seal(kFeed, *packet) : std::nullopt) {
    std::size_t& largest = largest_block_[seal->label.traffic];
    largest = std::max(largest, seal->parts * packet->body.size());
  }
  bool any = false;
  receiver_.receive(
      datagram, Instant(now),
      [&](const wire::Block& block) {
        any = true;
        note(block, now);
        if (pass_on) pass_on(block);
      },
      [&](const wire::RowPacket& row, Instant) { any = note(row, now) || any; });
  return any;
}

void Tap::advance(Time now) { receiver_.expire(Instant(now)); }

std::size_t Tap::working_bytes() const {
  std::size_t bytes = largest_report_[kFirstSection] + largest_report_[kOtherSection];
  for (const auto& [traffic, largest] : largest_block_) bytes += largest;
  for (const std::size_t largest : largest_frame_) bytes += largest;
  return bytes;
}

void Tap::note(const wire::Block& block, Time arrival) {
  if (block.label.lineage < lineage_) return;
  if (block.label.lineage > lineage_) {
    lineage_ = block.label.lineage;
    parts_.clear();
    awaited_.clear();
    whole_.clear();
    whole_since_beacon_.clear();
    newest_report_ = newest_named_ = 0;
    announced_.clear();
    beacon_time_.reset();
    // Where a terminal may have kept its cache, the evidence sides with it.
    if (block.label.origin != origin_ || block.label.reach <= reach_) evidence_ = ReloadEvidence();
    reach_ = 0;
    models_.clear();
    epoch_ = 0;
  }
  origin_ = block.label.origin;
  reach_ = std::max(reach_, block.label.reach);
  if (block.label.traffic == wire::Traffic::kReport) epoch_ = std::max(epoch_, block.label.epoch);
  if (block.from_rows) {
    const std::optional<wire::PageFrame> page = wire::as_page(block.payload);
    std::size_t& largest = largest_frame_[page ? wire::stream_of(page->group) : wire::kLooseStream];
    largest = std::max(largest, block.payload.size());
  }
  rows_follow_ = false;
  for (Reader payload(block.payload); !payload.done();) {
    const auto frame = wire::read_frame(payload);
    if (!frame) continue;
    if (is_news(*frame)) last_news_ = std::max(last_news_, arrival);
    note(*frame, block.label.sender());
  }
}

bool Tap::is_news(const wire::Frame& frame) {
  const Version known = std::max(newest_report_, newest_named_);
  if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame)) {
    newest_named_ = std::max(newest_named_, beacon->version);
    return beacon->version > known;
  }
  const auto* report = std::get_if<wire::ReportFrame>(&frame);
  if (report == nullptr || report->version <= known || !beacon_time_) return false;
  announced_.erase(announced_.begin(), announced_.lower_bound(known));
  // A successor may cut a report into other parts.
  boost::icl::interval_set<std::size_t>& bytes = announced_[report->version][report->section];
  const std::size_t before = bytes.size();
  bytes.add(boost::icl::interval<std::size_t>::right_open(report->at, report->end()));
  return bytes.size() > before;
}

void Tap::note(const wire::ReportFrame& report, std::uint8_t sender) {
  largest_report_[report.section] = std::max<std::size_t>(largest_report_[report.section], report.size);
  if (beacon_time_ && !rows_follow_) newest_report_ = std::max(newest_report_, report.version - 1);
  rows_follow_ = rows_follow_ || report.rows.bytes > 0;
  note_bytes(report, {report.at, static_cast<std::uint32_t>(report.bytes.size())});
  wire::ReportFrame bare = report;
  bare.rows = {};
  for (std::uint32_t place = 0; place < report.row_count(); ++place) {
    awaited_[{wire::Flow::kReportRows, sender, report.rows.first_number + place}] = {bare, report.row(place),
                                                                                     report.digest(place)};
  }
}

bool Tap::note(const wire::RowPacket& packet, Time arrival) {
  const auto row = awaited_.find(packet.id);
  if (row == awaited_.end() || row->second.digest != wire::short_digest_of(packet.row)) return false;
  const wire::ReportFrame& report = row->second.report;
  const bool is_new = !contains(parts_[report.version][report.section].bytes,
                                row->second.place.at + row->second.place.size - 1);
  if (is_new && arrival - last_news_ <= 600ms && beacon_time_ &&
      report.version > std::max(newest_report_, newest_named_))
    last_news_ = std::max(last_news_, arrival);
  note_bytes(report, row->second.place);
  awaited_.erase(row);
  ++report_rows_;
  return true;
}

void Tap::note_bytes(const wire::ReportFrame& report, wire::ReportFrame::Row place) {
  BySection<Parts>& sections = parts_[report.version];
  Parts& parts = sections[report.section];
  parts.bytes.add(boost::icl::interval<std::uint32_t>::right_open(place.at, place.at + place.size));
  if (!parts.whole && parts.bytes.size() == report.size) report_bytes_ += report.size;
  parts.whole = parts.bytes.size() == report.size;
  if (!std::ranges::all_of(sections, &Parts::whole)) return;
  whole_.insert(report.version);
  if (beacon_time_) whole_since_beacon_.insert(report.version);
  while (whole_since_beacon_.contains(newest_report_ + 1)) ++newest_report_;
}

void Tap::note(const wire::Frame& frame, std::uint8_t sender) {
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
  if (const auto* report = std::get_if<wire::ReportFrame>(&frame)) note(*report, sender);
  if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame);
      beacon != nullptr && std::pair(beacon->set_back, beacon->latest) >= beacon_time_) {
    beacon_time_ = {beacon->set_back, beacon->latest};
    cycle_ = beacon->cycle;
  }
}

}  // namespace kestrel::lab::simulate
