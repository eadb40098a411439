#include "lab/simulate/tap.h"

namespace kestrel::lab::simulate {

std::optional<wire::Block> Tap::hear(ByteView datagram, Time now) {
  const auto block = receiver_.receive(datagram, Instant(now));
  if (!block || block->label.lineage < lineage_) return block;
  receiver_.expire(Instant(now));
  if (block->label.lineage > lineage_) {
    lineage_ = block->label.lineage;
    parts_.clear();
    whole_.clear();
    newest_report_ = 0;
    beacon_time_.reset();
  }
  last_block_ = now;
  for (Reader payload(block->payload); !payload.done();) {
    if (const auto frame = wire::read_frame(payload)) note(*frame);
  }
  return block;
}

void Tap::note(const wire::Frame& frame) {
  const auto lag = [&](Version version) { page_lag_ = static_cast<std::int64_t>(newest_report() - version); };
  if (const auto* page = std::get_if<wire::PageFrame>(&frame)) lag(page->version);
  if (const auto* rows = std::get_if<wire::RowsFrame>(&frame)) lag(rows->version);
  if (const auto* report = std::get_if<wire::ReportFrame>(&frame)) {
    auto& parts = parts_[report->version];
    parts.insert(report->part);
    if (parts.size() < report->parts) return;
    whole_.insert(report->version);
    if (beacon_time_) newest_report_ = std::max(newest_report_, report->version);
  }
  if (const auto* beacon = std::get_if<wire::BeaconFrame>(&frame);
      beacon != nullptr && beacon->latest >= beacon_time_) {
    beacon_time_ = beacon->latest;
    cycle_ = beacon->cycle;
  }
}

}  // namespace kestrel::lab::simulate
