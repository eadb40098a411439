#include "format/page_logs/recent_edits.h"

namespace kestrel::page_logs {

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
  const Position oldest = batches_.empty() ? end_ : batches_.front().start;
  thread_local Bytes room;
  room.resize(std::max(room.size(), edits.size() + drafted_.size() * kMostHeadingBytes));
  std::uint8_t* out = room.data();
  for (std::size_t at = 0; at < drafted_.size(); ++at) {
    const auto [page, start] = drafted_[at];
    const std::size_t length = (at + 1 < drafted_.size() ? drafted_[at + 1].start : edits.size()) - start;
    const Position here = end_ + static_cast<Position>(out - room.data());
    const Position previous = std::exchange(latest_[page % kMostChains], here);
    out = put_varint(out, page);
    out = put_varint(out, previous >= oldest ? here - previous : 0);
    out = std::copy_n(edits.data() + start, length, put_varint(out, length));
  }
  const auto size = static_cast<std::size_t>(out - room.data());
  batches_.push_back({version, end_, anchor_, Bytes(room.data(), out)});
  end_ += size;
  bytes_ += sizeof(Batch) + size;
  if (room.size() > 4 * kMaxFrameBytes) room = Bytes();
  draft_.clear();
  drafted_.clear();
  return sizeof(Batch) + size;
}

void RecentEdits::collect(PageNumber page, Version version, PageLog& log) const {
  const auto first = std::ranges::upper_bound(batches_, version, {}, &Batch::version);
  if (first == batches_.end() || page % kMostChains >= latest_.size()) return;
  const auto held = std::ssize(log.pieces);
  for (Position at = latest_[page % kMostChains]; at >= first->start;) {
    const Batch& batch = *std::prev(std::ranges::upper_bound(first, batches_.end(), at, {}, &Batch::start));
    Reader in(ByteView(batch.entries).subspan(at - batch.start));
    const bool ours = in.varint() == page;
    const Position back = in.varint();
    if (ours) log.pieces.push_back({in.sized(), batch.anchor});
    at = back == 0 ? 0 : at - back;
  }
  std::reverse(log.pieces.begin() + held, log.pieces.end());
}

std::vector<std::pair<Version, RecentEdits::Cursor>> RecentEdits::cursors_up_to(Version version) const {
  std::vector<std::pair<Version, Cursor>> cursors;
  for (auto batch = batches_.begin(); batch != batches_.end() && batch->version <= version; ++batch)
    cursors.emplace_back(batch->version, Cursor(batch->entries, batch->anchor));
  return cursors;
}

void RecentEdits::forget_up_to(Version version) {
  for (; !batches_.empty() && batches_.front().version <= version; batches_.pop_front())
    bytes_ -= sizeof(Batch) + batches_.front().entries.size();
}

}  // namespace kestrel::page_logs
