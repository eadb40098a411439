#include "server/hearing.h"

namespace kestrel::server {

void ReportTally::receive(const ReportFrame& frame) {
  newest_ = std::max(newest_, frame.version);
  if (frame.version <= hearing_.heard) return;
  Parts& parts = waiting_[frame.version];
  parts.wanted = frame.parts;
  parts.received.insert(frame.part);
  advance();
  if (waiting_.size() > kMostWaitingReports) waiting_.erase(waiting_.begin());
}

void ReportTally::merge(const Hearing& other) {
  hearing_.merge(other);
  advance();
}

void ReportTally::advance() {
  while (!waiting_.empty()) {
    const auto& [version, parts] = *waiting_.begin();
    if (version == hearing_.heard + 1 && parts.received.size() == parts.wanted) ++hearing_.heard;
    if (version > hearing_.heard) return;
    waiting_.erase(waiting_.begin());
  }
}

}  // namespace kestrel::server
