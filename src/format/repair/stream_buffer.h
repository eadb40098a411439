// A stretch of one stream's bytes, which may have holes.
#pragma once

#include <map>
#include <memory>

#include "base/record/bytes.h"

namespace kestrel::repair {

/// A place in the buffer. A stream's offset 0 is at the buffer's origin, and an earlier stream may lie below.
using Position = std::int64_t;

/// A copy shares its bytes with the original, and another thread may read it while the original changes.
class StreamBuffer {
 public:
  StreamBuffer(std::size_t row_bytes, Position origin);

  [[nodiscard]] std::size_t row_bytes() const { return row_bytes_; }
  [[nodiscard]] Position position_of(std::uint64_t offset) const {
    return origin_ + static_cast<Position>(offset);
  }
  [[nodiscard]] Position row_start(std::uint64_t row) const { return position_of(row * row_bytes_); }

  void write(Position at, ByteView bytes);
  /// The same for a whole row that has been solved for. Its neighbours are of other classes and may come much
  /// later, so it takes no memory for them.
  void write_row(std::uint64_t row, ByteView bytes);
  /// Bytes that have been written. They are gathered in `scratch` if they do not lie together, which those of
  /// one row always do.
  [[nodiscard]] ByteView read(Position at, std::size_t size, Bytes& scratch) const;
  /// Asks the processor for what read() and a reader of the `leading` bytes will need.
  void prefetch(Position at, std::size_t size, std::size_t leading) const;
  /// Frees what it can below `position`.
  void discard_before(Position position);
  /// Frees what lies wholly between two positions.
  void discard_between(Position from, Position to);

  [[nodiscard]] std::size_t memory_bytes() const {
    return chunks_.size() * (chunk_bytes_ + kBytesPerChunk) +
           lone_rows_.size() * (row_bytes_ + kBytesPerChunk);
  }

 private:
  static constexpr std::size_t kBytesPerChunk = 96;

  /// Where the chunk that holds a position starts.
  [[nodiscard]] Position chunk_of(Position at) const;
  /// Makes it if need be, or copies it if it is shared, and moves its lone rows into it.
  Bytes& chunk_at(Position start);

  std::size_t row_bytes_;
  std::size_t chunk_bytes_;
  Position origin_;
  std::map<Position, std::shared_ptr<Bytes>> chunks_;
  std::map<Position, Bytes> lone_rows_;  ///< Those whose chunks have not been made.
};

}  // namespace kestrel::repair
