// Reads a whole key range of a snapshot, a piece at a time.
#include <algorithm>

#include "terminal/runtime/handles.h"

namespace kestrel {
namespace {

/// Each piece costs a pass over the ring, and a few times its own size while it is made.
constexpr std::size_t kPieceBytes = 1'500'000;
constexpr std::size_t kFirstPieceRecords = 2048;
constexpr std::size_t kSampledRecords = 64;

std::size_t memory_bytes(const Record& record) {
  std::size_t bytes = sizeof(Record) + record.key.size() + record.cells.size() * sizeof(Cell);
  for (const Cell& cell : record.cells) {
    if (const auto* text = std::get_if<std::string>(&cell)) bytes += text->size();
    if (const auto* blob = std::get_if<Blob>(&cell)) bytes += blob->size();
  }
  return bytes;
}

/// How many records like these fill a piece.
std::size_t records_in_piece(const std::vector<Record>& records) {
  std::size_t bytes = 0;
  for (std::size_t sample = 0; sample < kSampledRecords; ++sample)
    bytes += memory_bytes(records[sample * records.size() / kSampledRecords]);
  return std::max<std::size_t>(kPieceBytes * kSampledRecords / bytes, 1);
}

}  // namespace

Scan Snapshot::scan_all(Request request) const {
  if (!request.keys.empty()) throw Refused("a scan takes a prefix, not keys");
  request.prefix = request.prefix.value_or("");
  request.limit = kFirstPieceRecords;
  core::Query query = runtime::to_query(request, inner_->pin);
  query.piece = true;
  return Scan(std::make_shared<Scan::Inner>(Scan::Inner{inner_, std::move(query)}));
}

Scan Scan::rest() const { return Scan(std::make_shared<Inner>(Inner{inner_->snapshot, inner_->query})); }

std::optional<Answer> Scan::next(const Wait& wait) {
  auto& [snapshot, query, read, opening] = *inner_;
  if (!query) return std::nullopt;
  if (opening.valid()) read = opening.get();
  if (!read) read = std::make_unique<runtime::OpenRead>(*snapshot->state, *query);
  Answer piece = snapshot->enclosing.give(*read, wait);
  if (!piece.more) {
    // The pin holds old pages, and the scan may be kept.
    read.reset();
    query.reset();
    snapshot.reset();
    return piece;
  }
  query->after = piece.records.back().key;
  query->limit = records_in_piece(piece.records);
  opening = std::async(std::launch::async,
                       [&state = *snapshot->state, next = *query, last = std::move(read)]() mutable {
                         last.reset();
                         return std::make_unique<runtime::OpenRead>(state, std::move(next));
                       });
  return piece;
}

}  // namespace kestrel
