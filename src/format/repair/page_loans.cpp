#include "format/repair/page_loans.h"

#include "base/record/limits.h"

namespace kestrel::repair {

static_assert(kMaxGroups <= 1 << 6 && kMaxPages * kSlotsPerPage <= 1 << 28, "a loan names any page");

std::deque<PageLoans::Loan>::iterator PageLoans::first_after(std::uint64_t offset) {
  if (loans_.empty() || offset_of(loans_.back()) <= offset) return loans_.end();
  return std::ranges::upper_bound(loans_, offset, {}, [this](const Loan& loan) { return offset_of(loan); });
}

void PageLoans::add(std::uint64_t offset, wire::PagePlace page) {
  if (offset < base_ || offset - base_ >= kOffsets) return;
  const Loan loan{offset % kOffsets, page.group, page.first};
  if (loans_.empty() || offset_of(loans_.back()) < offset) return loans_.push_back(loan);
  const auto after = first_after(offset);
  if (after == loans_.begin() || offset_of(*std::prev(after)) != offset) loans_.insert(after, loan);
}

void PageLoans::forget_before(std::uint64_t offset) {
  while (!loans_.empty() && offset_of(loans_.front()) < offset) loans_.pop_front();
  base_ = std::max(base_, offset);
}

void PageLoans::write_row(std::uint64_t offset, const RecallPage& recall, std::span<std::uint8_t> row) {
  const std::span frames = row.subspan(sizeof(wire::FirstFrame));
  const std::uint64_t end = offset + frames.size();
  std::uint64_t at = 0;
  const auto copy = [&](ByteView bytes) {
    const std::uint64_t from = std::max(at, offset);
    const std::uint64_t to = std::min(at + bytes.size(), end);
    if (from < to) std::memcpy(&frames[from - offset], &bytes[from - at], to - from);
    at += bytes.size();
  };
  std::ranges::fill(row, 0);
  wire::FirstFrame first = 0;
  auto loan = first_after(offset);
  for (loan -= loan == loans_.begin() ? 0 : 1; loan != loans_.end() && offset_of(*loan) < end; ++loan) {
    const std::optional<wire::PageFrame> page = recall(loan->group, loan->first);
    if (!page) continue;
    at = offset_of(*loan);
    const bool began_before = at < offset;
    wire::write_page_heading(heading_, *page);
    copy(heading_);
    copy(page->coded);
    if (began_before && at > offset)
      first = at < end ? static_cast<wire::FirstFrame>(at - offset) : wire::kNoFrameBegins;
  }
  std::memcpy(row.data(), &first, sizeof first);
}

}  // namespace kestrel::repair
