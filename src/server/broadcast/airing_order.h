// The records of one group, from the longest off the air to the most recently on it.
#pragma once

#include <vector>

#include "base/record/basics.h"

namespace kestrel::broadcast {

/// For a group that publishers rewrite whole faster than a disk could turn. Each rewrite is an airing, so the
/// disk need only carry the records that have gone longest without one.
class AiringOrder {
 public:
  /// `now` is the time that the feed has been on air.
  void aired(RecordId id, Duration now) {
    remove(id);
    insert(id, kEnds, whole_seconds(now));
    latest_ = std::max(latest_, now);
  }
  /// For a record whose airing was cut short. It goes next.
  void unaired(RecordId id) {
    remove(id);
    insert(id, nodes_[kEnds].next, nodes_[nodes_[kEnds].next].aired_at);
    nodes_[id + 1].cut_short = true;
  }

  void remove(RecordId id) {
    if (id + 1 >= nodes_.size() || !nodes_[id + 1].listed) return;
    Node& node = nodes_[id + 1];
    nodes_[node.previous].next = node.next;
    nodes_[node.next].previous = node.previous;
    node.listed = false;
    --size_;
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  /// Not for an empty order.
  [[nodiscard]] RecordId oldest() const { return nodes_[kEnds].next - 1; }
  /// The latest time that any airing was given, which may be yet to come.
  [[nodiscard]] Duration latest_airing() const { return latest_; }
  [[nodiscard]] bool aired_since(Duration time) const {
    const Node& oldest = nodes_[nodes_[kEnds].next];
    return size_ == 0 || (!oldest.cut_short && oldest.aired_at > whole_seconds(time));
  }
  [[nodiscard]] Duration longest_wait(Duration now) const {
    const std::uint32_t aired_at = size_ == 0 ? UINT32_MAX : nodes_[nodes_[kEnds].next].aired_at;
    return std::chrono::seconds(whole_seconds(now) - std::min(aired_at, whole_seconds(now)));
  }

 private:
  using Link = std::uint32_t;  ///< An id plus one.
  static constexpr Link kEnds = 0;
  struct Node {
    Link previous = kEnds;
    Link next = kEnds;
    std::uint32_t aired_at = 0;
    bool listed = false;
    bool cut_short = false;
  };
  static std::uint32_t whole_seconds(Duration time) {
    return static_cast<std::uint32_t>(time / std::chrono::seconds(1));
  }

  void insert(RecordId id, Link before, std::uint32_t aired_at) {
    const Link link = id + 1;
    if (link >= nodes_.size()) nodes_.resize(link + kSlotsPerPage);
    nodes_[link] = {nodes_[before].previous, before, aired_at, true};
    nodes_[nodes_[before].previous].next = link;
    nodes_[before].previous = link;
    ++size_;
  }

  std::vector<Node> nodes_{1};
  std::size_t size_ = 0;
  Duration latest_{};
};

}  // namespace kestrel::broadcast
