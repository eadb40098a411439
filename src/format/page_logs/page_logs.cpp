#include "format/page_logs/page_logs.h"

namespace kestrel::page_logs {

PageLogs::Group& PageLogs::at(GroupIndex group) {
  groups_.resize(layout_.group_count());
  return groups_[group];
}

const PageLogs::Group& PageLogs::at(GroupIndex group) const {
  static const Group untouched;
  return group < groups_.size() ? groups_[group] : untouched;
}

// Logs under two anchors must be decoded to be joined, so it does not move often.
void PageLogs::choose_anchor(Version version, const Changes& changes) {
  constexpr Version kLeastStay = 1024;
  if (version < anchor_stays_until_) return;
  const auto best = static_cast<Anchor>(
      report_codec::anchor_for(changes, std::int64_t{anchor_} << kAnchorShift) >> kAnchorShift);
  if (std::exchange(anchor_, best) != best) anchor_stays_until_ = version + kLeastStay;
}

void PageLogs::write(const Edit& edit) {
  const GroupIndex group = layout_.group_of(edit.field);
  groups_[group].recent.add(edit);
}

void PageLogs::end_batch() {
  for (Group& group : groups_) version_bytes_ += group.recent.finish(version_);
}

void PageLogs::add(Version version, const Changes& changes) {
  groups_.resize(layout_.group_count());
  // The anchor cannot move within a batch.
  if (!changes.edits.empty() && !std::exchange(anchored_, true)) choose_anchor(version, changes);
  version_ = version;
  for (GroupIndex group = 0; Group & each : groups_)
    each.recent.use(anchor_, layout_.fields(group++).front());
  for (const RecordId id : changes.removals) {
    for (Group& group : groups_) group.recent.add({id, report_codec::kEveryField});
  }
  if (!changes.removals.empty()) end_batch();
  for (const auto& [id, row] : changes.listings) {
    for (FieldIndex field = 0; const Value& value : row) {
      if (has_value(value)) write({id, field, false, value});
      ++field;
    }
  }
  if (!changes.listings.empty()) end_batch();
  for (const Edit& edit : changes.edits) write(edit);
}

std::size_t PageLogs::finish() {
  end_batch();
  anchored_ = false;
  return std::exchange(version_bytes_, 0);
}

std::size_t PageLogs::settle(GroupIndex group, Version version, const LogShelves::Hooks& hooks) {
  auto& [recent, shelves] = at(group);
  const std::size_t growth = shelves.take(recent, version, layout_.fields(group).front(), hooks);
  recent.forget_up_to(version);
  return growth;
}

void PageLogs::tidy() {
  for (Group& group : groups_) group.shelves.tidy();
}

PageLog PageLogs::of(GroupIndex group, PageNumber page) const {
  const auto& [recent, shelves] = at(group);
  PageLog log{layout_.fields(group).front()};
  if (shelves.size(page) != 0) log.pieces.push_back(shelves.piece(page));
  recent.collect(page, shelves.since(page), log);
  return log;
}

PageLog PageLogs::after(GroupIndex group, PageNumber page, Version version) const {
  PageLog log{layout_.fields(group).front()};
  at(group).recent.collect(page, version, log);
  return log;
}

std::size_t PageLogs::recent_bytes() const {
  return index_bytes() + sum([](const Group& group) { return group.recent.edit_bytes(); });
}

std::size_t PageLogs::index_bytes() const {
  return sum([](const Group& group) { return group.recent.index_bytes(); });
}

std::size_t PageLogs::untidy_bytes() const {
  return sum([](const Group& group) { return group.shelves.untidy_bytes(); });
}

std::size_t PageLogs::shelved_bytes() const {
  return sum([](const Group& group) { return group.shelves.memory_bytes(); });
}

}  // namespace kestrel::page_logs
