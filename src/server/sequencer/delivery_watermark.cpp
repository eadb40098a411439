#include "server/sequencer/delivery_watermark.h"

namespace kestrel::sequencer {

bool ReportTally::Parts::whole() const {
  const auto both = [](const BySection<bool>& has) { return has[kFirstSection] && has[kOtherSection]; };
  return both(in_blocks) || both(in_streams);
}

void ReportTally::receive(const wire::ReportFrame& frame) {
  newest_ = std::max(newest_, frame.version);
  if (frame.version <= watermark_.heard || frame.bytes.empty()) return;
  Parts& parts = waiting_[frame.version];
  auto& sizes = parts.sizes[frame.section];
  sizes.emplace(frame.at, frame.bytes.size());
  std::size_t bytes = 0;
  for (const auto& [at, size] : sizes) bytes += at == bytes ? size : 0;
  if (bytes == frame.size) parts.in_blocks[frame.section] = true;
  advance();
  shed();
}

void ReportTally::receive(Section section, Version version) {
  if (version <= watermark_.heard) return;
  waiting_[version].in_streams[section] = true;
  advance();
  shed();
}

bool ReportTally::lacks(Section section, Version version) const {
  const auto parts = waiting_.find(version);
  return version > watermark_.heard &&
         (parts == waiting_.end() || !(parts->second.whole() || parts->second.in_streams[section]));
}

void ReportTally::forget_halves() {
  for (auto& [version, parts] : waiting_) {
    if (!parts.whole()) parts.in_streams = {};
  }
}

void ReportTally::forget(Section section, Version version) {
  const auto found = waiting_.find(version);
  if (found == waiting_.end()) return;
  Parts& parts = found->second;
  parts.sizes[section].clear();
  parts.in_blocks[section] = parts.in_streams[section] = false;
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
    if (version == watermark_.heard + 1 && parts.whole()) ++watermark_.heard;
    if (version > watermark_.heard) return;
    waiting_.erase(waiting_.begin());
  }
}

}  // namespace kestrel::sequencer
