// A run of bytes that costs one pointer, for the tens of thousands that a cache holds.
#pragma once

#include <cstdlib>
#include <memory>
#include <new>

#include "record/bytes.h"
#include "wire/cache_contract.h"

namespace kestrel {

/// The length is kept by the owner, which has spare room for it.
class Buffer {
 public:
  [[nodiscard]] ByteView view(std::size_t size) const { return {bytes_.get(), size}; }

  /// Keeps the first `size` bytes and puts `more` after them.
  void splice(std::size_t size, std::size_t old_size, ByteView more) {
    const std::size_t room = heap_bytes(size + more.size());
    if (room == 0) {
      bytes_.reset();
      return;
    }
    if (room != heap_bytes(old_size)) {
      if (size == 0) bytes_.reset();
      std::uint8_t* old = bytes_.release();
      // NOLINTNEXTLINE(*-no-malloc, *-owning-memory): realloc grows a log in place when it can.
      auto* moved = static_cast<std::uint8_t*>(std::realloc(old, room - kHeapHeaderBytes));
      bytes_.reset(moved != nullptr ? moved : old);
      if (moved == nullptr) throw std::bad_alloc();
    }
    std::ranges::copy(more, bytes_.get() + size);
  }

 private:
  struct Free {
    void operator()(std::uint8_t* bytes) const { std::free(bytes); }  // NOLINT(*-no-malloc, *-owning-memory)
  };
  std::unique_ptr<std::uint8_t, Free> bytes_;
};

}  // namespace kestrel
