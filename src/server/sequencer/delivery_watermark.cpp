#include "server/sequencer/delivery_watermark.h"

namespace kestrel::sequencer {

void ReportTally::receive(const wire::ReportFrame& frame) {
  newest_ = std::max(newest_, frame.version);
  if (frame.version <= watermark_.heard) return;
  Parts& parts = waiting_[frame.version];
  parts.wanted = frame.parts;
  parts.received.insert(frame.part);
  advance();
  if (waiting_.size() > kMostWaitingReports) waiting_.erase(waiting_.begin());
}

void ReportTally::merge(const DeliveryWatermark& other) {
  watermark_.merge(other);
  advance();
}

void ReportTally::advance() {
  while (!waiting_.empty()) {
    const auto& [version, parts] = *waiting_.begin();
    if (version == watermark_.heard + 1 && parts.received.size() == parts.wanted) ++watermark_.heard;
    if (version > watermark_.heard) return;
    waiting_.erase(waiting_.begin());
  }
}

}  // namespace kestrel::sequencer
