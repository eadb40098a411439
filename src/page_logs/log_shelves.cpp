#include "page_logs/log_shelves.h"

namespace kestrel {

void LogShelves::start(PageNumber page, Version since) {
  if (page >= slots_.size()) {
    shelves_.resize(page / kPagesPerShelf + 1);
    // Room that is reserved and never touched takes no memory.
    if (page >= slots_.capacity())
      slots_.reserve(std::max<std::size_t>(2 * shelves_.size(), 256) * kPagesPerShelf);
    slots_.resize(shelves_.size() * kPagesPerShelf);
  }
  const std::size_t shelf = page / kPagesPerShelf;
  if (slots_[page].size != 0 && (untidy_.empty() || untidy_.back() != shelf)) untidy_.push_back(shelf);
  slots_[page] = {.since = since};
}

void LogShelves::stop(PageNumber page) {
  if (page < slots_.size()) start(page, kNever);
}

LogPiece LogShelves::piece(PageNumber page) const {
  if (size(page) == 0) return {};
  const Slot& slot = slots_[page];
  return {ByteView(shelves_[page / kPagesPerShelf]).subspan(slot.start, slot.size), slot.anchor};
}

template <typename Rewrite>
void LogShelves::rebuild(std::size_t shelf, const Rewrite& rewrite) {
  draft_.clear();
  for (auto page = static_cast<PageNumber>(shelf * kPagesPerShelf); page / kPagesPerShelf == shelf; ++page) {
    const std::size_t start = draft_.size();
    if (!rewrite(page)) Writer(draft_).raw(piece(page).edits);
    slots_[page].start = static_cast<std::uint32_t>(start);
    slots_[page].size = static_cast<std::uint32_t>(draft_.size() - start);
  }
  bytes_ += draft_.size() - shelves_[shelf].size();
  // Freed first, so that the heap can give back the same place while the processor still has it cached.
  shelves_[shelf] = Bytes();
  shelves_[shelf] = draft_;
  if (draft_.capacity() > 4 * kMaxFrameBytes) draft_ = Bytes();
}

void LogShelves::restore(PageNumber page, LogPiece piece) {
  if (piece.edits.empty()) return;
  slots_[page].anchor = piece.anchor;
  rebuild(page / kPagesPerShelf, [&](PageNumber other) {
    if (other == page) Writer(draft_).raw(piece.edits);
    return other == page;
  });
}

void LogShelves::tidy() {
  for (const std::size_t shelf : untidy_) rebuild(shelf, [](PageNumber) { return false; });
  untidy_.clear();
}

void LogShelves::extend(PageNumber page, PageLog& log, const Hooks& hooks) {
  constexpr std::size_t kGrowthBetweenMerges = 1024;
  Slot& slot = slots_[page];
  std::size_t size = 0;
  for (const LogPiece& piece : log.pieces) size += piece.edits.size();
  slot.anchor = log.pieces.back().anchor;
  if (size < std::size_t{slot.merged_size} * 3 / 2 + kGrowthBetweenMerges) {
    log.join(slot.anchor, draft_);
    return;
  }
  const std::size_t start = draft_.size();
  log.merge(slot.anchor, draft_);
  slot.merged_size = static_cast<std::uint32_t>(draft_.size() - start);
  hooks.merged(page, slot.merged_size);
}

std::size_t LogShelves::take(const RecentEdits& recent, Version version, FieldIndex first_field,
                             const Hooks& hooks) {
  tidy();
  const std::size_t before = bytes_;
  auto cursors = recent.cursors_up_to(version);
  std::array<PageLog, kPagesPerShelf> logs;
  logs.fill({first_field});
  for (std::size_t shelf = 0; shelf < shelves_.size() && !cursors.empty(); ++shelf) {
    bool grows = false;
    for (auto& [made, cursor] : cursors) {
      for (; cursor.page() / kPagesPerShelf == shelf; cursor.next()) {
        if (made <= slots_[cursor.page()].since) continue;
        std::vector<LogPiece>& pieces = logs[cursor.page() % kPagesPerShelf].pieces;
        if (pieces.empty() && size(cursor.page()) != 0) pieces.push_back(piece(cursor.page()));
        pieces.push_back(cursor.piece());
        grows = true;
      }
    }
    if (!grows) continue;
    rebuild(shelf, [&](PageNumber page) {
      PageLog& log = logs[page % kPagesPerShelf];
      if (log.pieces.empty()) return false;
      if (hooks.admits(page)) {
        extend(page, log, hooks);
      } else {
        slots_[page] = {};
      }
      log.pieces.clear();
      return true;
    });
  }
  return bytes_ - std::min(before, bytes_);
}

}  // namespace kestrel
