#include "lab/measure/codecs/page_figures.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <random>

#include "format/page_codec/page_codec.h"
#include "format/page_training/page_trainer.h"
#include "lab/measure/codecs/stopwatch.h"

namespace kestrel::lab::codecs {
namespace {

constexpr std::size_t kItemizedPages = 1000;
constexpr std::size_t kTimedDecodes = 1000;
constexpr std::size_t kPortfolioRows = 500;
constexpr std::size_t kTimedPortfolios = 21;
constexpr std::size_t kSweptBytes = 64'000'000;

struct GroupPages {
  store::ColumnPool pool;
  std::vector<ColumnRefs> training;
  std::vector<ColumnRefs> held_out;
  ColumnRefs training_keys;
  ColumnRefs held_out_keys;
  double held_out_rows = 0;
};

double rows_of(const store::Page& page) { return static_cast<double>(page.record_count()); }

GroupPages divide_pages(const store::Store& store, GroupIndex group) {
  GroupPages pages;
  const std::size_t stride =
      std::max<std::size_t>(2, store.page_count() / page_training::kWantedSamplePages + 1);
  for (PageNumber number = 0; number < store.page_count(); ++number) {
    const store::Page* page = store.peek(number);
    if (page == nullptr) continue;
    const bool trains = number % stride == 1;
    (trains ? pages.training : pages.held_out)
        .push_back(pages.pool.columns_of(*page, store.schema().groups[group]));
    (trains ? pages.training_keys : pages.held_out_keys).push_back(pages.pool.keys_of(*page));
    if (!trains) pages.held_out_rows += rows_of(*page);
  }
  return pages;
}

void check_round_trips(const page_codec::PageCodec& codec, const std::vector<ColumnRefs>& pages,
                       const std::vector<Bytes>& coded) {
  std::vector<Column> decoded;
  for (std::size_t at = 0; at < pages.size(); ++at) {
    codec.decode(coded[at], decoded);
    if (!std::ranges::equal(decoded, pages[at], {}, {},
                            [](const Column* column) -> const Column& { return *column; })) {
      throw std::runtime_error("a page did not come back as it went in");
    }
  }
}

/// Microseconds for each whole page.
double page_time(const page_codec::PageCodec& codec, const std::vector<Bytes>& coded,
                 std::size_t batch_pages) {
  const std::vector<ByteView> pages(coded.begin(), coded.end());
  return 1e6 / static_cast<double>(pages.size()) * seconds_taken([&] {
           for (std::size_t done = 0; done < pages.size(); done += batch_pages) {
             std::vector<std::vector<Column>> decoded(std::min(batch_pages, pages.size() - done));
             codec.decode(std::span(pages).subspan(done, decoded.size()), decoded);
           }
         });
}

/// Empties the processor's caches, as the time between two reads does.
void sweep_caches() {
  static std::vector<std::uint8_t> swept(kSweptBytes);
  for (std::size_t at = 0; at < swept.size(); at += 64) ++swept[at];
}

/// Seconds to read rows picked at random, or to find their keys. The results are checked.
double read_once(const page_codec::PageCodec& codec, const std::vector<ColumnRefs>& pages,
                 const std::vector<Bytes>& coded, bool by_key, std::size_t count, std::minstd_rand& random) {
  std::vector<const ColumnRefs*> sources;
  std::vector<page_codec::WantedRow> rows;
  std::vector<page_codec::WantedText> texts;
  page_codec::FlatValues values;
  while (rows.size() < count) {
    const std::size_t at = random() % coded.size();
    const std::size_t slot = random() % kSlotsPerPage;
    const Column& first = *pages[at].front();
    if (slot >= first.size() || (by_key && first.present[slot] == 0)) continue;
    sources.push_back(&pages[at]);
    rows.push_back({coded[at], slot, values.add(pages[at].size())});
    if (by_key) texts.push_back({coded[at], first.text(slot)});
  }
  if (count > 1) sweep_caches();
  const double seconds =
      seconds_taken([&] { by_key ? codec.find_texts(texts) : codec.read_rows(rows, values); });
  for (std::size_t at = 0; at < count; ++at) {
    for (std::size_t cell = rows[at].first_cell; const Column* column : *sources[at]) {
      if (by_key ? texts[at].slot != rows[at].slot : values.get(cell++) != column->get(rows[at].slot))
        throw std::runtime_error("a row did not come back as it went in");
    }
  }
  return seconds;
}

/// The median of some such reads.
double read_time(const page_codec::PageCodec& codec, const std::vector<ColumnRefs>& pages,
                 const std::vector<Bytes>& coded, bool by_key, std::size_t count) {
  std::minstd_rand random;
  std::vector<double> times(count > 1 ? kTimedPortfolios : kTimedDecodes);
  for (double& time : times) time = read_once(codec, pages, coded, by_key, count, random);
  std::ranges::sort(times);
  return times[times.size() / 2];
}

void print_columns(const page_codec::PageCodec& codec, const std::vector<Field>& fields,
                   const GroupPages& pages) {
  std::vector<double> bits(fields.size());
  double rows = 0;
  for (std::size_t at = 0; at < pages.held_out.size(); at += pages.held_out.size() / kItemizedPages + 1) {
    const Column* keys = pages.held_out_keys[at];
    std::ranges::transform(bits, codec.bits_by_column(pages.held_out[at], keys), bits.begin(), std::plus());
    rows += static_cast<double>(std::ranges::count(keys->present, 1));
  }
  for (std::size_t at = 0; at < fields.size(); ++at)
    fmt::print("  {:<24}{:>8.2f}\n", fields[at].name, bits[at] / 8 / rows);
}

/// Returns the bytes a row.
double print_group(const store::Store& store, const store::Store& learned_from, GroupIndex group,
                   const PageOptions& options) {
  const GroupPages pages = divide_pages(store, group);
  const GroupPages earlier = divide_pages(learned_from, group);
  const std::vector<Field> fields = store.schema().fields_of(group);
  const page_training::DecodeBudget budget = page_training::budget_of(group);
  Bytes model;
  const double training = seconds_taken([&] {
    const auto trained = page_training::train_page_codec(fields, earlier.training, budget,
                                                         options.max_model_bytes, earlier.training_keys);
    model = (options.shortened ? page_training::shortened(trained, budget) : trained).serialize();
  });
  const page_codec::PageCodec codec = page_codec::PageCodec::parse(fields, model).with(options.vectors);
  std::vector<Bytes> coded;
  const double encoding = seconds_taken([&] {
    for (std::vector<page_codec::PageToCode> batch; const ColumnRefs& page : pages.held_out) {
      batch.push_back({page, pages.held_out_keys[coded.size() + batch.size()]});
      if (batch.size() < options.batch_pages && &page != &pages.held_out.back()) continue;
      std::ranges::move(codec.encode_all(std::exchange(batch, {})), std::back_inserter(coded));
    }
  });
  check_round_trips(codec, pages.held_out, coded);
  double bytes = 0;
  for (const Bytes& page : coded) bytes += static_cast<double>(page.size());
  const auto page_count = static_cast<double>(coded.size());
  fmt::print("group {:<20}{:>8.2f}{:>10.1f}{:>10.1f}{:>10.1f}{:>13.2f}{:>9.2f}{:>10.1f}{:>11.1f}\n", group,
             bytes / pages.held_out_rows, encoding * 1e6 / page_count,
             page_time(codec, coded, options.batch_pages),
             1e6 * read_time(codec, pages.held_out, coded, group == kKeyGroup, 1),
             1e3 * read_time(codec, pages.held_out, coded, group == kKeyGroup, kPortfolioRows), training,
             static_cast<double>(model.size()) / 1e3, static_cast<double>(codec.memory_bytes()) / 1e3);
  print_columns(codec, fields, pages);
  return bytes / pages.held_out_rows;
}

}  // namespace

void print_page_figures(const store::Store& store, const store::Store& learned_from,
                        const PageOptions& options) {
  fmt::print("{:<26}{:>8}{:>10}{:>10}{:>10}{:>13}{:>9}{:>10}{:>11}\n", "", "B/row", "encode us", "decode us",
             "a row us", "500 cold ms", "train s", "model KB", "memory KB");
  double total = 0;
  for (std::size_t group = 0; group < store.schema().groups.size(); ++group) {
    total += print_group(store, learned_from, static_cast<GroupIndex>(group), options);
  }
  fmt::print("{:<26}{:>8.2f}\n", "all groups", total);
}

}  // namespace kestrel::lab::codecs
