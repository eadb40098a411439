// Cuts one lane's frames into rows, and makes the sums over the recent ones.
#pragma once

#include <deque>

#include "format/repair/window_code.h"
#include "server/broadcast/bulk_plan.h"

namespace kestrel::broadcast {

class LaneSource {
 public:
  struct Packet {
    Bytes bytes;
    std::uint32_t reach = 0;  ///< As in a manifest.
    std::uint16_t successor = 0;
  };

  explicit LaneSource(std::size_t row_bytes) : buffer_(row_bytes, 0) {}

  /// Says whether it has begun a row.
  bool add(ByteView frame);
  /// Ends the row that has been begun, if any, so that its frames need not wait for more.
  void pad();
  /// Has the last rows followed by a few more sums. For when there is air to spare and nothing else to send.
  void protect_last_rows();

  /// Slides the window, and says how it stands for the run that begins.
  wire::ManifestFrame::Window begin_run(const LanePlan& plan, Instant now);
  [[nodiscard]] bool has_packet() const { return sums_due_ >= 1 || !whole_rows_.empty(); }
  [[nodiscard]] double sums_per_row() const { return sums_per_row_; }
  Packet next();

 private:
  struct RunStart {
    Instant at;
    std::uint64_t rows = 0;
    std::uint64_t sums = 0;
  };

  Packet make_sum();

  Bytes row_;  ///< The one that is being filled.
  std::deque<Bytes> whole_rows_;
  repair::StreamBuffer buffer_;  ///< The rows that have been given out.
  std::uint64_t next_row_ = 0;
  std::uint64_t protected_row_ = 0;
  std::deque<RunStart> runs_;    ///< Those of the window's time.
  std::uint64_t first_row_ = 0;  ///< Of those that the buffer has.
  wire::ManifestFrame::Window window_;
  double sums_per_row_ = 0;
  double made_per_row_ = 0;  ///< The sums that there have really been, if that is more.
  std::map<std::uint64_t, std::uint64_t> foretold_;  ///< Where later sums are to start, by their numbers.
  double sums_due_ = 0;
  std::uint64_t sums_made_ = 0;
};

}  // namespace kestrel::broadcast
