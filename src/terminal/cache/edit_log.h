// One item's recent edits, for a ring that does not reach back to the version at which the item airs.
#pragma once

#include "terminal/cache/copies.h"

namespace kestrel::core {

class EditLog {
 public:
  /// It will be given every edit after `since`.
  explicit EditLog(Version since, Version reach = 0) : since_(since), reach_(reach) {}

  /// Call once the item is known. The log can go on again after a gap, from the version at which that ends.
  void clear() { *this = EditLog(since_, reach_); }
  /// From now on it keeps the edits of at least this many versions.
  void reach_at_least(Version reach) { reach_ = std::max(reach_, reach); }

  /// `place` is the field's in its group.
  void add(Version version, std::size_t place, const Edit& edit) {
    if (version > reach_) since_ = std::max(since_, version - reach_);
    // A value makes the field's earlier edits needless, so the log holds at most one for each field, and
    // the masks that followed it.
    const auto is_needless = [&](const auto& earlier) {
      return earlier.version <= since_ || (earlier.place == place && !edit.relative);
    };
    std::erase_if(values_, is_needless);
    std::erase_if(differences_, is_needless);
    if (edit.relative && std::holds_alternative<std::int64_t>(edit.value)) {
      differences_.push_back({version, place, true, std::get<std::int64_t>(edit.value)});
    } else {
      values_.push_back({version, place, edit.relative, edit.value});
    }
  }

  /// Brings a copy up to `head`, if it has every edit since the copy's version.
  [[nodiscard]] bool roll_forward(ItemCopy& copy, Version head) const {
    if (copy.version < since_) return false;
    const auto apply = [&](const auto& entry) {
      if (entry.version > copy.version)
        Edit{.relative = entry.relative, .value = entry.value}.apply_to(copy.values[entry.place]);
    };
    std::ranges::for_each(values_, apply);
    std::ranges::for_each(differences_, apply);
    copy.version = head;
    return true;
  }

  [[nodiscard]] std::size_t edit_bytes() const {
    std::size_t bytes = differences_.size() * sizeof(Entry<std::int64_t>);
    for (const Entry<Value>& entry : values_) {
      const auto* text = std::get_if<std::string>(&entry.value);
      bytes += sizeof(entry) + (text != nullptr ? text->size() : 0);
    }
    return bytes;
  }

 private:
  template <typename Content>
  struct Entry {
    Version version : 48 = 0;
    std::uint64_t place : 15 = 0;
    bool relative : 1 = false;
    Content value{};
  };

  Version since_;
  Version reach_;
  std::vector<Entry<Value>> values_;
  std::vector<Entry<std::int64_t>> differences_;  ///< All are later than their field's value.
};

}  // namespace kestrel::core
