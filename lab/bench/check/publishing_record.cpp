#include "lab/bench/check/publishing_record.h"

namespace kestrel::lab::check {
namespace {

constexpr Duration kOnAirWithin = std::chrono::seconds(10);
constexpr std::size_t kRefusalsNamed = 8;

}  // namespace

PublishingRecord::PublishingRecord(const std::filesystem::path& publisher_log, const AirRecord& air,
                                   Findings& findings)
    : air_(air) {
  recording::read_events(
      publisher_log, [&](const recording::BatchEnded& batch) { add(batch, findings); },
      [this](const recording::ReadBack& read) { read_backs_.push_back(read); });
}

void PublishingRecord::add(const recording::BatchEnded& batch, Findings& findings) {
  updates_ += batch.records;
  if (!batch.refusal.empty() || batch.outcome == recording::BatchEnded::Outcome::kGivenUp) {
    refused_ += batch.records;
    const bool named = refusals_.size() < kRefusalsNamed || refusals_.contains(batch.refusal);
    refusals_[named ? batch.refusal : "others"] += batch.records;
  }
  if (batch.outcome == recording::BatchEnded::Outcome::kGivenUp) given_up_ += batch.records;
  if (batch.outcome == recording::BatchEnded::Outcome::kUnknown) ++unknown_;
  if (batch.outcome != recording::BatchEnded::Outcome::kAcknowledged) return;

  const std::pair place(batch.version, batch.position);
  if (!receipts_.empty() && place <= last_place_) {
    findings.broke(Promise::kNoRewind, batch.at,
                   fmt::format("line {} was acknowledged as {}.{}, after {}.{}", batch.line + 1, place.first,
                               place.second, last_place_.first, last_place_.second));
  }
  last_place_ = place;
  const recording::Time aired = air_.aired(batch.version);
  if (aired > batch.at + kOnAirWithin || aired < batch.sent) {
    findings.broke(
        Promise::kSavedAndAired, batch.at,
        fmt::format("line {} was acknowledged in version {}, which {}", batch.line + 1, batch.version,
                    aired < batch.sent ? "had aired before it was sent" : "did not air in 10 s"));
  } else {
    time_to_air_.add(aired - batch.sent);
  }
  acknowledgement_.add(batch.at - batch.sent);
  lateness_.add(batch.sent - batch.due);
  receipts_.push_back({batch.line, batch.version, batch.records, batch.sent, batch.at});
}

bool PublishingRecord::accounts_for(std::uint64_t version) const {
  return all_known() || version < last_place_.first;
}

recording::Time PublishingRecord::committed_by(std::uint64_t version) const {
  const auto receipt = std::ranges::lower_bound(receipts_, version, {}, &Receipt::version);
  return std::min(air_.first_seen(version),
                  receipt == receipts_.end() ? recording::Time::max() : receipt->acknowledged);
}

void PublishingRecord::describe(Result& result) const {
  constexpr Duration kUnit = std::chrono::milliseconds(1);
  result["ack_ms"] = acknowledgement_.summary(kUnit);
  result["refused_share"] = share(refused_, updates_);
  result["publishing"] = {{"updates", updates_},
                          {"batches_acknowledged", receipts_.size()},
                          {"batches_of_unknown_outcome", unknown_},
                          {"given_up_share", share(given_up_, updates_)},
                          {"refusals", refusals_},
                          {"sent_late_ms", lateness_.summary(kUnit)},
                          {"send_to_air_ms", time_to_air_.summary(kUnit)},
                          {"records_read_back", read_backs_.size()}};
}

}  // namespace kestrel::lab::check
