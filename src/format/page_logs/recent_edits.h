// One group's edits from the last few versions, in the order in which they came, and chained by page.
#pragma once

#include <deque>

#include "format/page_logs/page_log.h"

namespace kestrel::page_logs {

class RecentEdits {
  /// A place in all the versions' entries, laid end to end. Zero is none.
  using Position = std::uint64_t;
  /// Edits of one version, by page: the page, how far back its chain's last entry is or zero, and its sized
  /// edits.
  struct Batch {
    Version version = 0;
    Position start = 0;
    Anchor anchor = 0;
    Bytes entries;
  };

 public:
  /// Walks one batch's pages in ascending order.
  class Cursor {
   public:
    Cursor(ByteView entries, Anchor anchor) : in_(entries), piece_{.anchor = anchor} { next(); }
    /// kMaxPages at the end.
    [[nodiscard]] PageNumber page() const { return page_; }
    [[nodiscard]] const LogPiece& piece() const { return piece_; }
    void next();

   private:
    Reader in_;
    PageNumber page_ = 0;
    LogPiece piece_;
  };

  /// For the batch in hand.
  void use(Anchor anchor, FieldIndex first_field) {
    anchor_ = anchor;
    first_field_ = first_field;
  }
  /// Takes its next edit. Pages must ascend.
  void add(const Edit& edit) {
    const PageNumber page = page_of(edit.id);
    if (drafted_.empty() || drafted_.back().page != page) begin_page(page);
    draft_.append(edit);
  }
  /// Ends it, and returns the memory that it takes.
  std::size_t finish(Version version);

  /// Adds a page's edits after `version` to a log.
  void collect(PageNumber page, Version version, PageLog& log) const;
  /// One for each batch up to `version`, oldest first.
  [[nodiscard]] std::vector<std::pair<Version, Cursor>> cursors_up_to(Version version) const;
  void forget_up_to(Version version);

  [[nodiscard]] std::size_t edit_bytes() const { return bytes_; }
  [[nodiscard]] std::size_t index_bytes() const { return latest_.capacity() * sizeof(Position); }

 private:
  /// In a large market, pages share chains, so that the table of them stays small.
  static constexpr std::size_t kMostChains = 16'384;
  struct Drafted {
    PageNumber page = 0;
    std::uint32_t start = 0;
  };

  void begin_page(PageNumber page);

  std::deque<Batch> batches_;
  std::vector<Position> latest_;  ///< By chain.
  Position end_ = 1;
  std::size_t bytes_ = 0;
  Anchor anchor_ = 0;
  FieldIndex first_field_ = 0;
  report_codec::EditLogWriter draft_;
  std::vector<Drafted> drafted_;
};

inline void RecentEdits::Cursor::next() {
  constexpr std::size_t kAhead = 128;
  if (in_.done()) {
    page_ = kMaxPages;
    return;
  }
  page_ = static_cast<PageNumber>(in_.varint());
  in_.varint();
  piece_.edits = in_.sized();
  __builtin_prefetch(piece_.edits.data() + std::min(kAhead, in_.remaining()));
}

}  // namespace kestrel::page_logs
