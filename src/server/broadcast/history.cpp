#include "server/broadcast/history.h"

#include <numeric>

#include "format/wire/frames.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

/// A pass that has caught up waits this long, so that its frames are not mostly headers.
constexpr std::array<Duration, 2> kRests = {100ms, 500ms};
/// On a slow link the rests grow, so that each frame has this many bytes of air.
constexpr double kLeastFrameBytes = 96;
/// The second airing comes this share of a snapshot's life after the first. It then outlasts most fades, and
/// a snapshot that it rescues still has time to finish.
constexpr double kDelayInLife = 0.4;
/// Old values that would wait longer than this share of a snapshot's life for their air are given up, since a
/// snapshot would have no time left to use them.
constexpr double kLongestQueueInLife = 0.8;
/// They first wait this long, since their air may have failed only for a moment.
constexpr Duration kLeastWait = 2s;
/// One version in this many is coded whole on every server, to learn what old values take.
constexpr Version kSampleInterval = 37;
constexpr double kSampleMemory = 0.9;
/// A successor airs what its predecessor had not, which is seldom more than this.
constexpr Duration kStandbyReach = 3s;

}  // namespace

void History::committed(const Schema& schema, const Layout& layout, Version version,
                        const FlatChanges& changes, const BySection<std::size_t>& report_bytes, Instant now) {
  if (!schema_ || schema_->version != schema.version) schema_ = std::make_shared<const Schema>(schema);
  if (std::exchange(latest_, version) != version - 1) {
    entries_.clear();
    cursors_.fill({version - 1});
  }
  Entry& entry = entries_.emplace_back(
      Entry{.version = version, .committed = now, .groups = plan_.groups, .complete = plan_.complete});
  if (version % kSampleInterval == 0 && plan_.groups != 0) entry.sample_of = report_bytes;
  std::vector<report_codec::Undo> undo =
      report_codec::undo_of(layout, changes, entry.sample_of ? layout.all_groups() : plan_.groups);
  std::vector<report_codec::Undo> rest;
  if (entry.complete || entry.sample_of)
    rest = report_codec::undo_of(layout, changes, layout.all_groups(), true);
  const auto has_none = [](const auto& groups) {
    return std::ranges::all_of(groups, &report_codec::Undo::empty);
  };
  if (has_none(undo) && has_none(rest)) return;
  entry.code = [schema = schema_, undo = std::move(undo), rest = std::move(rest)]() mutable {
    std::vector<Part> parts;
    for (const bool implied : {false, true}) {
      for (GroupIndex group = 0; report_codec::Undo & old : std::exchange(implied ? rest : undo, {})) {
        for (Bytes& part : report_codec::encode_undo(*schema, group, std::move(old)))
          parts.push_back({group, std::move(part), implied});
        ++group;
      }
    }
    return parts;
  };
  if (sending_ || entry.sample_of) is_coded(entry);
}

bool History::is_coded(Entry& entry) {
  if (entry.code) entry.coding.emplace(executor_, std::exchange(entry.code, nullptr));
  if (!entry.coding) return true;
  if (!entry.coding->done()) return false;
  entry.parts = std::exchange(entry.coding, std::nullopt)->take();
  if (entry.sample_of) {
    for (const Section section : kSections) {
      sampled_old_[section] *= kSampleMemory;
      sampled_implied_[section] *= kSampleMemory;
      sampled_new_[section] =
          sampled_new_[section] * kSampleMemory + static_cast<double>((*entry.sample_of)[section]);
    }
    for (const Part& part : entry.parts) {
      BySection<double>& sampled = part.implied ? sampled_implied_ : sampled_old_;
      sampled[section_of(part.group)] += static_cast<double>(part.undo.size());
    }
  }
  entry.keep_only(entry.groups);
  return true;
}

std::span<const History::Part> History::Entry::parts_in(Pass pass) const {
  return {parts.begin(), pass == kRepeat ? parts.end() : std::ranges::find_if(parts, &Part::implied)};
}

std::size_t History::Entry::bytes(Pass pass) const {
  const std::span<const Part> airing = parts_in(pass);
  return std::transform_reduce(airing.begin(), airing.end(), std::size_t{0}, std::plus(),
                               [](const Part& part) { return part.undo.size(); });
}

void History::Entry::keep_only(GroupSet kept) {
  groups &= kept;
  std::erase_if(parts, [&](const Part& part) {
    return (groups & only(part.group)) == 0 || (part.implied && !complete);
  });
}

double History::backlog() const {
  double bytes = 0;
  for (Version version = std::max(cursors_[kFirstAiring].version, oldest()); version < latest_; ++version)
    bytes += static_cast<double>(entries_[version - oldest()].bytes(kFirstAiring));
  return bytes;
}

std::optional<double> History::bytes_of_last_second(Instant now) const {
  if (!sending_) return std::nullopt;
  double bytes = 0;
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && now - entry->committed < 1s; ++entry) {
    // The newest version is usually still being coded.
    const bool is_late = (entry->code || entry->coding) && entry != entries_.rbegin();
    if (is_late || entry->groups != ~GroupSet{0}) return std::nullopt;
    bytes += static_cast<double>(entry->bytes(kFirstAiring));
  }
  return bytes;
}

