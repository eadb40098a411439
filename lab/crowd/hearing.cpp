#include "lab/crowd/hearing.h"

namespace kestrel::lab::crowd {
namespace {

void set_open(std::vector<Gap>& gaps, bool open, Duration now) {
  const bool was_open = !gaps.empty() && gaps.back().open.end == kNever;
  if (open && !was_open) gaps.push_back({{now}});
  if (!open && was_open) gaps.back().open.end = now;
}

/// Runs the shipped solver on one stream's coefficients, without their bytes. It takes the cache to hold
/// every page.
class StreamModel {
 public:
  /// It sets the time of each row that it solves for.
  explicit StreamModel(std::map<std::uint64_t, Duration>& lost) : lost_(lost) {
    for (const auto& [row, at] : lost) missing_.push_back(row);
  }

  void take(const AirMap::BulkStream::Sum& sum, Duration at) {
    const std::uint64_t end = sum.rows.end();
    const auto oldest = std::ranges::lower_bound(missing_, sum.rows.first());
    const auto newer = std::ranges::lower_bound(missing_, end);
    if ((newer - oldest) >> sum.rows.class_bits() > sum.most_unknowns * 3 / 2) return;
    terms_.clear();
    for (const std::uint64_t row : std::ranges::subrange(oldest, newer)) {
      if (const std::uint8_t factor = sum.rows.factor_of(row); factor != 0) terms_.push_back({{row}, factor});
    }
    if (terms_.empty()) return;
    repair::LinearSystem& system = systems_[{sum.rows.class_bits(), sum.rows.row_class()}];
    longest_ = std::max(longest_, end - sum.rows.first());
    system.forget_before(end - std::min(end, longest_ * 3 / 2));
    for (const auto& [unknown, bytes] : system.add(terms_, {})) {
      if (lost_.at(unknown.row) != kNever) continue;
      lost_.at(unknown.row) = at;
      missing_.erase(std::ranges::lower_bound(missing_, unknown.row));
    }
  }

 private:
  std::map<std::uint64_t, Duration>& lost_;
  std::deque<std::uint64_t> missing_;
  std::map<std::pair<std::uint8_t, std::uint8_t>, repair::LinearSystem> systems_;
  std::vector<repair::LinearSystem::Term> terms_;
  std::uint64_t longest_ = 0;
};

}  // namespace

void Hearing::observe(core::Gap gap, Duration now) {
  set_open(gaps[kFirstSection], gap == core::Gap::kBoth, now);
  set_open(gaps[kOtherSection], gap != core::Gap::kNone, now);
  record.observe(gap, {.now = Instant(now)});
}

void Hearing::skipped(Section section, const Skip& skip) {
  skips[section].push_back(skip);
  record.skipped(section, {.now = Instant(skip.at)});
  for (const Section each : std::span(kSections).subspan(section)) {
    set_open(gaps[each], true, skip.at);
    gaps[each].back().abandoned = true;
  }
}

void Hearing::mend_rows(const AirMap& air, const LostPackets& lost) {
  if (std::ranges::all_of(skips, &std::vector<Skip>::empty)) return;
  std::vector<bool> unusable(air.packets.size());
  for (const std::uint32_t place : lost) unusable[place] = true;
  const auto never_had =
      air.manifests.never_had([&](std::uint32_t place) -> bool { return unusable[place]; });
  for (std::size_t place = 0; place < unusable.size() && !never_had.empty(); ++place) {
    if (std::ranges::binary_search(never_had, air.packets[place].manifest)) unusable[place] = true;
  }
  for (const AirMap::BulkStream& stream : air.streams) {
    std::map<std::uint64_t, Duration>& rows = lost_rows.emplace_back();
    for (const auto& [row, place] : stream.rows) {
      if (unusable[place]) rows.emplace_hint(rows.end(), row, kNever);
    }
    StreamModel model(rows);
    for (const AirMap::BulkStream::Sum& sum : stream.sums) {
      if (!unusable[sum.place]) model.take(sum, air.arrivals[sum.place]);
    }
  }
}

Duration Hearing::arrival(const AirMap::Chance& chance) const {
  const std::map<std::uint64_t, Duration>& rows = lost_rows[chance.stream];
  Duration at = chance.at;
  for (auto row = rows.lower_bound(chance.first_row); row != rows.end() && row->first <= chance.last_row;
       ++row)
    at = std::max(at, row->second);
  return at;
}

LostPackets draw_losses(const AirMap& air, workload::Weather weather, Duration from, Duration zero) {
  const std::uint32_t first = air.first_packet_at(from);
  LostPackets lost = weather.losses_among(std::span(air.arrivals).subspan(first), zero);
  for (std::uint32_t& place : lost) place += first;
  return lost;
}

core::Gap gap_of(bool silent, const BySection<Version>& taken, Version latest_sent) {
  if (silent || taken[kFirstSection] < latest_sent) return core::Gap::kBoth;
  return taken[kOtherSection] < latest_sent ? core::Gap::kOtherSection : core::Gap::kNone;
}

}  // namespace kestrel::lab::crowd
