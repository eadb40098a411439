// One item's recent edits, for a ring that does not reach back to the version at which the item airs.
#pragma once

#include "terminal/cache/copies.h"

namespace kestrel::core {

class EditLog {
 public:
  /// It will be given every edit after `since`, and keeps those of the last `reach` versions.
  EditLog(Version since, Version reach) : since_(since), reach_(reach) {}

  /// `place` is the field's in its group.
  void add(Version version, std::size_t place, const Edit& edit) {
    if (version > reach_) since_ = std::max(since_, version - reach_);
    // A value makes the field's earlier edits needless, so the log holds at most one text for each field.
    std::erase_if(entries_, [&](const Entry& entry) {
      return entry.version <= since_ || (entry.place == place && !edit.relative);
    });
    entries_.push_back({version, place, edit});
  }

  /// Brings a copy up to `head`, if it has every edit since the copy's version.
  [[nodiscard]] bool roll_forward(ItemCopy& copy, Version head) const {
    if (copy.version < since_) return false;
    for (const Entry& entry : entries_) {
      if (entry.version > copy.version) entry.edit.apply_to(copy.values[entry.place]);
    }
    copy.version = head;
    return true;
  }

  void reach_at_least(Version reach) { reach_ = std::max(reach_, reach); }

  [[nodiscard]] std::size_t memory_bytes() const {
    std::size_t bytes = sizeof(*this) + entries_.size() * sizeof(Entry);
    for (const Entry& entry : entries_) {
      if (const auto* text = std::get_if<std::string>(&entry.edit.value)) bytes += text->size();
    }
    return bytes;
  }

 private:
  struct Entry {
    Version version = 0;
    std::size_t place = 0;
    Edit edit;
  };

  Version since_;
  Version reach_;
  std::vector<Entry> entries_;
};

}  // namespace kestrel::core
