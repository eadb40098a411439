// A schema's groups, indexed for the code that handles every edit.
#pragma once

#include <array>
#include <bit>
#include <span>

#include "base/record/changes.h"
#include "base/record/limits.h"
#include "base/record/schema.h"

namespace kestrel {
inline namespace record {

/// One bit for each group.
using GroupSet = std::uint64_t;
static_assert(kMaxGroups <= 64);

constexpr GroupSet only(std::size_t group) { return GroupSet{1} << group; }

/// Removes the lowest group from a set that is not empty.
constexpr GroupIndex take_lowest(GroupSet& groups) {
  const auto group = static_cast<GroupIndex>(std::countr_zero(groups));
  groups &= groups - 1;
  return group;
}

class Layout {
 public:
  Layout() = default;
  explicit Layout(const Schema& schema) : groups_(schema.groups), group_by_field_(schema.group_by_field()) {
    for (const Field& field : schema.fields) textual_.push_back(is_textual(field.type));
    places_.resize(schema.fields.size());
    for (const std::vector<FieldIndex>& group : groups_) {
      for (std::size_t place = 0; place < group.size(); ++place)
        places_[group[place]] = static_cast<FieldIndex>(place);
    }
  }

  [[nodiscard]] std::size_t group_count() const { return groups_.size(); }
  [[nodiscard]] std::size_t field_count() const { return group_by_field_.size(); }
  [[nodiscard]] const std::vector<FieldIndex>& fields(GroupIndex group) const { return groups_[group]; }
  [[nodiscard]] GroupIndex group_of(FieldIndex field) const { return group_by_field_[field]; }
  /// Among the fields of its group.
  [[nodiscard]] std::size_t place_of(FieldIndex field) const { return places_[field]; }
  [[nodiscard]] bool textual(FieldIndex field) const { return textual_[field]; }
  [[nodiscard]] GroupSet all_groups() const {
    return groups_.size() == 64 ? ~GroupSet{0} : only(groups_.size()) - 1;
  }

  /// The groups that some edits touch. An edit past the last field empties a slot, and so touches all.
  [[nodiscard]] GroupSet touched_by(std::span<const Edit> edits) const {
    GroupSet touched = 0;
    for (const Edit& edit : edits)
      touched |= edit.field < field_count() ? only(group_of(edit.field)) : all_groups();
    return touched;
  }

  /// The groups in which one record's edits state every field outright, and so carry the whole item.
  [[nodiscard]] GroupSet restated_by(std::span<const Edit> record) const { return covered_by(record, false); }
  /// Those in which they change every field, in any form.
  [[nodiscard]] GroupSet rewritten_by(std::span<const Edit> record) const { return covered_by(record, true); }

 private:
  [[nodiscard]] GroupSet covered_by(std::span<const Edit> record, bool in_any_form) const {
    std::array<std::uint16_t, kMaxGroups> stated{};
    GroupSet whole = 0;
    for (const Edit& edit : record) {
      const GroupIndex group = group_of(edit.field);
      if ((in_any_form || !edit.relative) && ++stated[group] == groups_[group].size()) whole |= only(group);
    }
    return whole;
  }

  std::vector<std::vector<FieldIndex>> groups_;
  std::vector<GroupIndex> group_by_field_;
  std::vector<FieldIndex> places_;
  std::vector<bool> textual_;
};

}  // namespace record
}  // namespace kestrel
