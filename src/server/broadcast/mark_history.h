// The old versions of one mark: enough to give back every record as it stood then.
#pragma once

#include <bitset>
#include <map>
#include <memory_resource>

#include "format/report_codec/edit_log.h"
#include "format/wire/frames.h"
#include "server/store/store.h"

namespace kestrel::broadcast {

class MarkHistory {
 public:
  explicit MarkHistory(wire::Mark mark) : mark_(mark) {}

  [[nodiscard]] const wire::Mark& mark() const { return mark_; }
  /// Roughly the air that one pass takes.
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  /// Call with each version after the mark.
  void record(const Changes& changes, const Replaced& replaced);

  /// Writes the next range of keys, of about `target_bytes`. Returns whether that ended a pass.
  bool write_next(const store::Store& store, std::size_t target_bytes, Bytes& out);

 private:
  /// One record's part of a log. It never moves, so a log takes no room to grow into.
  struct Piece {
    const Piece* earlier = nullptr;
    ByteView bytes;
  };
  struct PageUndo {
    explicit PageUndo(std::pmr::memory_resource* memory) : edited(memory) {}

    const Piece* log = nullptr;                           ///< Each edited field's value at the mark, once.
    std::pmr::vector<std::bitset<kSlotsPerPage>> edited;  ///< By field.
    std::bitset<kSlotsPerPage> displaced;                 ///< Slots whose record at the mark has left.
  };
  /// A key that has been listed, removed or moved since the mark.
  struct Displaced {
    RecordId id = 0;  ///< Its id at the mark.
    Bytes row;        ///< Its values when it left that slot. None if it was absent at the mark.
  };
  struct Draft;

  PageUndo& undo_for(RecordId id);
  /// Logs what one record's edits replaced, where that is still its value at the mark.
  void record_edits(std::span<const Edit> edits, const Value* replaced);
  [[nodiscard]] report_codec::LogBasis basis() const { return {anchor_, 0}; }
  [[nodiscard]] Bytes log_of(PageNumber page) const;
  [[nodiscard]] std::vector<Edit> old_values(PageNumber page) const;
  void displace(const std::string& key, RecordId id, const Row& leaving);
  [[nodiscard]] Row row_at_mark(const Displaced& displaced) const;
  [[nodiscard]] KeyRange part_that_fits(const store::Page& page, PageNumber number,
                                        std::size_t target_bytes) const;
  void add_range(const store::Page& page, PageNumber number, const KeyRange& range, Draft& draft) const;

  wire::Mark mark_;
  /// Goes back in a few blocks. Freeing two for each page of a large market would stall the sender.
  std::unique_ptr<std::pmr::memory_resource> memory_ =
      std::make_unique<std::pmr::monotonic_buffer_resource>();
  std::vector<PageUndo> pages_;
  std::vector<Edit> old_;  ///< These two only save allocations.
  Bytes coded_;
  std::map<std::string, Displaced> displaced_;
  std::size_t bytes_ = 0;
  std::int64_t anchor_ = 0;  ///< Fixed from the first entry on.
  std::string cursor_;
};

}  // namespace kestrel::broadcast
