// What a feed's channels share in one server: turns to train, and the models with which another can begin.
#pragma once

#include <map>

#include "format/page_codec/page_codec.h"
#include "server/store/store.h"

namespace kestrel::broadcast {

class ModelShelf {
 public:
  /// Whether a channel is learning a first model, for which the others wait so as to borrow it.
  bool first_is_coming = false;
  /// One channel at a time improves its models, and unless those are rough, only after the last one's rest.
  bool is_improving = false;
  Instant rested;

  /// Keeps it for the other channels, in place of any of about its size.
  void put(GroupIndex group, const page_codec::PageCodec& codec, std::size_t bytes) {
    if (!lends_) return;
    auto& by_size = models_[group];
    by_size.erase(by_size.lower_bound(bytes - bytes / 8), by_size.upper_bound(bytes + bytes / 8));
    by_size.emplace(bytes, codec);
  }
  /// The largest within that size, if any.
  [[nodiscard]] std::optional<page_codec::PageCodec> borrow(GroupIndex group, std::size_t most_bytes) const {
    const auto by_size = models_.find(group);
    if (by_size == models_.end()) return std::nullopt;
    const auto larger = by_size->second.upper_bound(most_bytes);
    return larger == by_size->second.begin() ? std::nullopt : std::optional(std::prev(larger)->second);
  }

  [[nodiscard]] bool lends() const { return lends_; }
  /// A model holds words of the records that it was learned from, which another channel's seats must not see.
  void stop_lending() {
    lends_ = false;
    models_.clear();
  }

  /// That channel has let go of all the keys that so many splits took from it. Models that it learned before
  /// hold their words.
  void note_splits(const store::Store& channel, std::size_t count) { splits_[&channel] = count; }
  [[nodiscard]] std::size_t splits_of(const store::Store& channel) const {
    const auto known = splits_.find(&channel);
    return known == splits_.end() ? 0 : known->second;
  }

 private:
  std::map<const store::Store*, std::size_t> splits_;
  bool lends_ = true;
  std::map<GroupIndex, std::map<std::size_t, page_codec::PageCodec>> models_;
};

}  // namespace kestrel::broadcast
