// A page's bytes in twelve bytes of handle, for the tens of thousands that a cache holds.
#pragma once

#include <algorithm>
#include <array>

#include "base/record/bytes.h"

namespace kestrel::page_logs {

/// It stays where it is while it has little to spare. Bodies that moved whenever their size changed would
/// fragment the heap.
class PageBody {
 public:
  PageBody() = default;
  PageBody(PageBody&& other) noexcept { *this = std::move(other); }
  PageBody& operator=(PageBody&& other) noexcept {
    std::swap(pointer_, other.pointer_);
    std::swap(sizes_, other.sizes_);
    return *this;
  }
  PageBody(const PageBody&) = delete;
  PageBody& operator=(const PageBody&) = delete;
  ~PageBody() { delete[] data(); }

  /// What a body that has `heap` takes once it holds `size` bytes, with the heap's own header.
  static constexpr std::size_t heap_after(std::size_t heap, std::size_t size) {
    if (size == 0) return 0;
    const std::size_t needed = size + kHeapHeaderBytes;
    if (needed <= heap && heap - needed <= kMostSpare) return heap;
    // One that has had to move will probably change again.
    return (needed + (heap == 0 ? 0 : std::min(size / 128, kMostSpare - kStep)) + kStep - 1) / kStep * kStep;
  }
  [[nodiscard]] std::size_t heap() const {
    return size() == 0 ? 0 : size() + kHeapHeaderBytes + (sizes_ & kSpareMask);
  }
  [[nodiscard]] std::size_t size() const { return sizes_ >> kSpareBits; }
  [[nodiscard]] ByteView view() const { return {data(), size()}; }

  /// Becomes the two runs of bytes, one after the other. Neither may be part of this.
  void assign(ByteView first, ByteView second = {}) {
    const std::size_t total = first.size() + second.size();
    if (total >> (32 - kSpareBits) != 0) throw FormatError("a page is too large to hold");
    const std::size_t room = heap_after(heap(), total);
    if (room != heap()) {
      std::uint8_t* fresh = room == 0 ? nullptr : new std::uint8_t[room - kHeapHeaderBytes];
      delete[] data();
      pointer_ = std::bit_cast<Pointer>(fresh);
    }
    // GCC 12 compiles ranges::copy of constant bytes to a loop over each.
    std::copy_n(second.data(), second.size(), std::copy_n(first.data(), first.size(), data()));
    sizes_ =
        room == 0 ? 0 : static_cast<std::uint32_t>(total << kSpareBits | (room - kHeapHeaderBytes - total));
  }

 private:
  static constexpr std::size_t kHeapHeaderBytes = 8;
  static constexpr std::size_t kStep = 16;
  static constexpr std::size_t kMostSpare = 128;
  static constexpr unsigned kSpareBits = 8;
  static constexpr std::uint32_t kSpareMask = (1U << kSpareBits) - 1;
  static_assert(kStep <= kMostSpare && kMostSpare <= kSpareMask);

  using Pointer = std::array<std::uint32_t, sizeof(void*) / 4>;  ///< Needs no padding after `sizes_`.
  [[nodiscard]] std::uint8_t* data() const { return std::bit_cast<std::uint8_t*>(pointer_); }

  Pointer pointer_{};
  std::uint32_t sizes_ = 0;  ///< The size, above the bytes to spare.
};

}  // namespace kestrel::page_logs
