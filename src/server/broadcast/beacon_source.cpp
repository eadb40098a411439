#include "server/broadcast/beacon_source.h"

#include "base/record/limits.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestInterval = 250ms;
constexpr Duration kLongestUsualInterval = 2s;
/// Of the air. Beacons slow down to stay within it, as far as the longest usual interval.
constexpr double kUsualShare = 0.02;
/// The most of the air that the schema takes, and the most that the rest of the beacon does.
constexpr double kMostShare = 0.08;
/// The same while a new schema is on its first airing.
constexpr double kMostHurriedShare = 0.25;
/// Reports wait behind a beacon, and monitors must go on hearing them.
constexpr Duration kLongestBeacon = 150ms;
/// The schema gets this much of a beacon's air, however many groups the rest of it describes.
constexpr Duration kShortestPart = kLongestBeacon / 2;
/// With the rest of its block, this fits the seals of the smallest packets.
constexpr std::size_t kMostSchemaPart = 14'000;
/// A terminal that has missed more starts of all the servers than this reloads, unless the monitors did too.
constexpr std::ptrdiff_t kLatestAncestors = 3;

}  // namespace

std::vector<Ancestor> ancestors_to_name(std::vector<Ancestor> ancestors, Version heard) {
  // One that committed nothing has not aired, and no terminal keeps a cache of one that has no name.
  const auto idle = std::ranges::unique(ancestors, {}, &Ancestor::last);
  ancestors.erase(idle.begin(), idle.end());
  std::erase_if(ancestors, [](const Ancestor& each) { return each.name == 0; });
  const auto last_heard = std::ranges::lower_bound(ancestors, heard, {}, &Ancestor::last);
  std::vector<Ancestor> named;
  for (auto each = ancestors.begin(); each != ancestors.end(); ++each) {
    if (each == last_heard || ancestors.end() - each <= kLatestAncestors) named.push_back(*each);
  }
  return named;
}

void BeaconSource::change_schema(const Schema& schema) {
  if (schema.version != schema_.version + 1) field_counts_.clear();
  if (field_counts_.empty() || field_counts_.back().fields != schema.fields.size())
    field_counts_.push_back({schema.version, schema.fields.size()});
  schema_ = wire::whole_schema(schema);
  next_at_ = 0;
  unaired_bytes_ = schema_.size;
  hasten();
}

void BeaconSource::overheard(const wire::BeaconFrame& beacon) {
  if (beacon.schema.version != schema_.version || beacon.schema.size != schema_.size) return;
  aired(beacon.schema);
  const std::vector<wire::FieldCount>& counts = beacon.field_counts;
  if (!counts.empty() && !field_counts_.empty() &&
      counts.front().schema_version < field_counts_.front().schema_version)
    field_counts_ = counts;
}

void BeaconSource::aired(const wire::SchemaPart& part) {
  const std::size_t end = part.at + part.bytes.size();
  next_at_ = static_cast<std::uint32_t>(end < part.size ? end : 0);
  unaired_bytes_ -= std::min(unaired_bytes_, part.bytes.size());
}

BeaconSource::Pace BeaconSource::pace(double rate) const {
  const auto time_for = [&](std::size_t bytes, double share) {
    return from_seconds(static_cast<double>(bytes) / (rate * share));
  };
  const bool hurried = unaired_bytes_ > 0;
  const double share = hurried ? kMostHurriedShare : kMostShare;
  const Duration usual = std::clamp(time_for(other_bytes_ + schema_.size, kUsualShare), kShortestInterval,
                                    kLongestUsualInterval);
  const Duration interval = std::max(hurried ? kShortestInterval : usual, time_for(other_bytes_, share));
  const Duration longest_part = std::max(kLongestBeacon - time_for(other_bytes_, 1), kShortestPart);
  const double part_bytes = rate * std::min(seconds(interval) * share, seconds(longest_part));
  return {interval, std::min(static_cast<std::size_t>(part_bytes) + 1, kMostSchemaPart)};
}

void BeaconSource::write(wire::BeaconFrame beacon, double rate, Instant now, Bytes& payload) {
  if (!field_counts_.empty() && field_counts_.front().schema_version < schema_.version)
    beacon.field_counts = field_counts_;
  beacon.ancestors = ancestors_;
  Bytes without_schema;
  wire::write_frame(without_schema, beacon);
  other_bytes_ = without_schema.size();

  const Pace next = pace(rate);
  const ByteView rest = ByteView(schema_.bytes).subspan(next_at_);
  const ByteView part = rest.first(std::min(rest.size(), next.part_bytes));
  beacon.schema = {schema_.version, schema_.size, next_at_, {part.begin(), part.end()}};
  wire::write_frame(payload, beacon);
  aired(beacon.schema);
  due_ = now + next.interval;
}

double BeaconSource::share(double rate) const {
  const Pace next = pace(rate);
  const std::size_t bytes = other_bytes_ + std::min<std::size_t>(next.part_bytes, schema_.size);
  return static_cast<double>(bytes) / seconds(next.interval) / rate;
}

Duration BeaconSource::schema_delay(double rate) const {
  const Pace next = pace(rate);
  return next.interval * static_cast<Duration::rep>(unaired_bytes_ / next.part_bytes);
}

}  // namespace kestrel::broadcast
