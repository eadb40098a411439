// What is left of the reports that have been cut.
#pragma once

#include <array>
#include <memory>

#include "base/record/bytes.h"

namespace kestrel::core {

/// One report's bytes, which never change, and which any thread may read.
class Remains {
 public:
  /// With the count of its owners, it takes as much of the heap as a chunk of pages does.
  using Chunk = std::array<std::uint8_t, 16 * 1024 - 16>;

  [[nodiscard]] std::size_t size() const { return size_; }
  /// They are gathered in `scratch` if they do not lie together.
  [[nodiscard]] ByteView read(Bytes& scratch) const;
  /// Asks the processor for what read() and a reader of the `leading` bytes will need.
  void prefetch(std::size_t leading) const;

 private:
  friend class RemainsWriter;

  /// Those that lie together from the start.
  [[nodiscard]] ByteView first_part() const;

  Bytes own_;  ///< Unless they lie in chunks.
  std::vector<std::shared_ptr<const Chunk>> chunks_;
  std::uint32_t offset_ = 0;
  std::uint32_t size_ = 0;
};

/// Lays remains end to end in equal chunks. They come in all sizes and last only until their next cut, so
/// with a block of the heap for each, they would leave holes between the pages that came to as much as
/// themselves.
class RemainsWriter {
 public:
  /// One that will not be cut again should lie `apart`, so that it keeps no chunk from being freed.
  std::shared_ptr<const Remains> write(Bytes bytes, bool apart);

 private:
  std::weak_ptr<Remains::Chunk> chunk_;
  std::size_t used_ = 0;
};

}  // namespace kestrel::core
