// Solves for the rows that one stream has lost.
#pragma once

#include <map>

#include "format/repair/bulk_rows.h"
#include "format/repair/linear_system.h"
#include "format/repair/running_sums.h"
#include "format/wire/block.h"

namespace kestrel::repair {

/// It is given only rows and sums that are vouched for, and checks each row that it solves for.
///
/// To use a sum, it takes out the rows that it has. It keeps copies of them if the window is small. Otherwise
/// it adds up the short sums as their rows pass, which mends the usual loss. For a long sum it has the rows
/// again from the cache, and where the cache does not keep them it adds up long sums too.
class BulkDecoder {
 public:
  /// What it may take for the coming run, besides that for solving.
  struct Room {
    std::size_t copies = 0;
    std::size_t running = 0;
    std::size_t running_long = 0;     ///< Of that, for long sums.
    std::size_t recalled = SIZE_MAX;  ///< It does not count on the cache for a longer window.
  };

  /// `of_pages` says that the cache usually keeps the stream's frames.
  BulkDecoder(std::size_t row_bytes, std::uint64_t next_row, bool of_pages)
      : rows_(row_bytes, next_row),
        running_(row_bytes + kCheckBytes),
        of_pages_(of_pages),
        given_up_(next_row),
        passed_(next_row) {}

  /// Takes a manifest's word on the stream, whose rows in that run go up to `end`.
  void follow(const wire::BulkWindow& window, std::uint64_t end, const Room& room, const RecallPage& recall);
  void take_row(std::uint64_t row, ByteView bytes, const FrameSink& sink);
  /// Says whether a sum that has come is of no use, and if so forgets it. Its bytes then need no check.
  bool passes_over(const Sum& sum);
  void take_sum(const Sum& sum, ByteView bytes, wire::Checksum checks, const FrameSink& sink);
  /// While it is set, no sum is used whose rows would have to be had again from the cache.
  void set_short_of_time(bool is_short) { short_of_time_ = is_short; }

  void add_to(wire::ReceiverCounters& counters) const;
  /// Whether rows have lately been lost faster than sums come.
  [[nodiscard]] bool is_overwhelmed() const;
  /// Whether it keeps up with losses that come more often than short sums. If it gave up on any row, the long
  /// sums would be of no use for a window, and it would need several to catch up.
  [[nodiscard]] bool is_strained() const;
  /// Whether sums may yet bring a row that it lacks.
  [[nodiscard]] bool is_mending() const { return rows_.first_missing(first_missing_) < arrived_; }
  /// Lets go of what it keeps of rows that it has given up on. Only a slower line could still complete their
  /// frames.
  void drop_given_up() { rows_.drop_copies_before(given_up_); }
  /// Gives up on the oldest rows, until copies of rows and equations take at most `bytes`.
  void give_up_beyond(std::size_t bytes);
  /// Drops long running sums and then short ones, until they take at most `bytes`.
  void stop_running_beyond(std::size_t bytes);
  /// Keeps nothing for repair, and only the frame that is arriving.
  void forget_the_past();
  void drop_arriving_frame() { rows_.drop_arriving_frame(); }

  /// The copies that it keeps whether or not anything is lost.
  [[nodiscard]] std::size_t window_copy_bytes() const { return copies_window_ ? window_bytes() * 3 / 2 : 0; }
  [[nodiscard]] std::size_t running_bytes() const { return running_.memory_bytes(); }
  [[nodiscard]] std::size_t solving_bytes() const;
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  [[nodiscard]] std::size_t window_bytes() const { return window_.rows * rows_.row_bytes(); }
  [[nodiscard]] std::size_t equation_bytes() const;
  /// Long sums that start before the row are of no use from now on.
  void give_up_before(std::uint64_t row);
  /// Counts the rows up to `passed` as aired, and gives up on them if too many are missing.
  void judge_losses(std::uint64_t passed);
  void count_losses(const wire::BulkWindow& window, std::uint64_t end);
  /// Tries whether the cache gives back a row.
  void probe(std::uint64_t row, const RecallPage& recall);
  /// Opens the sums that start among the rows from `from` on.
  void start_running(std::uint64_t from, const Room& room);
  [[nodiscard]] bool is_usable(const Sum& sum) const;
  /// Whether the sum has a missing row, and could be solved.
  [[nodiscard]] bool wants(const Sum& sum);
  /// Whether short sums will soon mend all that a long one could, or there is no time for one.
  [[nodiscard]] bool can_wait() const;
  void keep(std::uint64_t row, ByteView bytes, const FrameSink& sink);
  void solve(LinearSystem& system, std::span<const LinearSystem::Term> terms, Bytes sum,
             const FrameSink& sink);

  BulkRows rows_;
  RunningSums running_;
  bool of_pages_;
  wire::BulkWindow window_;
  bool copies_window_ = false;
  bool short_of_time_ = false;
  std::map<std::pair<std::uint8_t, std::uint8_t>, LinearSystem>
      systems_;                      ///< By bits of the class, and class.
  std::uint64_t arrived_ = 0;        ///< The highest row that has come.
  std::uint64_t given_up_;           ///< No earlier row is solved for.
  std::uint64_t first_missing_ = 0;  ///< No earlier row is, from that one on and within the window.
  double lately_aired_ = 0;          ///< Rows, fading with each one that airs.
  double lately_came_ = 0;
  double lately_holes_ = 0;  ///< Runs of lost rows, however long.
  std::uint64_t passed_;     ///< The rows before it are counted there.
  double gone_share_ = 0;    ///< Of the rows that were lately probed.
  std::uint64_t rows_recovered_ = 0;
  std::uint64_t rows_refused_ = 0;
};

}  // namespace kestrel::repair
