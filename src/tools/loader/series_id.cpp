#include "tools/loader/series_id.h"

#include <algorithm>
#include <bit>

#include "server/loads/key_ledger.h"

namespace kestrel::loader {
namespace {

constexpr unsigned kLinesBits = 21;
constexpr SeriesId kOpenBit = SeriesId{1} << (SeriesParts::kNumberBits + kLinesBits);
constexpr SeriesId kTrailerBit = kOpenBit << 1U;
/// No packed id has both.
constexpr SeriesId kUnpacked = kOpenBit | kTrailerBit;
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
  const auto kind = static_cast<std::uint32_t>(series >> kKindShift);
  return {.kind = kind,
          .is_added = (series & kAddedBit) != 0,
          .number = static_cast<std::uint32_t>(kind == kNoKind ? series : series & kNumberMask)};
}

SeriesParts SeriesParts::of(const Schema& schema, const importer::ImportedFile& file,
                            std::string_view source) {
  std::uint64_t columns = 0;
  for (const FieldIndex field : file.fields) columns += loads::key_hash(schema.fields[field].name);
  const std::uint64_t kind = source.empty() ? columns : ~loads::key_hash(source);
  const auto number = static_cast<std::uint32_t>(hash_of_keys(file.records) & kNumberMask);
  return {.kind = static_cast<std::uint32_t>(1 + kind % kMostKind),
          .number = source.empty() ? std::max(number, 1U) : 0};
}

SeriesId SeriesParts::id() const {
  return SeriesId{kind} << kKindShift | (is_added ? kAddedBit : 0) | (kind == kNoKind ? 0 : kUnpacked) |
         number;
}

SeriesParts SeriesParts::of_kind(std::uint32_t known) const {
  return {.kind = known, .number = number & kNumberMask};
}

SeriesId as_rolled(SeriesId series) {
  if (series == loads::kUntoldSeries) return series;
  SeriesParts parts = SeriesParts::of(series);
  parts.is_added = false;
  return parts.id();
}

bool is_named(SeriesId series) {
  const SeriesParts parts = SeriesParts::of(series);
  return parts.kind != SeriesParts::kNoKind && parts.number == 0;
}

PackedId PackedId::of(SeriesId series) {
  if (series == loads::kUntoldSeries) return {};
  const SeriesParts parts = SeriesParts::of(series);
  return {.had_lines = (series & (kTrailerBit | (kOpenBit - 1)) & ~SeriesId{kNumberMask}) != 0,
          .ended_open = (series & kUnpacked) == kOpenBit,
          .guest = static_cast<std::uint32_t>(series >> kGuestShift) & kMostGuest,
          .tag = 1 + (parts.kind + (parts.number & kNumberMask)) % kMostGuest};
}

}  // namespace kestrel::loader
