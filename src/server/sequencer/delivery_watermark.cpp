#include "server/sequencer/delivery_watermark.h"

namespace kestrel::sequencer {

void ReportTally::receive(const wire::ReportFrame& frame) {
  newest_ = std::max(newest_, frame.version);
  if (frame.version <= watermark_.heard || frame.bytes.empty()) return;
  auto& sizes = waiting_[frame.version].sizes[frame.section];
  sizes.emplace(frame.at, frame.bytes.size());
  std::size_t bytes = 0;
  for (const auto& [at, size] : sizes) bytes += at == bytes ? size : 0;
  if (bytes == frame.size) receive(frame.section, frame.version);
  shed();
}

void ReportTally::receive(Section section, Version version) {
  if (version <= watermark_.heard) return;
  waiting_[version].whole[section] = true;
  advance();
  shed();
}

void ReportTally::shed() {
  if (waiting_.size() > kMostWaitingReports) waiting_.erase(std::prev(waiting_.end()));
}

void ReportTally::merge(const DeliveryWatermark& other) {
  watermark_.merge(other);
  advance();
}

void ReportTally::advance() {
  while (!waiting_.empty()) {
    const auto& [version, parts] = *waiting_.begin();
    if (version == watermark_.heard + 1 && parts.whole[kFirstSection] && parts.whole[kOtherSection])
      ++watermark_.heard;
    if (version > watermark_.heard) return;
    waiting_.erase(waiting_.begin());
  }
}

}  // namespace kestrel::sequencer
