#include "tools/importer/choose_groups.h"

#include <map>

#include "base/record/grouping.h"
#include "base/record/limits.h"
#include "format/page_training/page_trainer.h"
#include "server/store/page.h"
#include "tools/importer/row_lots.h"

namespace kestrel::importer {
namespace {

constexpr std::size_t kSamplePages = 160;
constexpr std::size_t kModelBytes = 40'000;
/// Pages that take more of the cache than this leave too little for the ring and all the rest.
constexpr double kComfortableShare = 0.85;
/// Of the bytes beyond that, the least that are worth a slower first group.
constexpr double kWorthwhileShare = 0.1;

using SamplePage = std::vector<Column>;

std::vector<SamplePage> sample_pages(const Schema& schema, const RecordSet& records) {
  std::vector<SamplePage> pages;
  const std::size_t stride = std::max(kLoadedSlotsPerPage, records.size() / kSamplePages);
  for (std::size_t first = 0; first + kLoadedSlotsPerPage <= records.size(); first += stride) {
    SamplePage& page = pages.emplace_back();
    for (std::size_t field = 0; field < schema.fields.size(); ++field)
      page.emplace_back(store::holds_text(schema, field));
    for (std::size_t slot = 0; slot < kLoadedSlotsPerPage; ++slot) {
      const Row row = records.row(first + slot);
      for (std::size_t field = 0; field < page.size(); ++field) page[field].set(slot, row[field]);
    }
  }
  return pages;
}

/// For one record. The model is learned from half of the pages and tried on the others.
double coded_bytes(const Schema& schema, GroupIndex group, const std::vector<SamplePage>& pages) {
  std::array<std::vector<ColumnRefs>, 2> halves;
  for (std::size_t at = 0; at < pages.size(); ++at) {
    ColumnRefs& columns = halves.at(at % 2).emplace_back();
    for (const FieldIndex field : schema.groups[group]) columns.push_back(&pages[at][field]);
  }
  const page_codec::PageCodec codec = page_training::train_page_codec(
      schema.fields_of(group), halves[0], page_training::DecodeBudget::kRelaxed, kModelBytes);
  std::size_t bytes = 0;
  for (const ColumnRefs& columns : halves[1]) bytes += codec.encode(columns).size();
  return static_cast<double>(bytes) / static_cast<double>(halves[1].size() * kLoadedSlotsPerPage);
}

}  // namespace

Schema schema_for_records(std::string_view json, const RecordSet& records, std::size_t cache_bytes) {
  const std::vector<Row> rows = grouping_sample(records);
  Schema apart = schema_from_json(json, rows, Followers::kApart);
  Schema joined = schema_from_json(json, rows, Followers::kInFirstGroup);
  if (apart == joined || records.size() < 2 * kLoadedSlotsPerPage) return apart;

  const std::vector<SamplePage> pages = sample_pages(apart, records);
  std::map<std::vector<FieldIndex>, double> known;
  std::vector<std::pair<const Schema*, GroupIndex>> distinct;
  for (const Schema* schema : {&apart, &joined}) {
    for (std::size_t group = 0; group < schema->groups.size(); ++group) {
      if (known.try_emplace(schema->groups[group]).second) distinct.emplace_back(schema, group);
    }
  }
  on_all_cores()(distinct.size(), [&](std::size_t index) {
    const auto [schema, group] = distinct[index];
    known.at(schema->groups[group]) =
        coded_bytes(*schema, group, pages) * static_cast<double>(records.size());
  });
  const auto bytes_of = [&](const Schema& schema, std::size_t groups) {
    double bytes = 0;
    for (const auto& group : std::span(schema.groups).first(groups)) bytes += known.at(group);
    return bytes;
  };
  const auto cache = static_cast<double>(cache_bytes);
  const double excess = bytes_of(apart, apart.groups.size()) - kComfortableShare * cache;
  if (excess <= 0) return apart;
  const double saved = bytes_of(apart, apart.groups.size()) - bytes_of(joined, joined.groups.size());
  return saved > kWorthwhileShare * excess && bytes_of(joined, kFirstGroup + 1) < cache / 2 ? joined : apart;
}

}  // namespace kestrel::importer
