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

std::size_t KeyLedger::Bucket::place_of(std::uint64_t hash) const {
  return static_cast<std::size_t>(std::ranges::lower_bound(hashes, hash) - hashes.begin());
}

bool KeyLedger::Bucket::has_at(std::size_t place, std::uint64_t hash) const {
  return place < hashes.size() && hashes[place] == hash;
}

SeriesId KeyLedger::series_of(std::uint64_t hash) const {
  if (!started()) return kNoSeries;
  const Bucket& bucket = *buckets_[bucket_of(hash)];
  const std::size_t place = bucket.place_of(hash);
  return bucket.has_at(place, hash) ? bucket.series[place] : kNoSeries;
}

std::map<SeriesId, std::size_t> KeyLedger::sizes() const {
  std::map<SeriesId, std::size_t> sizes;
  for (const auto& bucket : buckets_) {
    for (const SeriesId series : bucket->series) ++sizes[series];
  }
  return sizes;
}

void KeyLedger::start() {
  if (!started()) buckets_.assign(kBuckets, std::make_shared<Bucket>());
}

void KeyLedger::apply(const LedgerChange& change) {
  start();
  for (const std::uint64_t hash : change.key_hashes)
    change.series == kNoSeries ? forget(hash) : assign(hash, change.series);
}

void KeyLedger::assign(std::uint64_t hash, SeriesId series) {
  Bucket& bucket = unshare(buckets_[bucket_of(hash)]);
  const std::size_t place = bucket.place_of(hash);
  if (bucket.has_at(place, hash)) {
    bucket.series[place] = series;
    return;
  }
  bucket.hashes.insert(bucket.hashes.begin() + static_cast<std::ptrdiff_t>(place), hash);
  bucket.series.insert(bucket.series.begin() + static_cast<std::ptrdiff_t>(place), series);
}

void KeyLedger::forget(std::uint64_t hash) {
  if (!started()) return;
  Bucket& bucket = unshare(buckets_[bucket_of(hash)]);
  const std::size_t place = bucket.place_of(hash);
  if (!bucket.has_at(place, hash)) return;
  bucket.hashes.erase(bucket.hashes.begin() + static_cast<std::ptrdiff_t>(place));
  bucket.series.erase(bucket.series.begin() + static_cast<std::ptrdiff_t>(place));
}

void KeyLedger::write_piece(std::size_t piece, Writer& out) const {
  constexpr std::size_t kInPiece = kBuckets / kPieces;
  for (const auto& bucket : std::span(buckets_).subspan(piece * kInPiece, kInPiece)) {
    if (bucket->hashes.empty()) continue;
    write_hashes(out, bucket->hashes);
    write_numbers(out, bucket->series);
  }
  out.varint(0);
}

void KeyLedger::read_piece(Reader& in, bool has_short_ids) {
  start();
  for (std::vector<std::uint64_t> run = read_hashes(in); !run.empty(); run = read_hashes(in)) {
    for (const std::uint64_t hash : run)
      assign(hash, has_short_ids ? in.fixed<std::uint32_t>() : in.fixed<SeriesId>());
  }
}

void write_claims(Writer& out, const std::vector<KeyClaim>& claims) {
  out.varint(claims.size());
  for (const KeyClaim& claim : claims) {
    out.varint(claim.series);
    out.varint(claim.keys.size());
    for (const std::string& key : claim.keys) out.text(key);
    out.varint(claim.is_for_batch ? 1 : 0);
    out.varint(claim.from ? 1 : 0);
    if (claim.from) out.varint(*claim.from);
  }
}

std::vector<KeyClaim> read_claims(Reader& in) {
  std::vector<KeyClaim> claims;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) {
    KeyClaim& claim = claims.emplace_back(KeyClaim{in.varint()});
    for (auto keys = in.bounded(in.remaining()); keys > 0; --keys) claim.keys.emplace_back(in.text());
    claim.is_for_batch = in.bounded(1) == 1;
    if (in.bounded(1) == 1) claim.from = in.varint();
  }
  return claims;
}

void write_ledger_changes(Writer& out, const std::vector<LedgerChange>& changes) {
  out.varint(changes.size());
  for (const LedgerChange& change : changes) {
    out.varint(change.series);
    write_hashes(out, change.key_hashes);
  }
}

std::vector<LedgerChange> read_ledger_changes(Reader& in) {
  std::vector<LedgerChange> changes;
  for (auto left = in.bounded(in.remaining()); left > 0; --left)
    changes.push_back({in.varint(), read_hashes(in)});
  return changes;
}

}  // namespace kestrel::loads
