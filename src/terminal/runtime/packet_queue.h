// Packets that have left the sockets and wait for the core.
#pragma once

#include <algorithm>
#include <deque>

#include "kestrel/packet_source.h"
#include "terminal/runtime/translate.h"

namespace kestrel::runtime {

class PacketQueue {
 public:
  /// Enough for a full socket buffer.
  static constexpr std::size_t kMaxBytes = std::size_t{8} << 20U;

  void push(const Packet& packet, std::size_t room = kMaxBytes) {
    if (bytes_ + packet.bytes.size() + (entries_.size() + 1) * sizeof(Entry) > std::min(room, kMaxBytes)) {
      ++overflows_;
      return;
    }
    several_lines_ = several_lines_ || packet.line != 0;
    if (chunks_.empty() || chunks_.back().size() + packet.bytes.size() > chunks_.back().capacity())
      chunks_.emplace_back().reserve(std::max(kChunkBytes, packet.bytes.size()));
    Writer(chunks_.back()).raw(packet.bytes);
    entries_.push_back({to_instant(packet.arrival), ByteView(chunks_.back()).last(packet.bytes.size())});
    bytes_ += packet.bytes.size();
  }

  /// Calls take(bytes, arrival) for each in order of arrival, which merges two lines packet by packet.
  template <class Take>
  void empty_into(Take&& take) {
    if (entries_.empty()) return;
    // One line keeps its own order, which is surer than its stamps.
    if (several_lines_) std::ranges::stable_sort(entries_, {}, &Entry::arrival);
    for (const Entry& entry : entries_) take(entry.bytes, entry.arrival);
    entries_.clear();
    chunks_.resize(1);
    chunks_.front().clear();
    bytes_ = 0;
  }

  /// Whether a packet need not queue. Lines are drained in turn, so two must wait to be merged.
  [[nodiscard]] bool may_be_bypassed_by(const Packet& packet) const {
    return empty() && !several_lines_ && packet.line == 0;
  }
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] std::uint64_t overflows() const { return overflows_; }

 private:
  static constexpr std::size_t kChunkBytes = std::size_t{32} << 10U;

  struct Entry {
    Instant arrival;
    ByteView bytes;
  };

  std::vector<Bytes> chunks_;  ///< One vector would take twice the memory as it grew.
  std::deque<Entry> entries_;
  std::size_t bytes_ = 0;
  bool several_lines_ = false;  ///< Ever.
  std::uint64_t overflows_ = 0;
};

}  // namespace kestrel::runtime
