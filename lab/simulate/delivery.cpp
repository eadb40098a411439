#include "lab/simulate/delivery.h"

namespace kestrel::lab::simulate {
namespace {

// By the manual, a report may be given up once this much follows it.
constexpr std::size_t kMostAwaitedVersions = 14'336;
constexpr std::size_t kMostAwaitedBytes = 28 << 20;

}  // namespace

void Delivery::committed(Version version, std::size_t entry_bytes, const Batch& batch) {
  awaited_.push_back({entry_bytes, batch});
  awaited_bytes_ += entry_bytes;
  if (!batch.commands.empty()) awaited_changes_.push_back(version);
}

bool Delivery::has_report(Version version, const Tap& tap) const {
  return (tap.lineage() >= lineage_ && tap.has_report(version)) || reports_.has_repaired(version);
}

void Delivery::advance(const Tap& tap) {
  for (; !awaited_.empty(); awaited_.pop_front()) {
    if (!has_report(through_ + 1, tap)) {
      if (awaited_.size() <= kMostAwaitedVersions && awaited_bytes_ <= kMostAwaitedBytes) break;
      lost_[through_ + 1] = std::move(awaited_.front().batch);
    }
    ++through_;
    awaited_bytes_ -= awaited_.front().entry_bytes;
  }
  while (!awaited_changes_.empty() && awaited_changes_.front() <= through_) awaited_changes_.pop_front();
}

std::optional<Version> Delivery::first_awaited_change() const {
  return awaited_changes_.empty() ? std::nullopt : std::optional(awaited_changes_.front());
}

std::optional<std::string> Delivery::lacking(Version version, const Tap& tap,
                                             const Chronicle& chronicle) const {
  if (version > through_) return fmt::format("report {}", through_ + 1);
  const auto lost = lost_.find(version);
  if (lost == lost_.end() || has_report(version, tap)) return std::nullopt;
  const Layout layout(chronicle.schema());
  for (const Command command : lost->second.commands) {
    if (command.kind != Command::Kind::kSet || chronicle.row(command.key, version).empty()) continue;
    if (chronicle.channel_of(command.key, version) != channel_) continue;
    const std::optional<RecordId> id = chronicle.id_if_untouched(command.key, version, chronicle.head());
    for (const auto& [field, value] : command.fields) {
      if (id && !tap.evidence().vouches_for(layout.group_of(field), *id, version))
        return fmt::format("the page of {}, whose report was lost", command.key);
    }
  }
  return std::nullopt;
}

}  // namespace kestrel::lab::simulate
