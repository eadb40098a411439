#include "terminal/cache/old_values.h"

#include <algorithm>

namespace kestrel::core {
namespace {

/// Two nodes of a map and a block of the heap.
constexpr std::size_t kBytesPerFrame = 200;

}  // namespace

void Coverage::add(Version after, Version through) {
  if (spans_.empty() || spans_.back().second < after) spans_.emplace_back(after, through);
  spans_.back().second = std::max(spans_.back().second, through);
}

Version Coverage::reach(Version after) const {
  const auto span = std::ranges::upper_bound(spans_, after, {}, &std::pair<Version, Version>::second);
  return span != spans_.end() && span->first <= after ? span->second : after;
}

void OldValues::take(const wire::HistoryFrame& frame, Version ring_tail) {
  can_bridge_ = can_bridge_ || frame.complete;
  groups_on_air_ = frame.groups;
  if (frame.through <= dropped_) return;
  if (!frame.entries.empty()) latest_entry_ = std::max(latest_entry_, frame.through);
  // A repeat is cut into frames differently from the first airing, and usually brings nothing new.
  const bool bridges = frame.complete && frame.after < ring_tail;
  Version reach = frame.after;
  auto earlier = runs_.upper_bound({frame.after, UINT64_MAX});
  if (earlier != runs_.begin()) --earlier;
  for (auto run = earlier; run != runs_.end() && run->first.after <= reach; ++run) {
    if (run->second.covers(kKeyGroup) && (frame.groups & ~run->second.groups) == 0 &&
        (run->first.complete || !bridges))
      reach = std::max(reach, run->first.through);
  }
  if (reach >= frame.through) return;

  // Most frames say only that there are no old values, and need not be kept.
  if (frame.entries.empty() && frame.parts == 1 && lengthen(frame)) return;
  const Span versions{frame.after, frame.through, frame.complete};
  // Two broadcasters may air one version in different groups or parts.
  if (const auto known = runs_.find(versions);
      known != runs_.end() && (known->second.groups != frame.groups || known->second.parts != frame.parts))
    erase(known);
  Run& run = runs_.try_emplace(versions, Run{frame.groups, frame.parts}).first->second;
  const auto [stored, is_new] = run.frames.try_emplace(frame.part);
  if (!is_new) return;
  wire::write_frame(stored->second, frame);
  stored->second.shrink_to_fit();
  bytes_ += stored->second.size() + kBytesPerFrame;
  ++generation_;
}

bool OldValues::lengthen(const wire::HistoryFrame& frame) {
  const auto later = runs_.lower_bound({frame.after});
  if (later == runs_.begin()) return false;
  const auto& [versions, run] = *std::prev(later);
  if (versions.through != frame.after || versions.complete != frame.complete || run.groups != frame.groups ||
      run.parts != 1 || runs_.contains({versions.after, frame.through, frame.complete}))
    return false;
  auto node = runs_.extract(std::prev(later));
  node.key().through = frame.through;
  runs_.insert(std::move(node));
  ++generation_;
  return true;
}

OldValues::Runs::iterator OldValues::erase(Runs::iterator run) {
  for (const auto& [part, frame] : run->second.frames) bytes_ -= frame.size() + kBytesPerFrame;
  return runs_.erase(run);
}

void OldValues::drop_through(Version version) {
  dropped_ = version;
  for (auto run = runs_.begin(); run != runs_.end() && run->first.after < version;)
    run = run->first.through <= version ? erase(run) : std::next(run);
}

void OldValues::shrink_to(std::size_t bytes) {
  while (bytes_ > bytes) erase(runs_.begin());
}

Coverage OldValues::coverage(GroupIndex group, bool complete) const {
  Coverage coverage;
  for (const auto& [versions, run] : runs_) {
    if (run.covers(group) && (versions.complete || !complete)) coverage.add(versions.after, versions.through);
  }
  return coverage;
}

void OldValues::each(GroupIndex group, Version after, Version through,
                     const std::function<void(Version, ByteView)>& visit) const {
  for (const auto& [versions, run] : runs_) {
    if (versions.after >= through) break;
    if (versions.through <= after || !run.covers(group)) continue;
    for (const auto& [part, bytes] : run.frames) {
      Reader in(bytes);
      const auto frame = std::get<wire::HistoryFrame>(wire::read_frame(in).value());
      for (const wire::HistoryFrame::Entry& entry : frame.entries) {
        if (entry.group == group && entry.version > after && entry.version <= through)
          visit(entry.version, entry.undo);
      }
    }
  }
}

}  // namespace kestrel::core
