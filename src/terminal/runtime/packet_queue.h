// Packets that have left the sockets and wait for the core.
#pragma once

#include <algorithm>
#include <utility>

#include "kestrel/packet_source.h"
#include "terminal/runtime/translate.h"

namespace kestrel::runtime {

class PacketQueue {
 public:
  /// Enough for a full socket buffer. Normally it holds 25 ms of the link.
  static constexpr std::size_t kMaxBytes = std::size_t{8} << 20U;

  void push(const Packet& packet) {
    if (bytes_.size() + packet.bytes.size() + (entries_.size() + 1) * sizeof(Entry) > kMaxBytes) {
      ++overflows_;
      return;
    }
    several_lines_ = several_lines_ || packet.line != 0;
    entries_.push_back({to_instant(packet.arrival), bytes_.size(), packet.bytes.size()});
    bytes_.insert(bytes_.end(), packet.bytes.begin(), packet.bytes.end());
  }

  /// Calls take(bytes, arrival) for each in order of arrival, which merges two lines packet by packet.
  template <class Take>
  void empty_into(Take&& take) {
    // One line keeps its own order, which is surer than its stamps.
    if (std::exchange(several_lines_, false)) std::ranges::stable_sort(entries_, {}, &Entry::arrival);
    for (const Entry& entry : entries_)
      take(ByteView(bytes_).subspan(entry.offset, entry.size), entry.arrival);
    // A terminal that is behind has no time to grow the queue afresh for each batch.
    const bool oversized = bytes_.capacity() > kKeptBytes && bytes_.size() < kKeptBytes / 2;
    entries_.clear();
    bytes_.clear();
    if (!oversized) return;
    entries_.shrink_to_fit();
    bytes_.shrink_to_fit();
  }

  [[nodiscard]] bool half_full() const { return bytes_.size() > kMaxBytes / 2; }
  [[nodiscard]] std::uint64_t overflows() const { return overflows_; }

 private:
  static constexpr std::size_t kKeptBytes = std::size_t{400} << 10U;

  struct Entry {
    Instant arrival;
    std::size_t offset;
    std::size_t size;
  };

  Bytes bytes_;
  std::vector<Entry> entries_;
  bool several_lines_ = false;
  std::uint64_t overflows_ = 0;
};

}  // namespace kestrel::runtime
