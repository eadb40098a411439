// Cuts one stream's frames into rows, and makes the sums over the recent ones.
#pragma once

#include <deque>

#include "format/repair/sum_code.h"
#include "server/broadcast/bulk_packet.h"
#include "server/broadcast/bulk_plan.h"
#include "server/broadcast/row_window.h"

namespace kestrel::broadcast {

class StreamSource {
 public:
  explicit StreamSource(std::size_t row_bytes) : row_bytes_(row_bytes) {}

  /// Says whether it has begun a row.
  bool add(ByteView frame);
  /// Ends the row that has been begun, if any, so that its frames need not wait for more.
  void pad();
  /// Has the last rows followed by a few more sums. For when there is air to spare and nothing else to send.
  void protect_last_rows();

  /// Slides the window, and settles the code's shape for the run that begins.
  void begin_run(const StreamPlan& plan, Instant now);
  /// How the code stands for the next packet.
  [[nodiscard]] wire::BulkWindow window() const;
  [[nodiscard]] bool has_packet() const { return sums_due_ > 0 || !whole_rows_.empty(); }
  /// The number of the row in which the last frame ends.
  [[nodiscard]] std::uint64_t last_row() const {
    return next_row_ + whole_rows_.size() - (row_.empty() ? 1 : 0);
  }
  /// The number of the next row to be given out.
  [[nodiscard]] std::uint64_t next_row() const { return next_row_; }
  [[nodiscard]] double sums_per_row() const;
  BulkPacket next();

 private:
  struct RunStart {
    Instant at;
    std::uint64_t rows = 0;
    std::uint64_t sums = 0;
  };

  /// Changes the code's shape if it no longer suits the stream.
  void reshape(const StreamPlan& plan, Instant now);
  /// Whether the regular sum before the next row is to air. Terminals take one that does not for lost.
  [[nodiscard]] bool airs_regular_sum() const;
  BulkPacket make_sum();

  std::size_t row_bytes_;
  Bytes row_;  ///< The one that is being filled.
  std::deque<Bytes> whole_rows_;
  RowWindow aired_{row_bytes_ + sizeof(wire::Checksum)};  ///< The rows of the window, with their checks.
  std::uint64_t next_row_ = 0;
  std::uint64_t protected_row_ = 0;
  std::deque<RunStart> runs_;  ///< Those of the window's time.
  std::optional<Instant> began_;
  wire::BulkWindow window_;
  double loss_ = 0;  ///< That the shape is for.
  double short_sums_ = 1;
  std::uint32_t sums_due_ = 0;
  std::uint8_t sums_since_row_ = 0;
  std::uint64_t sums_made_ = 0;
};

}  // namespace kestrel::broadcast
