// A set of records' ids that takes about a bit for each slot of the pages that it names.
#pragma once

#include <bitset>
#include <map>

#include "base/record/basics.h"

namespace kestrel::core {

class SlotSet {
 public:
  void insert(RecordId id) {
    auto slot = pages_[page_of(id)][slot_of(id)];
    size_ += slot ? 0 : 1;
    slot = true;
  }

  void merge(const SlotSet& other) {
    for (const auto& [page, slots] : other.pages_) {
      Slots& own = pages_[page];
      size_ += (slots & ~own).count();
      own |= slots;
    }
  }

  void erase_pages_if(const auto& goes) {
    std::erase_if(pages_, [&](const auto& each) {
      const bool is_gone = goes(each.first);
      if (is_gone) size_ -= each.second.count();
      return is_gone;
    });
  }

  /// Takes out the slots of the first pages that are ready, in order, until it has at least `enough`.
  std::vector<RecordId> take(std::size_t enough, const auto& is_ready) {
    std::vector<RecordId> ids;
    for (auto page = pages_.begin(); page != pages_.end() && ids.size() < enough;) {
      if (!is_ready(page->first)) {
        ++page;
        continue;
      }
      for (std::size_t slot = 0; slot < kSlotsPerPage; ++slot) {
        if (page->second[slot]) ids.push_back(record_id(page->first, slot));
      }
      page = pages_.erase(page);
    }
    size_ -= ids.size();
    return ids;
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::size_t memory_bytes() const { return pages_.size() * (48 + sizeof(Slots)); }

 private:
  using Slots = std::bitset<kSlotsPerPage>;

  std::map<PageNumber, Slots> pages_;
  std::size_t size_ = 0;
};

}  // namespace kestrel::core
