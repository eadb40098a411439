// One stream's recent rows, each written once where it aired, and the frames that they make up.
#pragma once

#include <deque>
#include <functional>

#include "format/repair/chunk_pool.h"
#include "format/repair/heard_rows.h"
#include "format/repair/linear_system.h"
#include "format/repair/sum_code.h"

namespace kestrel::repair {

/// The frame is good only during the call.
using FrameSink = std::function<void(ByteView frame)>;

/// The rows' frames lie end to end in chunks, with room left for rows that are missing. It pins a chunk until
/// all of its frames have been given out, and while it has any of the newest rows. After that its rows are
/// there for as long as a cache claims pages in it.
class RowLog {
 public:
  enum class State : std::uint8_t {
    kMissing,
    kGone,  ///< It aired before listening began, or it came and its chunk has been freed.
    kThere,
  };

  /// Listening begins at `next_row`. Without the chunks of a cache, it has small ones of its own, so that a
  /// hole pins little.
  RowLog(std::size_t row_bytes, std::uint64_t next_row, std::shared_ptr<ChunkPool> of_cache = nullptr,
         ChunkPool::Holder holder = 0);
  RowLog(const RowLog&) = delete;
  RowLog& operator=(const RowLog&) = delete;
  ~RowLog();

  [[nodiscard]] bool is_in_cache() const { return is_in_cache_; }
  [[nodiscard]] std::size_t row_bytes() const { return width_ + sizeof(wire::FirstFrame); }
  [[nodiscard]] std::uint64_t first() const { return first_; }
  [[nodiscard]] std::uint64_t end() const { return first_ + rows_.size(); }
  [[nodiscard]] State state(std::uint64_t row) const;
  /// Asks the processor for what state() will need, so that the misses of its cache overlap.
  void expect_use_of(std::uint64_t row) const;
  /// How many are missing, from one row up to another.
  [[nodiscard]] std::size_t missing(std::uint64_t from, std::uint64_t to) const;
  [[nodiscard]] std::size_t missing() const { return missing_; }
  /// The first that is, from a row on, or else the later of that row and end().
  [[nodiscard]] std::uint64_t first_missing(std::uint64_t from) const;
  /// Whether any of a sum's rows is, from one on. The sum ends by end().
  [[nodiscard]] bool lacks_term_of(const Sum& sum, std::uint64_t from) const;
  /// Fills in the span and the holes, up to the newest row that it has had.
  void describe(HeardRows& heard) const;

  /// Rows up to `end` have aired, and sums reach back to `window_start`. Nothing before `first` is of use
  /// now, but for the frame that is arriving.
  void advance(std::uint64_t first, std::uint64_t window_start, std::uint64_t end);
  /// From now on it pins so many of the newest rows in the window, besides those with frames to give out.
  void pin_newest(std::uint64_t rows) { pinned_rows_ = rows; }
  /// Takes a missing row that is vouched for, which may lack its padding. Gives it back whole with its check,
  /// until the next call, which must be give_frames().
  ByteView add(std::uint64_t row, ByteView bytes);
  /// Gives out the frames that a new row completes. The pool has each on offer meanwhile.
  void give_frames(std::uint64_t row, const FrameSink& sink);
  /// Adds multiples of rows that are there to a row with its check.
  void add_up(std::span<const LinearSystem::Term> terms, std::span<std::uint8_t> sum) const;

  void count_from(std::uint64_t row) { counted_from_ = counted_ = std::max(counted_, row); }
  /// Counts the bytes of the rows up to `due`, and those that have not been given out as lost until they are.
  void count_to(std::uint64_t due);
  [[nodiscard]] std::int64_t bytes_counted() const { return bytes_counted_; }
  [[nodiscard]] std::int64_t bytes_lost() const { return bytes_lost_; }

