#include "tools/importer/choose_groups.h"

#include <map>
#include <numeric>

#include "base/record/grouping.h"
#include "base/record/limits.h"
#include "base/record/valued_fields.h"
#include "format/page_training/field_words.h"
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
constexpr std::size_t kPagesForWords = 1000;
/// Lists of words air in at most these parts of the cache, each and together, and take four times that in it.
constexpr std::size_t kListDivisor = 1000;
constexpr std::size_t kAllListsDivisor = 300;
constexpr std::size_t kBytesForCodes = 2500;  ///< What a list takes with no words.
/// A field is a link if this share of its values are keys, and the first group has room for it in this share
/// of the cache.
constexpr double kLeastShareOfKeys = 0.9;
constexpr double kMostShareForLinks = 0.25;

using SamplePage = std::vector<Column>;

std::vector<SamplePage> sample_pages(const Schema& schema, const RecordSet& records, std::size_t count) {
  std::vector<SamplePage> pages;
  const std::size_t stride = std::max(kLoadedSlotsPerPage, records.size() / count);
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

/// What the market's groups would take in each of some schemas, which differ only in their groups.
class GroupSizes {
 public:
  GroupSizes(std::span<const Schema* const> schemas, const RecordSet& records) {
    const std::vector<SamplePage> pages = sample_pages(*schemas.front(), records, kSamplePages);
    std::vector<std::pair<const Schema*, GroupIndex>> distinct;
    for (const Schema* schema : schemas) {
      for (std::size_t group = 0; group < schema->groups.size(); ++group) {
        if (known_.try_emplace(schema->groups[group]).second) distinct.emplace_back(schema, group);
      }
    }
    on_all_cores()(distinct.size(), [&](std::size_t index) {
      const auto [schema, group] = distinct[index];
      known_.at(schema->groups[group]) =
          coded_bytes(*schema, group, pages) * static_cast<double>(records.size());
    });
  }

  /// Of a schema's first so many groups.
  [[nodiscard]] double bytes(const Schema& schema, std::size_t groups = kMaxGroups) const {
    double sum = 0;
    for (const auto& group : std::span(schema.groups).first(std::min(groups, schema.groups.size())))
      sum += known_.at(group);
    return sum;
  }

 private:
  std::map<std::vector<FieldIndex>, double> known_;
};

/// No coding takes more for a record.
double plain_record_bytes(std::span<const Row> rows) {
  std::size_t bytes = 0;
  for (const Row& row : rows) {
    for (const Value& value : row) {
      const auto* text = std::get_if<std::string>(&value);
      bytes += text != nullptr ? text->size() + 1 : sizeof(std::int64_t);
    }
  }
  return static_cast<double>(bytes) / static_cast<double>(rows.size());
}

bool has_key(const RecordSet& records, std::string_view key) {
  std::size_t low = 0;
  for (std::size_t high = records.size(); low < high;) {
    const std::size_t middle = std::midpoint(low, high);
    records.key(middle) < key ? low = middle + 1 : high = middle;
  }
  return low < records.size() && records.key(low) == key;
}

std::vector<FieldIndex> link_fields(const Schema& schema, std::span<const Row> rows,
                                    const RecordSet& records) {
  std::vector<FieldIndex> links;
  for (std::size_t field = kKeyField + 1; field < schema.fields.size(); ++field) {
    double texts = 0;
    double keys = 0;
    for (const Row& row : rows) {
      const auto* text = std::get_if<std::string>(&row[field]);
      if (text == nullptr || row[field] == row[kKeyField]) continue;
      ++texts;
      keys += has_key(records, *text) ? 1 : 0;
    }
    if (keys > kLeastShareOfKeys * texts) links.push_back(static_cast<FieldIndex>(field));
  }
  return links;
}

/// Gives lists to the fields that gain most from them.
void add_words(Schema& schema, const RecordSet& records, std::size_t cache_bytes) {
  const std::vector<SamplePage> pages = sample_pages(schema, records, kPagesForWords);
  const std::vector<GroupIndex> groups = schema.group_by_field();
  std::vector<page_training::LearnedWords> learned(schema.fields.size());
  on_all_cores()(learned.size(), [&](std::size_t field) {
    if (groups[field] <= kFirstGroup || schema.fields[field].type != FieldType::kText) return;
    ColumnRefs columns;
    for (const SamplePage& page : pages) columns.push_back(&page[field]);
    learned[field] = page_training::learn_words(
        columns, std::min(cache_bytes / kListDivisor + kBytesForCodes, kMaxCodedPageBytes));
  });
  std::vector<std::size_t> order(learned.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(),
                           [&](std::size_t field) { return learned[field].saved_bytes; });
  std::size_t room = cache_bytes / kAllListsDivisor;
  for (const std::size_t field : order) {
    if (!learned[field].list || learned[field].air_bytes > room) continue;
    room -= learned[field].air_bytes;
    schema.fields[field].words = {true, learned[field].list};
  }
}

}  // namespace

Schema schema_for_records(std::string_view json, const RecordSet& records, std::size_t cache_bytes) {
  const std::vector<Row> rows = grouping_sample(records);
  const auto grouped = [&](const Crowding& crowding) {
    return with_valued_groups(schema_from_json(json, rows, crowding));
  };
  Schema apart = grouped({});
  const auto cache = static_cast<double>(cache_bytes);
  if (records.size() < 2 * kLoadedSlotsPerPage ||
      plain_record_bytes(rows) * static_cast<double>(records.size()) < kComfortableShare * cache)
    return apart;

  const Schema joined = grouped({.followers = true});
  const Schema linked = grouped({.links = link_fields(apart, rows, records)});
  const GroupSizes sizes(std::array<const Schema*, 3>{&apart, &joined, &linked}, records);
  const double excess = sizes.bytes(apart) - kComfortableShare * cache;
  if (excess <= 0) return apart;
  Schema chosen = apart;
  if (sizes.bytes(apart) - sizes.bytes(joined) > kWorthwhileShare * excess &&
      sizes.bytes(joined, kFirstGroup + 1) < cache / 2) {
    chosen = joined;
  } else if (sizes.bytes(linked, kFirstGroup + 1) < cache * kMostShareForLinks) {
    chosen = linked;
  }
  // Every channel would have to air all the lists.
  if (chosen.channels.names.empty()) add_words(chosen, records, cache_bytes);
  return chosen;
}

}  // namespace kestrel::importer
