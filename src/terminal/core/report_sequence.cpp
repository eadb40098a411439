#include "terminal/core/report_sequence.h"

#include <algorithm>

#include "base/record/limits.h"

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestSilence = 600ms;
/// How late a report may be without a second chance: reordering, or a second line that lags the first.
constexpr Duration kLateness = 500ms;
/// A replay is promised for as long as the monitors are deaf, but this terminal may have had a fade of its
/// own.
constexpr Duration kMostPatience = 12s;
constexpr std::size_t kMostParts = 1024;
constexpr std::size_t kBytesPerPart = 64;

}  // namespace

void ReportSequence::learn_of(Version version, Instant arrival) {
  if (version <= latest_known_) return;
  latest_known_ = version;
  last_news_ = arrival;
  known_since_.emplace(version, arrival);
}

void ReportSequence::offer(const wire::ReportFrame& frame, Instant arrival) {
  if (frame.version == 0 || frame.version <= applied_.value_or(0) || frame.parts > kMostParts) return;
  Waiting& report = waiting_[frame.version];
  if (report.parts.empty()) {
    report.parts.resize(frame.parts);
    waiting_bytes_ += frame.parts * kBytesPerPart;
  }
  if (frame.part >= report.parts.size() || !report.parts[frame.part].empty() || frame.bytes.empty()) return;
  report.parts[frame.part].assign(frame.bytes.begin(), frame.bytes.end());
  ++report.parts_here;
  waiting_bytes_ += frame.bytes.size();
  if (frame.version > latest_known_) last_news_ = arrival;
  if (missing() && frame.version == *applied_ + 1) mended_at_ = arrival;
  learn_of(frame.part + 1 == frame.parts ? frame.version : frame.version - 1, arrival);
  if (!applied_ && report.whole()) forget_through(frame.version - 1);
}

void ReportSequence::hear(const wire::BeaconFrame& beacon, Instant arrival) {
  report_interval_ = beacon.report_interval;
  repeat_delay_ = beacon.repeat_delay;
  beacon_at_ = arrival;
  learn_of(beacon.version, arrival);
}

std::optional<Bytes> ReportSequence::next() const {
  if (!applied_ || waiting_.empty()) return std::nullopt;
  const auto& [version, report] = *waiting_.begin();
  if (version != *applied_ + 1 || !report.whole()) return std::nullopt;
  Bytes commit;
  for (const Bytes& part : report.parts) Writer(commit).raw(part);
  return commit;
}

void ReportSequence::advance() { forget_through(applied_.value_or(0) + 1); }

void ReportSequence::forget_through(Version version) {
  applied_ = version;
  while (!waiting_.empty() && waiting_.begin()->first <= version) {
    for (const Bytes& part : waiting_.begin()->second.parts) waiting_bytes_ -= part.size() + kBytesPerPart;
    waiting_.erase(waiting_.begin());
  }
  known_since_.erase(known_since_.begin(), known_since_.upper_bound(version));
}

bool ReportSequence::skip_lost(Instant now) {
  if (!missing()) return false;
  const Version first_missed = *applied_ + 1;
  const auto resumes = std::ranges::find_if(waiting_.upper_bound(first_missed), waiting_.end(),
                                            [](const auto& entry) { return entry.second.whole(); });
  const auto& [noticed_at_version, noticed] = *known_since_.begin();
  const Duration patience = repeat_delay_ + kLateness;
  // The first missed version aired this long before the terminal heard again. Its second chance may be past.
  const double missed_seconds =
      static_cast<double>(noticed_at_version - first_missed) * seconds(report_interval_);
  // Only a beacon from after the gap can say so: one from before would not know of a replay.
  const bool past = missed_seconds > seconds(patience) && beacon_at_ >= noticed && mended_at_ < noticed;
  const Duration waited = now - std::max(noticed, mended_at_);
  const bool hopeless = past || waited > std::min(patience, kMostPatience);
  if (!hopeless && waiting_bytes_ <= most_waiting_bytes_) return false;
  forget_through(resumes != waiting_.end() ? resumes->first - 1 : latest_known_);
  return true;
}

bool ReportSequence::silent(Instant now) const {
  return applied_ && now - last_news_ > std::max(kShortestSilence, 6 * report_interval_);
}

}  // namespace kestrel::core
