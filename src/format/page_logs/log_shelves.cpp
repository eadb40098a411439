#include "format/page_logs/log_shelves.h"

namespace kestrel::page_logs {

void LogShelves::start(PageNumber page, Version since) {
  if (page >= slots_.size()) {
    shelves_.resize(page / kPagesPerShelf + 1);
    // Room that is reserved and never touched takes no memory.
    if (page >= slots_.capacity())
      slots_.reserve(std::max<std::size_t>(2 * shelves_.size(), 64) * kPagesPerShelf);
    slots_.resize(shelves_.size() * kPagesPerShelf);
  }
  shelves_[page / kPagesPerShelf].untidy_bytes += slots_[page].size;
  untidy_bytes_ += slots_[page].size;
  slots_[page] = {.since = since};
}

void LogShelves::stop(PageNumber page) {
  if (page < slots_.size()) start(page, kNever);
}

LogPiece LogShelves::piece(PageNumber page) const {
  if (size(page) == 0) return {};
  const Slot& slot = slots_[page];
  return {ByteView(shelves_[page / kPagesPerShelf].blocks[slot.block]).subspan(slot.start, slot.size),
          slot.anchor};
}

template <typename Rewrite>
void LogShelves::rebuild(std::size_t shelf, const Rewrite& rewrite) {
  draft_.clear();
  block_ends_.assign(1, 0);
  for (auto page = static_cast<PageNumber>(shelf * kPagesPerShelf); page / kPagesPerShelf == shelf; ++page) {
    const std::size_t start = draft_.size();
    if (!rewrite(page)) Writer(draft_).raw(piece(page).edits);
    if (start - block_ends_.back() >= kBlockBytes) block_ends_.push_back(start);
    slots_[page].block = static_cast<std::uint16_t>(block_ends_.size() - 1);
    slots_[page].start = static_cast<std::uint16_t>(start - block_ends_.back());
    slots_[page].size = static_cast<std::uint32_t>(draft_.size() - start);
  }
  block_ends_.push_back(draft_.size());
  auto& [blocks, bytes, untidy_bytes] = shelves_[shelf];
  untidy_bytes_ -= std::exchange(untidy_bytes, 0);
  bytes_ += draft_.size() - std::exchange(bytes, draft_.size());
  // Freed first, so that the heap can give back the same place while the processor still has it cached.
  blocks.clear();
  for (std::size_t block = 1; block < block_ends_.size(); ++block)
    blocks.emplace_back(draft_.data() + block_ends_[block - 1], draft_.data() + block_ends_[block]);
  if (draft_.capacity() > 16 * kMaxFrameBytes) draft_ = Bytes();
}

void LogShelves::restore(PageNumber page, LogPiece piece) {
  Shelf& shelf = shelves_[page / kPagesPerShelf];
  if (shelf.blocks.empty() || shelf.blocks.back().size() >= kBlockBytes) shelf.blocks.emplace_back();
  Bytes& block = shelf.blocks.back();
  slots_[page].block = static_cast<std::uint16_t>(shelf.blocks.size() - 1);
  slots_[page].start = static_cast<std::uint16_t>(block.size());
  slots_[page].size = static_cast<std::uint32_t>(piece.edits.size());
  slots_[page].anchor = piece.anchor;
  block.reserve(block.size() + piece.edits.size());
  Writer(block).raw(piece.edits);
  shelf.bytes += piece.edits.size();
  bytes_ += piece.edits.size();
}

void LogShelves::tidy() {
  for (std::size_t shelf = 0; untidy_bytes_ != 0; ++shelf) {
    if (shelves_[shelf].untidy_bytes != 0) rebuild(shelf, [](PageNumber) { return false; });
  }
}

void LogShelves::extend(PageNumber page, const PageLog& log, const Hooks& hooks) {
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

[[gnu::flatten]] std::size_t LogShelves::take(const RecentEdits& recent, Version version,
                                              FieldIndex first_field, const Hooks& hooks) {
  const std::size_t before = bytes_ - untidy_bytes_;
  auto cursors = recent.cursors_up_to(version);
  PageLog log{first_field};
  for (std::size_t shelf = 0; shelf < shelves_.size() && !cursors.empty(); ++shelf) {
    std::array<Chain, kPagesPerShelf> chains{};
    arrivals_.resize(1);
    for (auto& [made, cursor] : cursors) {
      for (; cursor.page() / kPagesPerShelf == shelf; cursor.next()) {
        if (made <= slots_[cursor.page()].since) continue;
        Chain& chain = chains[cursor.page() % kPagesPerShelf];
        const auto place = static_cast<std::uint32_t>(arrivals_.size());
        arrivals_.push_back({cursor.piece()});
        (chain.first == 0 ? chain.first : arrivals_[chain.last].next) = place;
        chain.last = place;
      }
    }
    if (arrivals_.size() == 1) continue;
    rebuild(shelf, [&](PageNumber page) {
      std::uint32_t place = chains[page % kPagesPerShelf].first;
      if (place == 0) return false;
      log.pieces.clear();
      if (size(page) != 0) log.pieces.push_back(piece(page));
      for (; place != 0; place = arrivals_[place].next) log.pieces.push_back(arrivals_[place].piece);
      if (hooks.admits(page)) {
        extend(page, log, hooks);
      } else {
        slots_[page] = {};
      }
      return true;
    });
  }
  tidy();
  return bytes_ - std::min(before, bytes_);
}

}  // namespace kestrel::page_logs
