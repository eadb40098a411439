// A run of bytes in twelve bytes of handle, for the tens of thousands that a cache holds.
#pragma once

#include <algorithm>
#include <array>

#include "record/bytes.h"

namespace kestrel {

/// Grows in steps of `Step` bytes of heap, the heap's own header included.
template <std::size_t Step>
class Buffer {
 public:
  Buffer() = default;
  Buffer(Buffer&& other) noexcept { *this = std::move(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    std::swap(pointer_, other.pointer_);
    std::swap(size_, other.size_);
    return *this;
  }
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;
  ~Buffer() { delete[] data(); }

  static constexpr std::size_t heap_for(std::size_t size) {
    return size == 0 ? 0 : (size + kHeapHeaderBytes + Step - 1) / Step * Step;
  }
  [[nodiscard]] std::size_t heap() const { return heap_for(size_); }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] ByteView view() const { return {data(), size_}; }

  /// Keeps the first `kept` bytes and puts `more`, which must not be part of this, after them.
  void splice(std::size_t kept, ByteView more) {
    const std::size_t room = heap_for(kept + more.size());
    if (room != heap()) {
      // A fresh block beats realloc, whose look at the neighbouring blocks misses the processor's cache.
      auto* fresh = room == 0 ? nullptr : new std::uint8_t[room - kHeapHeaderBytes];
      std::copy_n(data(), kept, fresh);
      delete[] data();
      pointer_ = std::bit_cast<Pointer>(fresh);
    }
    std::ranges::copy(more, data() + kept);
    size_ = static_cast<std::uint32_t>(kept + more.size());
  }

 private:
  static constexpr std::size_t kHeapHeaderBytes = 8;
  using Pointer = std::array<std::uint32_t, sizeof(void*) / 4>;  ///< Needs no padding after `size_`.
  [[nodiscard]] std::uint8_t* data() const { return std::bit_cast<std::uint8_t*>(pointer_); }

  Pointer pointer_{};
  std::uint32_t size_ = 0;
};

}  // namespace kestrel
