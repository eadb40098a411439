#include "server/uplink/witness_doubt.h"

namespace kestrel::uplink {
namespace {

/// Time for a witness to repair an ordinary gap.
constexpr int kReviewsThatAReadLasts = 30;

}  // namespace

void WitnessDoubt::review(const failover::Reach& all) {
  ChannelSet read;
  ChannelSet unread;
  reports_.clear();
  for (const failover::WitnessReport& report : all.reports) {
    if (report.behind != behind_) continue;
    reports_.push_back(report);
    read |= report.read;
    unread |= report.unread;
  }
  // One server may reach only the deaf witness of a destination. An objection to the whole feed stands.
  if (!behind_.empty()) unread = unread - read;
  unread_ = (unread_ - read) | unread;
  if (!read.empty() || std::ranges::count(all.witnessed, behind_) > 0) awaits_first_word_ = false;
  lately_read_ |= read;
  for (const ChannelIndex channel : ChannelSet(lately_read_)) {
    int& reviews = reviews_since_read_[channel];
    reviews = read.has(channel) ? 0 : reviews + 1;
    if (reviews > kReviewsThatAReadLasts) lately_read_.remove(channel);
  }
}

ChannelSet WitnessDoubt::incomplete() const {
  ChannelSet read;
  ChannelSet whole;
  for (const failover::WitnessReport& report : reports_) {
    read |= report.read;
    for (const auto& [channel, version] : report.versions) {
      if (version > 0) whole.add(channel);
    }
  }
  return read - whole;
}

std::optional<Version> WitnessDoubt::version_read(Lineage lineage, ChannelIndex channel) const {
  std::optional<Version> newest = lately_read_.has(channel) ? std::optional<Version>(0) : std::nullopt;
  for (const failover::WitnessReport& report : reports_) {
    if (const auto own = report.versions.find(channel); own != report.versions.end())
      newest = std::max(newest.value_or(0), report.lineage == lineage ? own->second : 0);
  }
  return newest;
}

}  // namespace kestrel::uplink
