#include "server/broadcast/hot_disk.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kChoiceInterval = 30s;
constexpr std::size_t kMostRowsInFrame = 128;

}  // namespace

void HotDisk::replan(Instant now, const AirSettings& settings, double air, double market_bytes,
                     Duration cycle) {
  // Scattered records code less tightly than a page of neighbours.
  if (measured_ == 0)
    record_bytes_ = std::max(1.0, 1.5 * market_bytes / static_cast<double>(store_.record_count() + 1));
  const bool modelled = models_.count() == store_.schema().groups.size();
  // It carries fewer records rather than take more than a few of its usual periods, or much of a cycle.
  const Duration longest = std::max(settings.hot_period, cycle / 8);
  const std::size_t room =
      std::min(settings.hot_records, static_cast<std::size_t>(air * seconds(longest) / record_bytes_));
  // Records shrink once a group's rough first model has been replaced.
  const bool has_more_room = room > room_ + room_ / 16 || (room == settings.hot_records && room > room_);
  const bool guess_was_high = has_more_room && chosen_by_guess_ && measured_ > 0;
  if (modelled &&
      (guess_was_high || now - chosen_ > (hot_.ids().empty() || has_more_room ? 2s : kChoiceInterval))) {
    chosen_by_guess_ = measured_ == 0;
    hot_.choose(store_, settings.popular_keys, room_ = room);
    chosen_ = now;
  }
  const Duration period = std::max(
      settings.hot_period, from_seconds(static_cast<double>(hot_.ids().size()) * record_bytes_ / air));
  period_ = modelled && !hot_.ids().empty() && period * 3 / 2 < cycle ? std::optional(period) : std::nullopt;
}

double HotDisk::rate() const {
  return period_ ? static_cast<double>(hot_.ids().size()) * record_bytes_ / seconds(*period_) : 0;
}

FrameWork HotDisk::next(std::size_t target_bytes) {
  const std::vector<RecordId>& hot = hot_.ids();
  if (cursor_ >= hot.size()) cursor_ = 0;
  const auto wanted = static_cast<std::size_t>(static_cast<double>(target_bytes) / record_bytes_);
  const std::span ids = std::span(hot).subspan(
      cursor_, std::min(std::clamp<std::size_t>(wanted, 1, kMostRowsInFrame), hot.size() - cursor_));
  cursor_ += ids.size();
  std::vector<GroupCoder> coders;
  for (std::size_t group = 0; group < models_.count(); ++group)
    coders.emplace_back(store_, models_, static_cast<GroupIndex>(group));
  return {[rows = RowChoice(store_, {ids.begin(), ids.end()}), coders] { return write_rows(rows, coders); },
          static_cast<double>(ids.size()) * record_bytes_};
}

void HotDisk::coded(double expected_bytes, double bytes) {
  const double weight = std::max(0.02, 1 / static_cast<double>(++measured_));
  record_bytes_ = std::max(1.0, record_bytes_ * (1 + (bytes / expected_bytes - 1) * weight));
}

}  // namespace kestrel::broadcast
