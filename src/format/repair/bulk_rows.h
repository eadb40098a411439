// The recent rows of one stream, and the frames that they make up.
#pragma once

#include <deque>

#include "format/repair/page_loans.h"
#include "format/repair/sum_code.h"

namespace kestrel::repair {

/// Where a stream's frames go, and where its pages can be had again.
struct FrameSink {
  std::function<void(ByteView frame)> take;
  const RecallPage& recall;  ///< May be empty.
};

/// It keeps a copy of a row until all of its frames have been given out. After that it can lend them to the
/// cache, and keep only its check, by which it knows whether the cache has given back the same bytes.
class BulkRows {
 public:
  enum class State : std::uint8_t {
    kMissing,
    kUnwanted,  ///< It aired before listening began, or it came and can no longer be had.
    kThere,
  };

  /// Listening begins at `next_row`.
  BulkRows(std::size_t row_bytes, std::uint64_t next_row) : row_bytes_(row_bytes), first_(next_row) {}

  [[nodiscard]] std::size_t row_bytes() const { return row_bytes_; }
  [[nodiscard]] std::uint64_t first() const { return first_; }
  [[nodiscard]] std::uint64_t end() const { return first_ + checks_.size(); }
  [[nodiscard]] State state(std::uint64_t row) const;
  /// How many are, from one row up to another.
  [[nodiscard]] std::size_t missing(std::uint64_t from, std::uint64_t to) const;
  [[nodiscard]] std::size_t missing() const { return missing_; }
  /// The first that is, from a row on, or else the later of that row and end().
  [[nodiscard]] std::uint64_t first_missing(std::uint64_t from) const;
  /// Whether any of a sum's rows is, from one on. The sum ends by end().
  [[nodiscard]] bool lacks_term_of(const Sum& sum, std::uint64_t from) const;

  /// Rows up to `end` have aired, and sums reach back to `window_start`. Nothing before `first` is of use
  /// now.
  void advance(std::uint64_t first, std::uint64_t window_start, std::uint64_t end);
  /// From now on it keeps copies of only so many of the newest rows, besides those with frames to give out.
  void keep_copies_of(std::uint64_t rows) { kept_rows_ = rows; }
  /// Takes a row that is vouched for and not there, which may lack its padding. Gives it back whole with its
  /// check, until the next call, which must be give_frames().
  ByteView add(std::uint64_t row, ByteView bytes);
  /// Gives out the frames that a new row completes.
  void give_frames(std::uint64_t row, const FrameSink& sink);
  /// A row that is there, with its check. It is empty if the row turns out not to be. Good until the next
  /// call.
  ByteView read(std::uint64_t row, const RecallPage& recall);

  void count_from(std::uint64_t row) { counted_from_ = counted_ = std::max(counted_, row); }
  /// Counts the bytes of the rows up to `due`, and those that have not been given out as lost until they are.
  void count_to(std::uint64_t due);
  [[nodiscard]] std::int64_t bytes_counted() const { return bytes_counted_; }
  [[nodiscard]] std::int64_t bytes_lost() const { return bytes_lost_; }

  /// Lets the copies before a row go, but not those of the frame that is arriving.
  void drop_copies_before(std::uint64_t row);
  /// Keeps nothing but that frame, and knows of no row before it.
  void forget_the_past();
  void drop_arriving_frame();
  [[nodiscard]] std::size_t copy_bytes() const { return copies_.size() * bytes_for_copy(); }
  [[nodiscard]] std::size_t memory_bytes() const {
    return copy_bytes() + spares_.size() * bytes_for_copy() + checks_.size() * sizeof(wire::Checksum) +
           holes_.size() * sizeof(Hole) + loans_.memory_bytes() + scratch_.capacity();
  }

 private:
  static constexpr std::size_t kBytesPerCopy = 112;
  struct Copy {
    std::uint64_t row = 0;
    Bytes bytes;              ///< With its check.
    std::size_t unspent = 0;  ///< Of its frames' bytes, those that have not been given out.

    [[nodiscard]] wire::FirstFrame first_frame() const { return Reader(bytes).fixed<wire::FirstFrame>(); }
    [[nodiscard]] ByteView frames() const {
      return ByteView(bytes).first(bytes.size() - kCheckBytes).subspan(sizeof(wire::FirstFrame));
    }
  };
  using Copies = std::deque<Copy>;  ///< By row.
  /// The rows from `first` up to `end` are missing.
  struct Hole {
    std::uint64_t first = 0;
    std::uint64_t end = 0;
  };

  /// Those that end after a row.
  [[nodiscard]] std::span<const Hole> holes_from(std::uint64_t row) const;
  void fill_hole(std::uint64_t row);

  [[nodiscard]] std::size_t frame_bytes_in_row() const { return row_bytes_ - sizeof(wire::FirstFrame); }
  [[nodiscard]] std::size_t bytes_for_copy() const { return row_bytes_ + kBytesPerCopy; }
  /// The first copy from a row on. It is quickest for the newest rows.
  [[nodiscard]] Copies::iterator copy_from(std::uint64_t row);
  /// The end if there is none.
  [[nodiscard]] Copies::iterator copy_of(std::uint64_t row);
  /// The first row of the frame that is still arriving.
  [[nodiscard]] std::uint64_t arriving_from() const;
  /// Up to `size` bytes from an offset, as far as the copies go on.
  ByteView gather(std::uint64_t offset, std::size_t size);
  /// The size of the frame or the padding at an offset, if enough is there to tell.
  std::optional<std::size_t> size_at(std::uint64_t offset);
  /// Gives out the frames from `offset` on that have bytes in `row` and are whole.
  void give_frames_from(std::uint64_t offset, std::uint64_t row, const FrameSink& sink);
  /// Drops it if it is of no more use, and gives the next.
  Copies::iterator review(Copies::iterator copy);
  Copies::iterator drop(Copies::iterator copy);
  void spend(std::uint64_t offset, std::size_t size);

  std::size_t row_bytes_;
  std::uint64_t first_;
  std::deque<wire::Checksum>
      checks_;  ///< From that row on. The two lowest values stand for the other states.
  std::size_t missing_ = 0;
  std::vector<Hole> holes_;  ///< In order. They are few, so a sum is judged by them and not by its rows.
  Copies copies_;
  std::vector<Bytes> spares_;  ///< A few copies that are done with, so that a row allocates nothing.
  PageLoans loans_;
  std::uint64_t kept_rows_ = 0;
  std::uint64_t newest_ = 0;  ///< Of the rows that have been added.
  std::uint64_t counted_from_ = 0;
  std::uint64_t counted_ = 0;
  std::int64_t bytes_counted_ = 0;
  std::int64_t bytes_lost_ = 0;
  Bytes scratch_;
};

}  // namespace kestrel::repair