Version History::version_at(Instant time) const {
  return oldest() + (std::ranges::upper_bound(entries_, time, {}, &Entry::committed) - entries_.begin());
}

void History::shorten_queue(double most_bytes, Instant now) {
  Cursor& first = cursors_[kFirstAiring];
  const auto is_too_long = [&] {
    return first.version < version_at(now - kLeastWait) && backlog() > most_bytes;
  };
  gave_up_ = first.version < expired_ || is_too_long();
  if (first.version < expired_) first = {latest_};
  for (const GroupSet kept : {groups_of(kFirstSection), only(kKeyGroup)}) {
    if (!is_too_long()) return;
    // After a replay the repeat may be among these versions too.
    for (Cursor& cursor : cursors_) cursor.part = cursor.version >= first.version ? 0 : cursor.part;
    for (Version version = std::max(first.version, oldest()); version < latest_; ++version)
      entries_[version - oldest()].keep_only(kept);
  }
  if (is_too_long()) first = {latest_};
}

void History::follow(const HistoryPlan& plan, Duration life, bool sending, Instant now) {
  plan_ = plan;
  sending_ = sending;
  delayed_ = version_at(now - from_seconds(seconds(life) * kDelayInLife));
  expired_ = version_at(now - life);
  Cursor& first = cursors_[kFirstAiring];
  if (!sending || plan.groups == 0) first = {latest_};
  shorten_queue(plan.air * seconds(life) * kLongestQueueInLife, now);
  Cursor& repeat = cursors_[kRepeat];
  if (plan.repeat_air > 0) repeating_at_ = latest_;
  if (!sending || !will_repeat()) repeat = {delayed_};
  if (repeat.version < expired_) repeat = {expired_};
  const Version unneeded = std::min(airs_after(), version_at(now - kStandbyReach));
  while (oldest() < unneeded) entries_.pop_front();
  for (Entry& entry : entries_) {
    if (sending || entry.sample_of) is_coded(entry);
  }
}

void History::resume_after(Version version) {
  cursors_[kFirstAiring] = {std::clamp(version, std::max(oldest(), expired_), latest_)};
  for (Entry& entry : entries_)
    entry.aired = entry.version <= cursors_[kFirstAiring].version ? Instant() : Instant::max();
}

Version History::aired_by(Instant time) const {
  const auto unsure = std::ranges::find_if(entries_.rbegin(), entries_.rend(),
                                           [&](const Entry& entry) { return entry.aired < time; });
  return unsure == entries_.rend() ? oldest() : unsure->version;
}

Bytes History::write(Pass pass, Version through, std::size_t target_bytes) {
  Cursor& cursor = cursors_[pass];
  auto entry = entries_.begin() + static_cast<std::ptrdiff_t>(cursor.version - oldest());
  const auto is_complete = [&] { return pass == kRepeat && entry->complete; };
  wire::HistoryFrame frame{
      .after = cursor.version, .through = cursor.version, .groups = entry->groups, .complete = is_complete()};
  if (const std::span<const Part> parts = entry->parts_in(pass);
      cursor.part > 0 || (parts.size() > 1 && entry->bytes(pass) > target_bytes)) {
    const Part& part = parts[cursor.part];
    frame.through = entry->version;
    frame.part = cursor.part;
    frame.parts = static_cast<std::uint32_t>(parts.size());
    frame.entries = {{entry->version, part.group, part.undo}};
  }
  for (std::size_t bytes = 0; frame.parts == 1 && frame.through < through; ++entry) {
    if (!is_coded(*entry) || entry->groups != frame.groups || is_complete() != frame.complete) break;
    bytes += entry->bytes(pass);
    if (bytes > target_bytes && frame.through > frame.after) break;
    for (const Part& part : entry->parts_in(pass))
      frame.entries.push_back({entry->version, part.group, part.undo});
    frame.through = entry->version;
  }
  cursor.part = (frame.part + 1) % frame.parts;
  if (cursor.part == 0) cursor.version = frame.through;
  Bytes bytes;
  wire::write_frame(bytes, frame);
  return bytes;
}

std::optional<Bytes> History::next(Pass pass, Instant now, std::size_t target_bytes) {
  const double air = pass == kRepeat ? plan_.repeat_air : plan_.air;
  Cursor& cursor = cursors_[pass];
  if (air <= 0 || now - cursor.rested < std::max(kRests[pass], from_seconds(kLeastFrameBytes / air)))
    return std::nullopt;
  const Version through = pass == kFirstAiring ? latest_ : std::min(delayed_, cursors_[kFirstAiring].version);
  if (cursor.version < oldest()) cursor = {oldest()};
  const Version after = cursor.version;
  if (after >= through || !is_coded(entries_[after - oldest()])) return std::nullopt;
  Bytes frame = write(pass, through, target_bytes);
  for (Version version = after; pass == kFirstAiring && version < cursor.version; ++version)
    entries_[version - oldest()].aired = now;
  // The newest version is usually still being coded.
  if (cursor.part == 0 && cursor.version + (pass == kFirstAiring ? 1 : 0) >= through) cursor.rested = now;
  return frame;
}

Version History::airs_after() const {
  const Version first = cursors_[kFirstAiring].version;
  if (!will_repeat()) return first;
  return std::max(oldest(), std::min({first, cursors_[kRepeat].version, delayed_}));
}

}  // namespace kestrel::broadcast