  /// Unpins the rows before one, but not those of the frame that is arriving.
  void let_go_before(std::uint64_t row);
  /// Pins nothing but that frame.
  void forget_the_past();
  void drop_arriving_frame() { unpin_before(end_chunk()); }
  /// What its pins keep besides pages.
  [[nodiscard]] std::size_t pinned_bytes() const { return pool_->pinned_bytes(holder_); }
  [[nodiscard]] std::size_t memory_bytes() const;
  /// Asserts that its holes and pins agree with its rows, and that a sample of those still fit their checks.
  void check_invariants() const;

 private:
  struct Row {
    wire::Checksum check = 0;  ///< The two lowest values stand for the other states.
    wire::FirstFrame first_frame = 0;
    std::uint16_t unspent = 0;  ///< Of its frames' bytes, those that have not been given out.
  };
  using Hole = RowSpan;

  /// Those that end after a row.
  [[nodiscard]] std::span<const Hole> holes_from(std::uint64_t row) const;
  void fill_hole(std::uint64_t row);
  /// Whether it has come, though its chunk may have gone since.
  [[nodiscard]] bool has_come(std::uint64_t row) const {
    return row >= first_ && row < end() && rows_[row - first_].check >= kLeastCheck;
  }
  /// The first row of the frame that is still arriving.
  [[nodiscard]] std::uint64_t arriving_from() const;

  // An offset counts the bytes of the stream's frames, and chunks are numbered likewise.

  [[nodiscard]] std::uint64_t chunk_of(std::uint64_t offset) const { return offset >> pool_->chunk_bits(); }
  [[nodiscard]] std::uint64_t end_chunk() const { return first_chunk_ + tickets_.size(); }
  /// Nothing if it has been freed, or was never opened.
  [[nodiscard, gnu::always_inline]] inline std::optional<ChunkPool::Index> find(std::uint64_t chunk) const;
  /// Those that have bytes in a chunk, and that it knows of.
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> rows_in(std::uint64_t chunk) const;
  /// Visits the bytes a chunk at a time. Says whether all their chunks are there.
  template <typename Visit>
  bool each_part(std::uint64_t offset, std::size_t size, const Visit& visit) const;
  /// Opens it if need be.
  ChunkPool::Index pin(std::uint64_t chunk);
  void unpin_before(std::uint64_t chunk);
  void retire_before(std::uint64_t chunk);
  void unpin_if_spent(std::uint64_t chunk);
  /// Looks at the chunks that are no longer among the newest.
  void sweep();

  /// Up to `size` bytes from an offset, as far as the rows are there.
  ByteView gather(std::uint64_t offset, std::size_t size);
  /// The size of the frame or the padding at an offset, if enough is there to tell.
  std::optional<std::size_t> size_at(std::uint64_t offset);
  /// Gives out the frames from `offset` on that have bytes in `row` and are whole.
  void give_frames_from(std::uint64_t offset, std::uint64_t row, const FrameSink& sink);
  void give(std::uint64_t offset, ByteView frame, const FrameSink& sink);
  void spend(std::uint64_t offset, std::size_t size);

  std::size_t width_;  ///< The bytes of frames in a row.
  bool is_in_cache_;
  std::shared_ptr<ChunkPool> pool_;
  ChunkPool::Holder holder_;

  std::uint64_t first_;
  std::deque<Row> rows_;
  std::size_t missing_ = 0;
  std::vector<Hole> holes_;  ///< In order. They are few, so a sum is judged by them and not by its rows.
  std::uint64_t after_newest_ = 0;  ///< Of the rows that have been added.
  std::uint64_t window_start_ = 0;
  std::uint64_t pinned_rows_ = 0;

  std::uint64_t first_chunk_ = 0;
  std::deque<ChunkPool::Ticket> tickets_;
  std::uint64_t pinned_from_ = 0;  ///< No earlier chunk is pinned.
  std::uint64_t retired_ = 0;      ///< No earlier one is in the window.
  std::uint64_t swept_ = 0;        ///< An earlier one is pinned only for its unspent bytes.

  std::uint64_t counted_from_ = 0;
  std::uint64_t counted_ = 0;
  std::int64_t bytes_counted_ = 0;
  std::int64_t bytes_lost_ = 0;
  Bytes scratch_;
};

}  // namespace kestrel::repair
