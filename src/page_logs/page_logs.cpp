#include "page_logs/page_logs.h"

namespace kestrel {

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
  const auto best =
      static_cast<Anchor>(anchor_for(changes, std::int64_t{anchor_} << kAnchorShift) >> kAnchorShift);
  if (std::exchange(anchor_, best) != best) anchor_stays_until_ = version + kLeastStay;
}

std::size_t PageLogs::add(Version version, const Changes& changes) {
  choose_anchor(version, changes);
  groups_.resize(layout_.group_count());
  const auto add_to = [&](GroupIndex group, const Edit& edit) {
    groups_[group].recent.add(edit, {std::int64_t{anchor_} << kAnchorShift, layout_.fields(group).front()});
  };
  for (PageEdits page(changes); page.next();) {
    for (const Edit& edit : page.edits()) {
      if (edit.field != kEveryField) {
        add_to(layout_.group_of(edit.field), edit);
        continue;
      }
      for (GroupSet all = layout_.all_groups(); all != 0;) add_to(take_lowest(all), edit);
    }
  }
  std::size_t bytes = 0;
  for (Group& group : groups_) bytes += group.recent.finish(version, anchor_);
  return bytes;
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

std::size_t PageLogs::shelved_bytes() const {
  return sum([](const Group& group) { return group.shelves.memory_bytes(); });
}

}  // namespace kestrel
