#include "page_logs/recent_edits.h"

namespace kestrel {

void RecentEdits::Cursor::next() {
  constexpr std::size_t kAhead = 128;
  if (in_.done()) {
    page_ = kMaxPages;
    return;
  }
  page_ += static_cast<PageNumber>(in_.varint());
  in_.varint();
  piece_.edits = in_.sized();
  __builtin_prefetch(piece_.edits.data() + std::min(kAhead, in_.remaining()));
}

void RecentEdits::begin_page(PageNumber page, LogBasis basis) {
  constexpr std::size_t kPagesAtOnce = 1024;
  if (page >= latest_.size()) {
    const std::size_t size =
        page + std::max<std::size_t>(page / 16, std::min<std::size_t>(page + 1, kPagesAtOnce));
    latest_.reserve(size);
    latest_.resize(size);
  }
  __builtin_prefetch(&latest_[page]);
  drafted_.push_back({page, static_cast<std::uint32_t>(draft_.bytes().size())});
  draft_.begin(basis);
}

std::size_t RecentEdits::finish(Version version, Anchor anchor) {
  if (drafted_.empty()) return 0;
  const Position oldest = batches_.empty() ? end_ : batches_.front().start;
  const ByteView edits = draft_.bytes();
  thread_local Bytes entries;
  entries.clear();
  Writer out(entries);
  PageNumber before = 0;
  for (std::size_t at = 0; at < drafted_.size(); ++at) {
    const auto [page, start] = drafted_[at];
    const Position here = end_ + entries.size();
    const Position previous = std::exchange(latest_[page], here);
    out.varint(page - std::exchange(before, page));
    out.varint(previous >= oldest ? here - previous : 0);
    out.sized(
        edits.subspan(start, (at + 1 < drafted_.size() ? drafted_[at + 1].start : edits.size()) - start));
  }
  const std::size_t size = entries.size();
  batches_.push_back({version, anchor, end_, size > kMaxFrameBytes ? std::move(entries) : entries});
  end_ += size;
  bytes_ += sizeof(Batch) + size;
  draft_.clear();
  drafted_.clear();
  return sizeof(Batch) + size;
}

void RecentEdits::collect(PageNumber page, Version version, PageLog& log) const {
  const auto first = std::ranges::upper_bound(batches_, version, {}, &Batch::version);
  if (first == batches_.end() || page >= latest_.size()) return;
  const auto held = std::ssize(log.pieces);
  for (Position at = latest_[page]; at >= first->start;) {
    const Batch& batch = *std::prev(std::ranges::upper_bound(first, batches_.end(), at, {}, &Batch::start));
    Reader in(ByteView(batch.entries).subspan(at - batch.start));
    in.varint();
    const Position back = in.varint();
    log.pieces.push_back({in.sized(), batch.anchor});
    at = back == 0 ? 0 : at - back;
  }
  std::reverse(log.pieces.begin() + held, log.pieces.end());
}

std::vector<std::pair<Version, RecentEdits::Cursor>> RecentEdits::cursors_up_to(Version version) const {
  std::vector<std::pair<Version, Cursor>> cursors;
  for (auto batch = batches_.begin(); batch != batches_.end() && batch->version <= version; ++batch)
    cursors.emplace_back(batch->version, Cursor(*batch));
  return cursors;
}

void RecentEdits::forget_up_to(Version version) {
  for (; !batches_.empty() && batches_.front().version <= version; batches_.pop_front())
    bytes_ -= sizeof(Batch) + batches_.front().entries.size();
}

}  // namespace kestrel
