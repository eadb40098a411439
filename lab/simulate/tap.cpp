#include "lab/simulate/tap.h"

namespace kestrel::lab::simulate {

std::optional<wire::Block> Tap::hear(ByteView datagram, Time now) {
  const wire::Received received = receiver_.receive(datagram, Instant(now));
  const auto* block = std::get_if<wire::Block>(&received);
  if (block == nullptr) return std::nullopt;
  note(*block, now);
  return *block;
}

void Tap::advance(Time now) {
  while (const auto block = receiver_.salvage(Instant(now))) note(*block, block->arrival.time_since_epoch());
  receiver_.expire(Instant(now));
}

void Tap::note(const wire::Block& block, Time arrival) {
  if (block.label.lineage < lineage_) return;
  if (block.label.lineage > lineage_) {
    lineage_ = block.label.lineage;
    parts_.clear();
    whole_.clear();
    newest_report_ = 0;
    beacon_time_.reset();
  }
  last_block_ = std::max(last_block_, arrival);
  for (Reader payload(block.payload); !payload.done();) {
    if (const auto frame = wire::read_frame(payload)) note(*frame);
  }
}

void Tap::note(const wire::ReportFrame& report) {
  BySection<Parts>& sections = parts_[report.version];
  Parts& parts = sections[report.section];
  if (parts.starts.insert(report.at).second) parts.bytes += report.bytes.size();
  parts.whole = parts.bytes == report.size;
  if (!std::ranges::all_of(sections, &Parts::whole)) return;
  whole_.insert(report.version);
  if (beacon_time_) newest_report_ = std::max(newest_report_, report.version);
}

void Tap::note(const wire::Frame& frame) {
  const auto lag = [&](Version version) { page_lag_ = static_cast<std::int64_t>(newest_report() - version); };
  if (const auto* page = std::get_if<wire::PageFrame>(&frame)) lag(page->version);
  if (const auto* rows = std::get_if<wire::RowsFrame>(&frame)) lag(rows->version);
  if (const auto* report = std::get_if<wire::ReportFrame>(&frame)) note(*report);
  if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame);
      beacon != nullptr && beacon->latest >= beacon_time_) {
    beacon_time_ = beacon->latest;
    cycle_ = beacon->cycle;
  }
}

}  // namespace kestrel::lab::simulate
