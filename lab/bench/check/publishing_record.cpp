#include "lab/bench/check/publishing_record.h"

namespace kestrel::lab::check {
namespace {

constexpr Duration kOnAirWithin = std::chrono::seconds(10);
constexpr std::size_t kRefusalsNamed = 8;

std::pair<std::uint64_t, std::uint64_t> place_of(const PublishingRecord::Receipt& receipt) {
  return {receipt.version, receipt.position};
}

void went_back(const PublishingRecord::Receipt& receipt, const PublishingRecord::Receipt& before,
               Findings& findings) {
  findings.broke(Promise::kNoRewind, receipt.acknowledged,
                 fmt::format("line {} was acknowledged as {}.{}, after {}.{}", receipt.line + 1,
                             receipt.version, receipt.position, before.version, before.position));
}

}  // namespace

PublishingRecord::PublishingRecord(const std::filesystem::path& publisher_log, const ChannelAirs& air,
                                   Findings& findings)
    : air_(air) {
  recording::read_events(
      publisher_log, [&](const recording::BatchEnded& batch) { add(batch, findings); },
      [this](const recording::PublisherStopped& stopped) {
        publishers_.try_emplace(stopped.publisher);
        never_sent_ += stopped.updates_due;
        behind_ = std::max(behind_, stopped.behind);
      },
      [this](const recording::ReadBack& read) { read_backs_.push_back(read); });
  for (const auto& [number, publisher] : publishers_) {
    if (publisher.has_unknown)
      known_below_ = std::min(known_below_, publisher.last.value_or(Receipt()).version);
  }
  std::ranges::stable_sort(receipts_, {}, place_of);
  judge_order(findings);
  judge_airing(findings);
}

void PublishingRecord::add(const recording::BatchEnded& batch, Findings& findings) {
  using enum recording::BatchEnded::Outcome;
  Publisher& publisher = publishers_[batch.publisher];
  updates_ += batch.records;
  last_outcome_ = std::max(last_outcome_, batch.at);
  behind_ = std::max(behind_, (batch.outcome == kAcknowledged ? batch.left : batch.at) - batch.due);
  if (!batch.refusal.empty() || batch.outcome == kGivenUp) {
    refused_ += batch.records;
    const bool named = refusals_.size() < kRefusalsNamed || refusals_.contains(batch.refusal);
    refusals_[named ? batch.refusal : "others"] += batch.records;
  }
  if (batch.outcome == kGivenUp) given_up_ += batch.records;
  if (batch.outcome == kUnknown) {
    ++unknown_;
    publisher.has_unknown = true;
  }
  if (batch.outcome != kAcknowledged) return;

  const Receipt& receipt = receipts_.emplace_back(
      Receipt{batch.line, batch.version, batch.position, batch.records, batch.sent, batch.at});
  if (publisher.last && place_of(receipt) <= place_of(*publisher.last))
    went_back(receipt, *publisher.last, findings);
  publisher.last = receipt;
  acknowledgement_.add(batch.at - batch.sent);
  lateness_.add(batch.sent - batch.due);
}

// Across publishers, no two batches share a place, and none comes before one that was acknowledged by the
// time that it was sent.
void PublishingRecord::judge_order(Findings& findings) {
  first_acknowledged_from_.resize(receipts_.size());
  const Receipt* first = nullptr;
  for (std::size_t index = receipts_.size(); index-- > 0;) {
    const Receipt& receipt = receipts_[index];
    if (first != nullptr && publishers_.size() > 1) {
      if (first->acknowledged < receipt.sent) went_back(receipt, *first, findings);
      if (place_of(receipts_[index + 1]) == place_of(receipt))
        went_back(receipts_[index + 1], receipt, findings);
    }
    if (first == nullptr || receipt.acknowledged < first->acknowledged) first = &receipt;
    first_acknowledged_from_[index] = first->acknowledged;
  }
}

void PublishingRecord::judge_airing(Findings& findings) {
  std::optional<std::uint64_t> version;
  recording::Time first;
  recording::Time aired;
  for (const Receipt& receipt : receipts_) {
    if (std::exchange(version, receipt.version) != receipt.version)
      std::tie(first, aired) = air_.aired(receipt.version);
    if (aired <= receipt.acknowledged + kOnAirWithin && first >= receipt.sent) {
      time_to_air_.add(aired - receipt.sent);
      continue;
    }
    findings.broke(
        Promise::kSavedAndAired, receipt.acknowledged,
        fmt::format("line {} was acknowledged in version {}, which {}", receipt.line + 1, receipt.version,
                    first < receipt.sent ? "had aired before it was sent" : "did not air in 10 s"));
  }
}

recording::Time PublishingRecord::committed_by(std::uint64_t version) const {
  const auto receipt = std::ranges::lower_bound(receipts_, version, {}, &Receipt::version);
  return std::min(air_.first_seen(version), receipt == receipts_.end()
                                                ? recording::Time::max()
                                                : first_acknowledged_from_[receipt - receipts_.begin()]);
}

Duration PublishingRecord::longest_gap() const {
  std::vector<recording::Time> times = {last_outcome_};
  std::ranges::transform(receipts_, std::back_inserter(times), &Receipt::acknowledged);
  std::ranges::sort(times);
  Duration longest{};
  for (std::size_t index = 1; index < times.size(); ++index)
    longest = std::max(longest, times[index] - times[index - 1]);
  return longest;
}

void PublishingRecord::describe(Result& result, recording::Time start, recording::Time end) const {
  constexpr Duration kUnit = std::chrono::milliseconds(1);
  std::uint64_t taken = 0;
  for (const Receipt& receipt : receipts_) taken += receipt.acknowledged <= end ? receipt.records : 0;
  const double run_s = seconds(std::max(end - start, kUnit));
  result["ack_ms"] = acknowledgement_.summary(kUnit);
  result["refused_share"] = share(refused_, updates_);
  result["publishing"] = {{"publishers", publishers_.size()},
                          {"updates", updates_},
                          {"updates_never_sent", never_sent_},
                          {"taken_per_s", static_cast<double>(taken) / run_s},
                          {"behind_s", seconds(behind_)},
                          {"longest_ack_gap_s", seconds(longest_gap())},
                          {"batches_acknowledged", receipts_.size()},
                          {"batches_of_unknown_outcome", unknown_},
                          {"given_up_share", share(given_up_, updates_)},
                          {"refusals", refusals_},
                          {"sent_late_ms", lateness_.summary(kUnit)},
                          {"send_to_air_ms", time_to_air_.summary(kUnit)},
                          {"records_read_back", read_backs_.size()}};
}

}  // namespace kestrel::lab::check
