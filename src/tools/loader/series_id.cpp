#include "tools/loader/series_id.h"

#include <bit>

#include "server/loads/key_ledger.h"

namespace kestrel::loader {
namespace {

constexpr unsigned kOutlineShift = SeriesParts::kNumberBits;
constexpr SeriesId kOpenBit = SeriesId{1} << (kOutlineShift + importer::Outline::kBits);
constexpr SeriesId kTrailerBit = kOpenBit << 1U;
constexpr SeriesId kAddedBit = kTrailerBit << 1U;
constexpr unsigned kGuestShift = std::bit_width(kAddedBit);
constexpr std::uint32_t kMostGuest = 127;
constexpr unsigned kKindShift = kGuestShift + std::bit_width(kMostGuest);
constexpr std::uint32_t kNumberMask = (1U << SeriesParts::kNumberBits) - 1;
constexpr std::uint32_t kMostKind = std::numeric_limits<SeriesId>::max() >> kKindShift;

}  // namespace

std::uint64_t hash_of_keys(const importer::RecordSet& records) {
  std::uint64_t sum = 0;
  for (std::size_t index = 0; index < records.size(); ++index) sum += loads::key_hash(records.key(index));
  return sum;
}

SeriesParts SeriesParts::of(SeriesId series) {
  return {.kind = static_cast<std::uint32_t>(series >> kKindShift),
          .guest = static_cast<std::uint32_t>(series >> kGuestShift) & kMostGuest,
          .is_added = (series & kAddedBit) != 0,
          .outline = {static_cast<std::uint32_t>((series & (kOpenBit - 1)) >> kOutlineShift),
                      (series & kTrailerBit) != 0, (series & kOpenBit) != 0},
          .number = static_cast<std::uint32_t>(series & kNumberMask)};
}

SeriesParts SeriesParts::of(const Schema& schema, const importer::ImportedFile& file,
                            std::string_view source) {
  std::uint64_t columns = 0;
  for (const FieldIndex field : file.fields) columns += loads::key_hash(schema.fields[field].name);
  const std::uint64_t kind = source.empty() ? columns : ~loads::key_hash(source);
  return {
      .kind = static_cast<std::uint32_t>(1 + kind % kMostKind),
      .outline = file.passed_over.surroundings().outline(),
      .number = source.empty() ? static_cast<std::uint32_t>(hash_of_keys(file.records) & kNumberMask) : 0};
}

SeriesId SeriesParts::id() const {
  return SeriesId{kind} << kKindShift | SeriesId{guest} << kGuestShift | (is_added ? kAddedBit : 0) |
         (outline.has_trailer ? kTrailerBit : 0) | (outline.ends_open ? kOpenBit : 0) |
         SeriesId{outline.hash} << kOutlineShift | (number & kNumberMask);
}

SeriesId as_rolled(SeriesId series) { return with_guest(series, 0) & ~kAddedBit; }

SeriesId with_guest(SeriesId series, std::uint32_t guest) {
  SeriesParts parts = SeriesParts::of(series);
  parts.guest = guest;
  return parts.id();
}

std::uint32_t guest_tag(SeriesId series) {
  const SeriesParts parts = SeriesParts::of(series);
  return 1 + (parts.kind + parts.number) % kMostGuest;
}

bool is_same_source(SeriesId one, SeriesId other) {
  const SeriesParts its = SeriesParts::of(one);
  const SeriesParts others = SeriesParts::of(other);
  if (its.kind == SeriesParts::kNoKind) return as_rolled(one) == as_rolled(other);
  return its.kind == others.kind && its.number == others.number;
}

}  // namespace kestrel::loader
