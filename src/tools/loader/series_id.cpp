#include "tools/loader/series_id.h"

#include <algorithm>

#include "server/loads/key_ledger.h"

namespace kestrel::loader {
namespace {

constexpr unsigned kNumberBits = 24;
constexpr unsigned kKindShift = 32;
constexpr std::uint32_t kNumberMask = (1U << kNumberBits) - 1;

template <typename Part>
Part other_than_zero(std::uint64_t hash) {
  return static_cast<Part>(1 + hash % std::numeric_limits<Part>::max());
}

}  // namespace

std::uint64_t hash_of_keys(const importer::RecordSet& records) {
  std::uint64_t sum = 0;
  for (std::size_t index = 0; index < records.size(); ++index) sum += loads::key_hash(records.key(index));
  return sum;
}

SeriesParts SeriesParts::of(SeriesId series) {
  return {static_cast<std::uint32_t>(series >> kKindShift), static_cast<std::uint8_t>(series >> kNumberBits),
          static_cast<std::uint32_t>(series & kNumberMask)};
}

SeriesParts SeriesParts::of(const Schema& schema, const importer::ImportedFile& file,
                            std::string_view source) {
  std::uint64_t columns = 0;
  for (const FieldIndex field : file.fields) columns += loads::key_hash(schema.fields[field].name);
  const std::string trailer = file.passed_over.trailer();
  return {other_than_zero<std::uint32_t>(source.empty() ? columns : ~loads::key_hash(source)),
          trailer.empty() ? kNoTrailer : other_than_zero<std::uint8_t>(loads::key_hash(trailer)),
          source.empty() ? static_cast<std::uint32_t>(hash_of_keys(file.records) & kNumberMask) : 0};
}

SeriesId SeriesParts::id() const {
  return SeriesId{kind} << kKindShift | SeriesId{trailer} << kNumberBits | (number & kNumberMask);
}

}  // namespace kestrel::loader
