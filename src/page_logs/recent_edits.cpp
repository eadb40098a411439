#include "page_logs/recent_edits.h"

namespace kestrel {

void RecentEdits::begin_page(PageNumber page) {
  const std::size_t chain = page % kMostChains;
  if (chain >= latest_.size()) {
    const std::size_t size = std::min(chain + chain / 8 + 1, kMostChains);
    latest_.reserve(size);
    latest_.resize(size);
  }
  __builtin_prefetch(&latest_[chain]);
  drafted_.push_back({page, static_cast<std::uint32_t>(draft_.bytes().size())});
  draft_.begin(log_basis(anchor_, first_field_));
}

std::size_t RecentEdits::finish(Version version) {
  constexpr std::size_t kMostHeadingBytes = 18;
  if (drafted_.empty()) return 0;
  const ByteView edits = draft_.bytes();
  const std::size_t held = entries_.size();
  batches_.push_back({version, first_ + held, anchor_});
  entries_.resize(held + edits.size() + drafted_.size() * kMostHeadingBytes);
  std::uint8_t* out = entries_.data() + held;
  for (std::size_t at = 0; at < drafted_.size(); ++at) {
    const auto [page, start] = drafted_[at];
    const std::size_t size = (at + 1 < drafted_.size() ? drafted_[at + 1].start : edits.size()) - start;
    const Position here = first_ + static_cast<Position>(out - entries_.data());
    const Position previous = std::exchange(latest_[page % kMostChains], here);
    out = put_varint(out, page);
    out = put_varint(out, previous >= first_ ? here - previous : 0);
    out = std::copy_n(edits.data() + start, size, put_varint(out, size));
  }
  entries_.resize(static_cast<std::size_t>(out - entries_.data()));
  draft_.clear();
  drafted_.clear();
  return sizeof(Batch) + entries_.size() - held;
}

void RecentEdits::collect(PageNumber page, Version version, PageLog& log) const {
  const auto first = std::ranges::upper_bound(batches_, version, {}, &Batch::version);
  if (first == batches_.end() || page % kMostChains >= latest_.size()) return;
  const auto held = std::ssize(log.pieces);
  for (Position at = latest_[page % kMostChains]; at >= first->start;) {
    const Batch& batch = *std::prev(std::ranges::upper_bound(first, batches_.end(), at, {}, &Batch::start));
    Reader in(ByteView(entries_).subspan(at - first_));
    const bool ours = in.varint() == page;
    const Position back = in.varint();
    if (ours) log.pieces.push_back({in.sized(), batch.anchor});
    at = back == 0 ? 0 : at - back;
  }
  std::reverse(log.pieces.begin() + held, log.pieces.end());
}

std::vector<std::pair<Version, RecentEdits::Cursor>> RecentEdits::cursors_up_to(Version version) const {
  std::vector<std::pair<Version, Cursor>> cursors;
  for (auto batch = batches_.begin(); batch != batches_.end() && batch->version <= version; ++batch) {
    const std::size_t end = batch + 1 != batches_.end() ? (batch + 1)->start - first_ : entries_.size();
    cursors.emplace_back(batch->version,
                         Cursor(ByteView(entries_).first(end).subspan(batch->start - first_), batch->anchor));
  }
  return cursors;
}

void RecentEdits::forget_up_to(Version version) {
  while (!batches_.empty() && batches_.front().version <= version) batches_.pop_front();
  const bool oversized = entries_.capacity() > 3 * entries_.size() + kMaxFrameBytes;
  const std::size_t gone = batches_.empty() ? entries_.size() : batches_.front().start - first_;
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<std::ptrdiff_t>(gone));
  first_ += gone;
  if (oversized) entries_.shrink_to_fit();
}

}  // namespace kestrel
