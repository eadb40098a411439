// One group's edits from the last few versions, in the order in which they came, and chained by page.
#pragma once

#include <deque>

#include "page_logs/page_log.h"

namespace kestrel {

class RecentEdits {
  /// A place in all the versions' entries, laid end to end. Zero is none.
  using Position = std::uint64_t;
  struct Batch {
    Version version = 0;
    Anchor anchor = 0;
    Position start = 0;
    /// By page: the step from the page before, how far back its last entry is or zero, and its sized edits.
    Bytes entries;
  };

 public:
  /// Walks one version's pages in ascending order.
  class Cursor {
   public:
    explicit Cursor(const Batch& batch) : in_(batch.entries), piece_{.anchor = batch.anchor} { next(); }
    /// kMaxPages at the end.
    [[nodiscard]] PageNumber page() const { return page_; }
    [[nodiscard]] const LogPiece& piece() const { return piece_; }
    void next();

   private:
    Reader in_;
    PageNumber page_ = 0;
    LogPiece piece_;
  };

  /// Takes the next edit of the version in hand. Pages must ascend.
  void add(const Edit& edit, LogBasis basis) {
    const PageNumber page = page_of(edit.id);
    if (drafted_.empty() || drafted_.back().page != page) begin_page(page, basis);
    draft_.append(edit);
  }
  /// Ends the version in hand, and returns the memory that it takes.
  std::size_t finish(Version version, Anchor anchor);

  /// Adds a page's edits after `version` to a log.
  void collect(PageNumber page, Version version, PageLog& log) const;
  /// One for each version up to `version` that has edits, oldest first.
  [[nodiscard]] std::vector<std::pair<Version, Cursor>> cursors_up_to(Version version) const;
  void forget_up_to(Version version);

  [[nodiscard]] std::size_t edit_bytes() const { return bytes_; }
  [[nodiscard]] std::size_t index_bytes() const { return latest_.capacity() * sizeof(Position); }

 private:
  struct Drafted {
    PageNumber page = 0;
    std::uint32_t start = 0;
  };

  void begin_page(PageNumber page, LogBasis basis);

  std::deque<Batch> batches_;
  std::vector<Position> latest_;  ///< By page.
  Position end_ = 1;
  std::size_t bytes_ = 0;
  EditLogWriter draft_;
  std::vector<Drafted> drafted_;
};

}  // namespace kestrel
