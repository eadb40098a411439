// A run of bytes in twelve bytes of handle, for the tens of thousands that a cache holds.
#pragma once

#include <algorithm>
#include <array>

#include "codec/spare_blocks.h"
#include "record/bytes.h"

namespace kestrel {

/// Takes heap in steps of `Step` bytes, the heap's own header included, and stays where it is while it has no
/// more than `Slack` to spare. Buffers that moved whenever their size changed would fragment the heap.
template <std::size_t Step, std::size_t Slack>
class Buffer {
 public:
  Buffer() = default;
  Buffer(Buffer&& other) noexcept { *this = std::move(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    std::swap(pointer_, other.pointer_);
    std::swap(sizes_, other.sizes_);
    return *this;
  }
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;
  ~Buffer() { give_back_block(data(), heap()); }

  /// What a buffer that has `heap` takes once it holds `size` bytes.
  static constexpr std::size_t heap_after(std::size_t heap, std::size_t size) {
    if (size == 0) return 0;
    const std::size_t needed = size + kHeapHeaderBytes;
    if (needed <= heap && heap - needed <= Slack) return heap;
    // One that has had to move will probably change again.
    return (needed + (heap == 0 ? 0 : std::min(size / 128, Slack - Step)) + Step - 1) / Step * Step;
  }
  [[nodiscard]] std::size_t heap() const {
    return size() == 0 ? 0 : size() + kHeapHeaderBytes + (sizes_ & kSpareMask);
  }
  [[nodiscard]] std::size_t size() const { return sizes_ >> kSpareBits; }
  [[nodiscard]] ByteView view() const { return {data(), size()}; }

  /// Keeps the first `kept` bytes and puts `more`, which must not be part of this, after them.
  void splice(std::size_t kept, ByteView more) {
    const std::size_t total = kept + more.size();
    if (total >> (32 - kSpareBits) != 0) throw FormatError("a page is too large to hold");
    const std::size_t room = heap_after(heap(), total);
    if (room != heap()) {
      std::uint8_t* fresh = take_block(room);
      std::copy_n(data(), kept, fresh);
      give_back_block(data(), heap());
      pointer_ = std::bit_cast<Pointer>(fresh);
    }
    std::ranges::copy(more, data() + kept);
    sizes_ =
        room == 0 ? 0 : static_cast<std::uint32_t>(total << kSpareBits | (room - kHeapHeaderBytes - total));
  }

 private:
  static constexpr unsigned kSpareBits = 8;
  static constexpr std::uint32_t kSpareMask = (1U << kSpareBits) - 1;
  static_assert(Step <= Slack && Slack <= kSpareMask);

  using Pointer = std::array<std::uint32_t, sizeof(void*) / 4>;  ///< Needs no padding after `sizes_`.
  [[nodiscard]] std::uint8_t* data() const { return std::bit_cast<std::uint8_t*>(pointer_); }

  Pointer pointer_{};
  std::uint32_t sizes_ = 0;  ///< The size, above the bytes to spare.
};

}  // namespace kestrel
