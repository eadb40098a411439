#include "format/repair/row_log.h"

#include "base/record/assert.h"
#include "base/record/limits.h"
#include "base/record/prefetch.h"
#include "format/wire/galois.h"

namespace kestrel::repair {
namespace {

/// A frame's kind and length.
constexpr std::size_t kMostPrefixBytes = 4;
constexpr std::size_t kUsualFrameRows = 8;
/// A stream that remembers fewer rows is slow or has a small cache, so it keeps no memory just to save time.
constexpr std::size_t kLeastBusyRows = 2000;
constexpr std::size_t kRowsInSample = 16;

constexpr auto kMissing = static_cast<wire::Checksum>(RowLog::State::kMissing);
constexpr auto kGone = static_cast<wire::Checksum>(RowLog::State::kGone);
static_assert(kLeastCheck == static_cast<wire::Checksum>(RowLog::State::kThere));

}  // namespace

RowLog::RowLog(std::size_t row_bytes, std::uint64_t next_row, std::shared_ptr<ChunkPool> of_cache,
               ChunkPool::Holder holder)
    : width_(row_bytes - sizeof(wire::FirstFrame)),
      is_in_cache_(of_cache != nullptr),
      pool_(is_in_cache_ ? std::move(of_cache) : std::make_shared<ChunkPool>(0)),
      holder_(holder),
      first_(next_row) {}

RowLog::~RowLog() {
  unpin_before(end_chunk());
  retire_before(end_chunk());
}

inline std::optional<ChunkPool::Index> RowLog::find(std::uint64_t chunk) const {
  if (chunk - first_chunk_ >= tickets_.size()) return std::nullopt;
  const ChunkPool::Ticket ticket = tickets_[chunk - first_chunk_];
  return pool_->has(ticket) ? std::optional(ticket.index) : std::nullopt;
}

template <typename Visit>
bool RowLog::each_part(std::uint64_t offset, std::size_t size, const Visit& visit) const {
  while (size > 0) {
    const std::optional<ChunkPool::Index> index = find(chunk_of(offset));
    if (!index) return false;
    const std::size_t within = offset & (pool_->chunk_bytes() - 1);
    const std::size_t count = std::min(size, pool_->chunk_bytes() - within);
    visit(std::span(pool_->bytes(*index) + within, count));
    offset += count;
    size -= count;
  }
  return true;
}

RowLog::State RowLog::state(std::uint64_t row) const {
  if (row < first_) return State::kGone;
  if (row >= end() || rows_[row - first_].check == kMissing) return State::kMissing;
  return has_come(row) && each_part(row * width_, width_, [](ByteView) {}) ? State::kThere : State::kGone;
}

void RowLog::expect_use_of(std::uint64_t row) const {
  if (row - first_ < rows_.size()) __builtin_prefetch(&rows_[row - first_]);
  if (const std::uint64_t place = chunk_of(row * width_) - first_chunk_; place < tickets_.size())
    __builtin_prefetch(&tickets_[place]);
}

std::span<const RowLog::Hole> RowLog::holes_from(std::uint64_t row) const {
  return {std::ranges::upper_bound(holes_, row, {}, &Hole::end), holes_.end()};
}

std::size_t RowLog::missing(std::uint64_t from, std::uint64_t to) const {
  std::size_t count = 0;
  for (const Hole& hole : holes_from(from)) {
    if (std::max(hole.first, from) >= to) break;
    count += std::min(hole.end, to) - std::max(hole.first, from);
  }
  return count;
}

std::uint64_t RowLog::first_missing(std::uint64_t from) const {
  const std::span holes = holes_from(from);
  return std::max(from, holes.empty() ? end() : holes.front().first);
}

bool RowLog::lacks_term_of(const Sum& sum, std::uint64_t from) const {
  from = std::max(from, sum.first());
  const std::uint64_t classes = std::uint64_t{1} << sum.class_bits();
  for (const Hole& hole : holes_from(from)) {
    if (hole.first >= sum.end()) break;
    std::uint64_t row = std::max(hole.first, from);
    for (row += (sum.row_class() - row) & (classes - 1); row < std::min(hole.end, sum.end());
         row += classes) {
      if (sum.factor_of(row) != 0) return true;
    }
  }
  return false;
}

void RowLog::describe(HeardRows& heard) const {
  std::span holes = std::span(holes_).first(holes_.size() - holes_from(after_newest_).size());
  heard.span = {first_, std::max(first_, after_newest_)};
  if (holes.size() > kMostNamedHoles) {
    heard.span.first = holes[holes.size() - kMostNamedHoles - 1].end;
    holes = holes.last(kMostNamedHoles);
  }
  heard.holes.assign(holes.begin(), holes.end());
}

void RowLog::fill_hole(std::uint64_t row) {
  --missing_;
  auto hole = holes_.end() - std::ssize(holes_from(row));
  if (row > hole->first) hole = std::next(holes_.insert(hole, {hole->first, row}));
  hole->first = row + 1;
  if (hole->first == hole->end) holes_.erase(hole);
}

std::uint64_t RowLog::arriving_from() const {
  std::uint64_t from = after_newest_;
  while (has_come(from - 1) && rows_[from - 1 - first_].unspent > 0 &&
         (after_newest_ - from) * width_ <= kMaxFrameBytes + width_) {
    if (rows_[--from - first_].first_frame != wire::kNoFrameBegins) break;
  }
  return from;
}

void RowLog::advance(std::uint64_t first, std::uint64_t window_start, std::uint64_t end) {
  if (scratch_.capacity() > kUsualFrameRows * row_bytes() || rows_.size() < kLeastBusyRows)
    scratch_ = Bytes();
  if (const std::uint64_t from = arriving_from();
      from < std::min(first, after_newest_) && first - from <= kMaxFrameBytes / width_ + 2)
    first = from;
  if (first > first_) {
    missing_ -= missing(first_, first);
    rows_.erase(rows_.begin(),
                rows_.begin() + static_cast<std::ptrdiff_t>(std::min(first - first_, rows_.size())));
    first_ = first;
    holes_.erase(holes_.begin(), holes_.end() - std::ssize(holes_from(first)));
    if (!holes_.empty()) holes_.front().first = std::max(holes_.front().first, first);
  }
  if (end > this->end()) {
    missing_ += end - this->end();
    if (holes_.empty() || holes_.back().end != this->end()) holes_.push_back({this->end()});
    holes_.back().end = end;
    rows_.resize(end - first_, {.check = kMissing, .unspent = static_cast<std::uint16_t>(width_)});
  }
  const std::uint64_t needed = chunk_of(first_ * width_);
  unpin_before(needed);
  retire_before(std::max(needed, chunk_of(window_start * width_)));
  window_start_ = window_start;
  sweep();
  for (; !tickets_.empty() && (first_chunk_ < needed || !pool_->has(tickets_.front())); ++first_chunk_)
    tickets_.pop_front();
}

std::pair<std::uint64_t, std::uint64_t> RowLog::rows_in(std::uint64_t chunk) const {
  const std::uint64_t start = chunk << pool_->chunk_bits();
  return {std::max(first_, start / width_), std::min(end(), (start + pool_->chunk_bytes() - 1) / width_ + 1)};
}

ChunkPool::Index RowLog::pin(std::uint64_t chunk) {
  pinned_from_ = std::min(pinned_from_, chunk);
  if (const std::optional<ChunkPool::Index> index = find(chunk)) {
    pool_->pin(*index, holder_);
    return *index;
  }
  // If this takes the place of a chunk that was freed, it lacks the rows which that had.
  for (auto [row, last] = rows_in(chunk); row < last; ++row) {
    if (has_come(row)) rows_[row - first_].check = kGone;
  }
  retired_ = std::min(retired_, chunk);
  if (tickets_.empty()) first_chunk_ = chunk;
  for (; first_chunk_ > chunk; --first_chunk_) tickets_.emplace_front();
  if (chunk >= end_chunk()) tickets_.resize(chunk + 1 - first_chunk_);
  return (tickets_[chunk - first_chunk_] = pool_->open(holder_)).index;
}

void RowLog::unpin_before(std::uint64_t chunk) {
  for (pinned_from_ = std::max(pinned_from_, first_chunk_); pinned_from_ < std::min(chunk, end_chunk());
       ++pinned_from_) {
    if (const std::optional<ChunkPool::Index> index = find(pinned_from_)) pool_->unpin(*index);
  }
}

void RowLog::retire_before(std::uint64_t chunk) {
  for (retired_ = std::max(retired_, first_chunk_); retired_ < std::min(chunk, end_chunk()); ++retired_) {
    if (const std::optional<ChunkPool::Index> index = find(retired_)) pool_->retire(*index);
  }
}

void RowLog::unpin_if_spent(std::uint64_t chunk) {
  for (auto [row, last] = rows_in(chunk); row < last; ++row) {
    if (rows_[row - first_].unspent > 0) return;
  }
  if (const std::optional<ChunkPool::Index> index = find(chunk)) pool_->unpin(*index);
}

void RowLog::sweep() {
  const std::uint64_t from = std::max(window_start_, after_newest_ - std::min(after_newest_, pinned_rows_));
  const std::uint64_t until = std::min(chunk_of(from * width_), end_chunk());
  for (swept_ = std::max(swept_, first_chunk_); swept_ < until; ++swept_) unpin_if_spent(swept_);
}

void RowLog::let_go_before(std::uint64_t row) {
  const std::uint64_t chunk = chunk_of(std::min(row, arriving_from()) * width_);
  unpin_before(chunk);
  retire_before(chunk);
}

void RowLog::forget_the_past() {
  const std::uint64_t from = arriving_from();
  unpin_before(from == after_newest_ ? end_chunk() : chunk_of(from * width_));
  retire_before(end_chunk());
  scratch_ = Bytes();
}

void RowLog::count_to(std::uint64_t due) {
  if (due <= counted_) return;
  const std::uint64_t from = std::exchange(counted_, due);
  std::uint64_t lost = (due - std::clamp(end(), from, due)) * width_;
  for (std::uint64_t row = std::max(from, first_); row < std::min(due, end()); ++row)
    lost += rows_[row - first_].unspent;
  bytes_counted_ += static_cast<std::int64_t>((due - from) * width_);
  bytes_lost_ += static_cast<std::int64_t>(lost);
}

ByteView RowLog::add(std::uint64_t row, ByteView bytes) {
  KESTREL_ASSERT(row >= first_ && row < end() && rows_[row - first_].check == kMissing &&
                 bytes.size() <= row_bytes());
  scratch_.assign(bytes.begin(), bytes.end());
  scratch_.resize(row_bytes() + kCheckBytes, wire::kPadding);
  const wire::Checksum check = write_check(row, scratch_);
  for (std::uint64_t chunk = chunk_of(row * width_); chunk <= chunk_of((row + 1) * width_ - 1); ++chunk)
    pin(chunk);
  Reader in(scratch_);
  rows_[row - first_] = {check, in.fixed<wire::FirstFrame>(), static_cast<std::uint16_t>(width_)};
  each_part(row * width_, width_, [&](std::span<std::uint8_t> part) {
    std::memcpy(part.data(), in.raw(part.size()).data(), part.size());
  });
  fill_hole(row);
  after_newest_ = std::max(after_newest_, row + 1);
  // The next row's place is cold, and can be fetched while that row is hashed.
  each_part((row + 1) * width_, width_, [](ByteView part) { prefetch(part); });
  return scratch_;
}

ByteView RowLog::gather(std::uint64_t offset, std::size_t size) {
  std::uint64_t row = offset / width_;
  while (row * width_ < offset + size && has_come(row)) ++row;
  size = std::min(size, std::max(row * width_, offset) - offset);
  ByteView bytes;
  scratch_.clear();
  each_part(offset, size, [&](ByteView part) {
    if (part.size() < size) Writer(scratch_).raw(part);
    bytes = part.size() < size ? scratch_ : part;
  });
  return bytes;
}

std::optional<std::size_t> RowLog::size_at(std::uint64_t offset) {
  const ByteView prefix = gather(offset, kMostPrefixBytes);
  if (prefix.empty()) return std::nullopt;
  if (prefix.front() == wire::kPadding) return width_ - offset % width_;
  if (std::all_of(prefix.begin() + 1, prefix.end(), [](std::uint8_t byte) { return byte >= 0x80; }))
    return std::nullopt;
  Reader in(prefix.subspan(1));
  const std::size_t body = in.varint();
  return prefix.size() - in.remaining() + body;
}

void RowLog::spend(std::uint64_t offset, std::size_t size) {
  const std::uint64_t first_row = offset / width_;
  std::uint64_t row = first_row;
  for (std::size_t within = offset % width_; size > 0; within = 0, ++row) {
    const std::size_t here = std::min(size, width_ - within);
    size -= here;
    std::uint16_t& unspent = rows_[row - first_].unspent;
    const auto spent = static_cast<std::uint16_t>(std::min<std::size_t>(here, unspent));
    unspent -= spent;
    if (row >= counted_from_ && row < counted_) bytes_lost_ -= spent;
  }
  for (std::uint64_t chunk = chunk_of(first_row * width_);
       chunk < std::min(swept_, chunk_of(row * width_ - 1) + 1); ++chunk)
    unpin_if_spent(chunk);
}

void RowLog::give(std::uint64_t offset, ByteView frame, const FrameSink& sink) {
  const ChunkPool::Index first = pin(chunk_of(offset));
  ChunkPool::Index last = first;
  for (std::uint64_t chunk = chunk_of(offset) + 1; chunk <= chunk_of(offset + frame.size() - 1); ++chunk) {
    const ChunkPool::Index next = pin(chunk);
    pool_->link(std::exchange(last, next), next);
  }
  const auto withdraw = [](ChunkPool* pool) { pool->offer({}); };
  const std::unique_ptr<ChunkPool, decltype(withdraw)> offering(pool_.get());
  pool_->offer(frame, static_cast<ChunkPool::Location>((std::size_t{first} << pool_->chunk_bits()) +
                                                       (offset & (pool_->chunk_bytes() - 1))));
  sink(frame);
}

void RowLog::give_frames_from(std::uint64_t offset, std::uint64_t row, const FrameSink& sink) {
  while (offset < (row + 1) * width_) {
    const std::optional<std::size_t> size = size_at(offset);
    if (!size) return;
    const std::uint64_t start = std::exchange(offset, offset + *size);
    if (offset <= row * width_) continue;
    if (!has_come((offset - 1) / width_)) return;
    const ByteView frame = gather(start, *size);
    if (frame.size() < *size) return;
    if (frame.front() != wire::kPadding) give(start, frame, sink);
    spend(start, *size);
  }
}

void RowLog::give_frames(std::uint64_t row, const FrameSink& sink) {
  const auto first_frame = [this](std::uint64_t of) -> std::size_t { return rows_[of - first_].first_frame; };
  // The frame that runs into this row begins in the nearest earlier row in which any does.
  std::uint64_t begins = row;
  if (first_frame(row) != 0) {
    for (--begins; has_come(begins) && first_frame(begins) >= width_;) --begins;
    if (state(begins) != State::kThere) begins = row;
  }
  if (first_frame(begins) < width_) give_frames_from(begins * width_ + first_frame(begins), row, sink);
  sweep();
}

void RowLog::add_up(std::span<const LinearSystem::Term> terms, std::span<std::uint8_t> sum) const {
  // Most rows lie in one chunk, and adding those together lets the misses of the processor's cache overlap.
  using Edges = std::array<std::uint8_t, sizeof(wire::FirstFrame) + kCheckBytes>;
  struct Batch {
    Bytes factors;
    std::vector<const std::uint8_t*> rows;
  } bodies, edges;
  std::vector<Edges> copies(terms.size());
  for (Batch* batch : {&bodies, &edges}) {
    batch->factors.reserve(terms.size());
    batch->rows.reserve(terms.size());
  }
  const std::span body = sum.subspan(sizeof(wire::FirstFrame), width_);
  for (const LinearSystem::Term& term : terms) {
    const std::uint8_t factor = term.second;
    std::size_t done = 0;
    const auto add_part = [&](ByteView part) {
      if (part.size() < width_) {
        wire::add_multiple(factor, part, body.subspan(std::exchange(done, done + part.size())));
      } else {
        bodies.factors.push_back(factor);
        bodies.rows.push_back(part.data());
      }
    };
    const bool is_there = has_come(term.first.row) && each_part(term.first.row * width_, width_, add_part);
    KESTREL_ASSERT(is_there);
    const Row& row = rows_[term.first.row - first_];
    std::uint8_t* copy = copies[edges.rows.size()].data();
    std::memcpy(copy, &row.first_frame, sizeof row.first_frame);
    std::memcpy(copy + sizeof row.first_frame, &row.check, kCheckBytes);
    edges.factors.push_back(factor);
    edges.rows.push_back(copy);
  }
  wire::add_multiples(bodies.factors, bodies.rows, body);
  Edges total{};
  wire::add_multiples(edges.factors, edges.rows, total);
  for (std::size_t at = 0; at < total.size(); ++at)
    sum[at < sizeof(wire::FirstFrame) ? at : width_ + at] ^= total[at];
}

std::size_t RowLog::memory_bytes() const {
  return (is_in_cache_ ? pinned_bytes() : pool_->memory_bytes()) + rows_.size() * sizeof(Row) +
         tickets_.size() * sizeof(ChunkPool::Ticket) + holes_.size() * sizeof(Hole) + scratch_.capacity();
}

void RowLog::check_invariants() const {
  std::uint64_t after = first_;
  for (const Hole& hole : holes_) {
    KESTREL_ASSERT(hole.first >= after && hole.first < hole.end && hole.end <= end());
    KESTREL_ASSERT(state(hole.first) == State::kMissing && state(hole.end - 1) == State::kMissing);
    after = hole.end;
  }
  KESTREL_ASSERT(missing(first_, end()) == missing_ &&
                 std::cmp_equal(std::ranges::count(rows_, kMissing, &Row::check), missing_));
  for (std::uint64_t chunk = first_chunk_; chunk < std::min(pinned_from_, end_chunk()); ++chunk) {
    const std::optional<ChunkPool::Index> index = find(chunk);
    KESTREL_ASSERT(!index || !pool_->is_pinned(*index));
  }
  for (std::size_t sample = 0; sample < kRowsInSample && !rows_.empty(); ++sample) {
    const std::uint64_t row = first_ + scramble(after_newest_, sample) % rows_.size();
    if (state(row) != State::kThere) continue;
    Bytes whole(row_bytes() + kCheckBytes);
    add_up(std::array{LinearSystem::Term{{row}, 1}}, whole);
    KESTREL_ASSERT(write_check(row, whole) == rows_[row - first_].check);
  }
}

}  // namespace kestrel::repair
