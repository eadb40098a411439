#include "server/loads/key_ledger.h"

#include <xxhash.h>

#include <algorithm>

#include "base/record/unshare.h"

namespace kestrel::loads {
namespace {

constexpr unsigned kBucketBits = 12;
constexpr std::size_t kBuckets = std::size_t{1} << kBucketBits;
static_assert(kBuckets % KeyLedger::kPieces == 0);

std::size_t bucket_of(std::uint64_t hash) { return hash >> (64 - kBucketBits); }

template <std::integral Number>
void write_numbers(Writer& out, const std::vector<Number>& numbers) {
  out.raw({reinterpret_cast<const std::uint8_t*>(numbers.data()), numbers.size() * sizeof(Number)});
}

void write_hashes(Writer& out, const std::vector<std::uint64_t>& hashes) {
  out.varint(hashes.size());
  write_numbers(out, hashes);
}

}  // namespace

std::vector<std::uint64_t> read_hashes(Reader& in) {
  std::vector<std::uint64_t> hashes(in.bounded(in.remaining() / sizeof(std::uint64_t)));
  for (std::uint64_t& hash : hashes) hash = in.fixed<std::uint64_t>();
  return hashes;
}

std::uint64_t key_hash(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

std::pair<std::ptrdiff_t, std::ptrdiff_t> KeyLedger::Bucket::places_of(std::uint64_t hash) const {
  const auto [start, end] = std::ranges::equal_range(hashes, hash);
  return {start - hashes.begin(), end - hashes.begin()};
}

std::span<const SeriesId> KeyLedger::listers_of(std::uint64_t hash) const {
  if (!started()) return {};
  const Bucket& bucket = *(*buckets_)[bucket_of(hash)];
  const auto [start, end] = bucket.places_of(hash);
  return {bucket.series.begin() + start, bucket.series.begin() + end};
}

bool KeyLedger::has_dropped(std::string_view key) const {
  if (dropped_ == 0) return false;
  const std::uint64_t hash = key_hash(key);
  return std::ranges::binary_search((*buckets_)[bucket_of(hash)]->dropped, hash);
}

void KeyLedger::for_each(const std::function<void(std::span<const SeriesId>)>& visit) const {
  if (!started()) return;
  for (const auto& bucket : *buckets_) {
    for (std::size_t start = 0, end = 0; start < bucket->hashes.size(); start = end) {
      while (end < bucket->hashes.size() && bucket->hashes[end] == bucket->hashes[start]) ++end;
      visit(std::span(bucket->series).subspan(start, end - start));
    }
  }
}

std::map<SeriesId, std::size_t> KeyLedger::sizes() const {
  std::map<SeriesId, std::size_t> sizes;
  if (!started()) return sizes;
  for (const auto& bucket : *buckets_) {
    for (const SeriesId series : bucket->series) ++sizes[series];
  }
  return sizes;
}

void KeyLedger::start() {
  if (!started()) buckets_ = std::make_shared<Buckets>(kBuckets, std::make_shared<Bucket>());
}

void KeyLedger::apply(const LedgerChange& change) {
  start();
  for (const std::uint64_t hash : change.key_hashes) assign(hash, change.listers);
}

std::vector<std::uint64_t> KeyLedger::apply_within(const LedgerChange& change, std::size_t most) {
  start();
  std::vector<std::uint64_t> forgotten;
  for (const std::uint64_t hash : change.key_hashes) {
    assign(hash, change.listers);
    const Bucket& bucket = *(*buckets_)[bucket_of(hash)];
    if (bucket.hashes.size() <= most / kBuckets) continue;
    forgotten.push_back(bucket.hashes[std::ranges::min_element(bucket.series) - bucket.series.begin()]);
    forget(forgotten.back());
  }
  return forgotten;
}

void KeyLedger::assign(std::uint64_t hash, std::span<const SeriesId> listers) {
  Bucket& bucket = unshare(unshare(buckets_)[bucket_of(hash)]);
  // Doubling would leave a third of the ledger's memory unused.
  if (const std::size_t size = bucket.hashes.size(); size == bucket.hashes.capacity()) {
    bucket.hashes.reserve(size + size / 8 + 1);
    bucket.series.reserve(size + size / 8 + 1);
  }
  const auto [start, end] = bucket.places_of(hash);
  const auto without = [first = start, last = end](auto& numbers) {
    return numbers.erase(numbers.begin() + first, numbers.begin() + last);
  };
  bucket.hashes.insert(without(bucket.hashes), listers.size(), hash);
  bucket.series.insert(without(bucket.series), listers.begin(), listers.end());
  dropped_ -= std::erase(bucket.dropped, hash);
  if (!Membership::drop_in(listers)) return;
  bucket.dropped.insert(std::ranges::upper_bound(bucket.dropped, hash), hash);
  ++dropped_;
}

void KeyLedger::forget(std::uint64_t hash) {
  if (started()) assign(hash, {});
}

void KeyLedger::write_piece(std::size_t piece, Writer& out) const {
  constexpr std::size_t kInPiece = kBuckets / kPieces;
  for (const auto& bucket : std::span(*buckets_).subspan(piece * kInPiece, kInPiece)) {
    if (bucket->hashes.empty()) continue;
    write_hashes(out, bucket->hashes);
    write_numbers(out, bucket->series);
  }
  out.varint(0);
}

void KeyLedger::read_piece(Reader& in, bool has_short_ids) {
  start();
  for (std::vector<std::uint64_t> run = read_hashes(in); !run.empty(); run = read_hashes(in)) {
    Listers listers;
    for (std::size_t at = 0; at < run.size(); ++at) {
      listers.push_back(has_short_ids ? in.fixed<std::uint32_t>() : in.fixed<SeriesId>());
      if (at + 1 < run.size() && run[at + 1] == run[at]) continue;
      assign(run[at], listers);
      listers.clear();
    }
  }
}

void write_ledger_changes(Writer& out, const std::vector<LedgerChange>& changes) {
  out.varint(changes.size());
  for (const LedgerChange& change : changes) {
    out.varint(change.listers.size());
    for (const SeriesId series : change.listers) out.varint(series);
    write_hashes(out, change.key_hashes);
  }
}

std::vector<LedgerChange> read_ledger_changes(Reader& in, bool has_sets) {
  std::vector<LedgerChange> changes;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    Listers listers(has_sets ? in.bounded(in.remaining()) : 1);
    for (SeriesId& series : listers) series = in.varint();
    std::erase(listers, SeriesId{0});
    changes.push_back({std::move(listers), read_hashes(in)});
  }
  return changes;
}

}  // namespace kestrel::loads
