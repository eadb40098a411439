// One group's older edits, by page. A shelf of neighbouring pages is always written whole, in sequence.
#pragma once

#include <functional>

#include "format/page_logs/recent_edits.h"

namespace kestrel::page_logs {

class LogShelves {
 public:
  struct Hooks {
    /// Asked before a page's log grows. One that may not is stopped.
    std::function<bool(PageNumber)> admits;
    /// Told the size of a log that has just been merged.
    std::function<void(PageNumber, std::size_t)> merged;
  };

  /// Empties a page's log. From now on it takes the edits of versions after `since`.
  void start(PageNumber page, Version since);
  /// Empties it, and it takes no more.
  void stop(PageNumber page);
  /// Gives a log that has just been started its first edits.
  void restore(PageNumber page, LogPiece piece);

  /// Takes the edits up to `version`, and returns how many bytes the logs grew by. Throws FormatError.
  std::size_t take(const RecentEdits& recent, Version version, FieldIndex first_field, const Hooks& hooks);
  /// Gives back the memory of the logs that have been emptied.
  void tidy();

  [[nodiscard]] Version since(PageNumber page) const {
    return page < slots_.size() ? slots_[page].since : kNever;
  }
  [[nodiscard]] LogPiece piece(PageNumber page) const;
  [[nodiscard]] std::size_t size(PageNumber page) const {
    return page < slots_.size() ? slots_[page].size : 0;
  }
  /// Without kBytesPerPage for each page.
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_; }

  [[nodiscard]] std::size_t untidy_bytes() const { return untidy_bytes_; }

  static constexpr std::size_t kBytesPerPage = 24;

 private:
  static constexpr Version kNever = UINT64_MAX;
  static constexpr PageNumber kPagesPerShelf = 256;
  /// A block ends with the log that takes it past this. Larger ones leave holes in the heap that none can
  /// reuse.
  static constexpr std::size_t kBlockBytes = 8192;

  struct Slot {
    Version since = kNever;
    std::uint16_t block = 0;  ///< Of its shelf.
    std::uint16_t start = 0;
    std::uint32_t size = 0;
    std::uint32_t merged_size = 0;  ///< Its size when it was last merged.
    Anchor anchor = 0;
  };
  struct Shelf {
    std::vector<Bytes> blocks;
    std::size_t bytes = 0;
    std::size_t untidy_bytes = 0;  ///< Of logs that have been emptied.
  };
  static_assert(sizeof(Slot) == kBytesPerPage);

  /// A piece that is on its way to a page's log, chained to the next for the same page.
  struct Arrival {
    LogPiece piece;
    std::uint32_t next = 0;  ///< Zero is none.
  };
  struct Chain {
    std::uint32_t first = 0;
    std::uint32_t last = 0;
  };

  /// Appends a page's whole log to the shelf that is being written.
  void extend(PageNumber page, const PageLog& log, const Hooks& hooks);
  /// Writes a shelf afresh. `rewrite` is given each page, and returns whether it has written that page's log.
  template <typename Rewrite>
  void rebuild(std::size_t shelf, const Rewrite& rewrite);

  std::vector<Slot> slots_;
  std::vector<Shelf> shelves_;
  std::size_t untidy_bytes_ = 0;
  std::size_t bytes_ = 0;
  Bytes draft_;
  std::vector<std::size_t> block_ends_;  ///< In the draft.
  std::vector<Arrival> arrivals_;
};

}  // namespace kestrel::page_logs
