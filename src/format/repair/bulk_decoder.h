// Solves for the rows that one stream has lost.
#pragma once

#include <map>

#include "format/repair/row_log.h"
#include "format/repair/running_sums.h"
#include "format/wire/block.h"

namespace kestrel::repair {

/// What a decoder may take for the coming run, besides that for solving.
struct DecoderRoom {
  std::size_t window = 0;       ///< It pins a whole window of at most this size.
  std::size_t short_reach = 0;  ///< Likewise the rows of the short sums, while the cache keeps their pages.
  std::size_t running = 0;
  std::size_t running_long = 0;     ///< Of that, for long sums.
  std::size_t in_cache = SIZE_MAX;  ///< It does not count on the cache for a longer window.
  std::size_t waiting_rows = 0;     ///< For the rows that wait to be added to running sums together.
};

/// It is given only rows and sums that are vouched for, and checks each row that it solves for.
///
/// It works a sum out only for a hole, from the rows in its log. They stay there if the window is small, or
/// while the cache keeps their pages. Where they will not, it adds up the sums as their rows pass.
class BulkDecoder {
 public:
  /// `of_pages` says that a cache usually keeps the stream's frames, which it then does in `chunks`.
  BulkDecoder(std::size_t row_bytes, std::uint64_t next_row, bool of_pages,
              std::shared_ptr<ChunkPool> chunks = nullptr, ChunkPool::Holder holder = 0)
      : rows_(row_bytes, next_row, std::move(chunks), holder),
        running_(row_bytes + kCheckBytes),
        of_pages_(of_pages),
        given_up_(next_row),
        passed_(next_row) {}

  /// Takes a manifest's word on the stream, whose rows in that run go up to `end`.
  void follow(const wire::BulkWindow& window, std::uint64_t end, const DecoderRoom& room);
  void take_row(std::uint64_t row, ByteView bytes, const FrameSink& sink);
  /// Says whether a sum that has come is of no use, and if so forgets it. Its bytes then need no check.
  bool passes_over(const Sum& sum);
  void take_sum(const Sum& sum, ByteView bytes, wire::Checksum checks, const FrameSink& sink);
  /// For a row that has been left unread. It is not solved for, and nor is any earlier one.
  void pass_over_row(std::uint64_t row) { give_up_before(std::min(row + 1, rows_.end())); }
  /// While it is set, no long sum is worked out from the cache.
  void set_short_of_time(bool is_short) { short_of_time_ = is_short; }

  void add_to(wire::ReceiverCounters& counters) const;
  void describe(HeardRows& heard) const { rows_.describe(heard); }
  /// Whether rows have lately been lost faster than sums come.
  [[nodiscard]] bool is_overwhelmed() const;
  /// The oldest row that it may yet solve for, or else the first that has not aired.
  [[nodiscard]] std::uint64_t first_awaited() const {
    return is_overwhelmed() ? rows_.end() : rows_.first_missing(given_up_);
  }
  /// Lets go of what it keeps of rows that it has given up on. Only a slower line could still complete their
  /// frames.
  void drop_given_up() { rows_.let_go_before(given_up_); }
  /// Gives up on the oldest rows, until pinned rows and equations take at most `bytes`.
  void give_up_beyond(std::size_t bytes);
  /// Drops long running sums and then short ones, until they take at most `bytes`.
  void stop_running_beyond(std::size_t bytes);
  /// Keeps nothing for repair, and only the frame that is arriving.
  void forget_the_past();
  void drop_arriving_frame() { rows_.drop_arriving_frame(); }

  /// What it may pin for sums, besides the rows around its holes.
  [[nodiscard]] std::size_t usual_pinned_bytes() const;
  /// The most of its pinned bytes that may be room for missing rows, which pages will take once they are
  /// mended.
  [[nodiscard]] std::size_t hole_bytes() const {
    return std::min(rows_.pinned_bytes(), rows_.missing() * rows_.row_bytes());
  }
  [[nodiscard]] std::size_t running_bytes() const { return running_.memory_bytes(); }
  [[nodiscard]] std::size_t solving_bytes() const;
  [[nodiscard]] std::size_t memory_bytes() const;
  void check_invariants() const { rows_.check_invariants(); }

 private:
  [[nodiscard]] std::size_t window_bytes() const { return window_.rows * rows_.row_bytes(); }
  [[nodiscard]] std::uint32_t short_rows() const {
    return std::min(window_.reach, Sum::short_reach(window_) << window_.class_bits);
  }
  [[nodiscard]] std::size_t equation_bytes() const;
  /// Long sums that start before the row are of no use from now on.
  void give_up_before(std::uint64_t row);
  /// Counts the rows up to `passed` as aired, and gives up on them if too many are missing.
  void judge_losses(std::uint64_t passed);
  void count_losses(const wire::BulkWindow& window, std::uint64_t end);
  /// Chooses which rows stay pinned. Says whether the cache can be counted on for the older ones.
  bool choose_pins(std::uint64_t passed, std::uint64_t end, const DecoderRoom& room);
  /// Notes whether the cache has kept a row.
  void probe(std::uint64_t row);
  /// Opens the sums that start among the rows from `from` on: the short ones, and with `runs_long` the rest.
  void start_running(std::uint64_t from, bool runs_long, const DecoderRoom& room);
  [[nodiscard]] bool is_usable(const Sum& sum) const;
  /// Whether the sum has a missing row, and could be solved.
  [[nodiscard]] bool wants(const Sum& sum);
  /// Whether short sums will soon mend all that this one could, or there is no time for it.
  [[nodiscard]] bool can_wait(const Sum& sum) const;
  void keep(std::uint64_t row, ByteView bytes, const FrameSink& sink);
  void solve(LinearSystem& system, std::span<const LinearSystem::Term> terms, Bytes sum,
             const FrameSink& sink);

  RowLog rows_;
  RunningSums running_;
  bool of_pages_;
  wire::BulkWindow window_;
  bool pins_window_ = false;
  bool pins_short_rows_ = false;
  std::uint64_t unrun_end_ = 0;  ///< The short sums that end up to here may not have been running.
  bool short_of_time_ = false;
  std::map<std::pair<std::uint8_t, std::uint8_t>, LinearSystem>
      systems_;                ///< By bits of the class, and class.
  std::uint64_t arrived_ = 0;  ///< The highest row that has come.
  std::uint64_t given_up_;     ///< No earlier row is solved for.
  std::uint64_t doubted_ = 0;  ///< Too many earlier rows are missing for long sums to be worth their work.
  std::uint64_t patient_until_ = 0;  ///< It gives those up only once this row has passed.
  std::uint64_t first_missing_ = 0;  ///< No earlier row is, from that one on and within the window.
  double lately_aired_ = 0;          ///< Rows, fading with each one that airs.
  double lately_came_ = 0;
  std::uint64_t passed_;   ///< The rows before it are counted there.
  double gone_share_ = 0;  ///< Of the rows that were lately probed.
  std::uint64_t rows_recovered_ = 0;
  std::uint64_t rows_refused_ = 0;
};

}  // namespace kestrel::repair
