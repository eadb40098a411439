#include "format/page_training/page_trainer.h"

#include <cmath>
#include <numeric>
#include <utility>

#include "format/page_codec/row_order.h"
#include "format/page_codec/segment.h"
#include "format/page_training/column_order.h"
#include "format/page_training/number_trainer.h"
#include "format/page_training/text_trainer.h"

namespace kestrel::page_training {
namespace {

// These bound the time and the memory of training, whatever the sample.
constexpr std::size_t kMaxPages = 1500;
constexpr std::size_t kMaxRows = 64'000;
constexpr std::size_t kMaxCells = 1'000'000;
constexpr std::size_t kMaxTextBytes = 8'000'000;
constexpr std::size_t kTrialShare =
    14;  ///< A trial learns from one in this many of the pages that those allow.
constexpr std::size_t kMaxRelatives = 14;

constexpr std::size_t kLeastColumnBytes = 16;
/// Unused bytes of a model, which would list about a thousand words.
constexpr std::size_t kWorthAnotherTraining = 4000;
constexpr double kNumberAppetite = 2;

/// A model is learned from segments of about this many rows, and then serves for any length.
constexpr std::size_t kTrainedSegmentRows = 64;
constexpr std::size_t kShortestSegment = 8;
constexpr double kLeastRestartBytes = 2.5;  ///< A size, and what the entropy coder wastes.
constexpr std::size_t kWeighedPages = 60;

// The bytes that every record may grow by to spare the reader of one row a symbol.
constexpr double kInstantBytesPerSymbol = 0.0014;
constexpr double kRelaxedBytesPerSymbol = 0.00016;
constexpr double kLargeRowBytes = 24;  ///< A larger row may grow in proportion.

/// Reports, reception, models and watches take about an eighth of a cache, and more as traffic grows.
constexpr double kRoomyShare = 0.8;

struct OfferedPage {
  ColumnRefs columns;
  page_codec::RowOrder order;
};

struct Sample {
  std::vector<SamplePage> pages;
  std::size_t few = 0;
};

Sample scattered(const std::vector<OfferedPage>& offered) {
  // Steps of the golden ratio spread evenly, however few are taken.
  std::size_t step = offered.size() * 618 / 1000;
  while (std::gcd(step, offered.size()) > 1) ++step;
  Sample sample;
  std::size_t rows = 0;
  std::size_t text_bytes = 0;
  const auto within = [&](std::size_t share) {
    return sample.pages.size() * share < kMaxPages &&
           rows * share < std::min(kMaxRows, kMaxCells / offered.front().columns.size()) &&
           text_bytes * share < kMaxTextBytes;
  };
  for (std::size_t count = 0; count < offered.size() * (kSlotsPerPage / kTrainedSegmentRows + 1) && within(1);
       ++count) {
    const auto& [columns, order] = offered[count * step % offered.size()];
    const page_codec::RowSlots slots = page_codec::segment_of(
        order, page_codec::rows_in_segment(order.size(), kTrainedSegmentRows), count / offered.size());
    if (slots.empty()) continue;
    SamplePage page{columns};
    page.sheet.reset({static_cast<int>(columns.size())}, slots);
    sample.few += within(kTrialShare) ? 1 : 0;
    rows += page.sheet.slots.size();
    for (const Column* column : page.columns)
      text_bytes += column->characters.size() * slots.size() / column->size();
    sample.pages.push_back(std::move(page));
  }
  sample.few = std::min(sample.few, (sample.pages.size() + 1) / 2);
  return sample;
}

/// Of the columns before `place`, the latest and those nearest in the schema, which tend to be related.
std::vector<int> relatives(const std::vector<int>& order, std::size_t place) {
  std::vector<int> earlier(order.begin(), order.begin() + static_cast<std::ptrdiff_t>(place));
  if (earlier.size() <= kMaxRelatives) return earlier;
  std::ranges::stable_sort(earlier.begin(), earlier.end() - kMaxRelatives / 2, std::greater(),
                           [&](int column) { return std::abs(column - order[place]); });
  return {earlier.end() - kMaxRelatives, earlier.end()};
}

std::vector<int> choose_order(const std::vector<Field>& fields, Sample& sample, DecodeBudget budget) {
  const auto orders =
      column_orders(std::span(sample.pages).first(std::min(sample.pages.size(), 2 * sample.few)));
  if (orders.size() == 1) return orders.front();
  std::vector<double> sizes;
  for (std::vector<int> order : orders) {
    std::erase_if(order, [&](int column) { return is_textual(fields[column].type); });
    double& bits = sizes.emplace_back();
    for (std::size_t place = 0; place < order.size(); ++place) {
      bits +=
          size_up_numbers({fields, sample.pages, sample.few, budget, order[place], relatives(order, place)});
    }
  }
  return orders[std::ranges::min_element(sizes) - sizes.begin()];
}

/// How much of the model a column can put to use, beside the others. Long text needs long lists of words.
double appetite(const Sample& sample, int column) {
  if (!sample.pages.front().columns[column]->textual) return kNumberAppetite;
  double characters = 0;
  double rows = 0;
  for (const SamplePage& page : std::span(sample.pages).first(sample.few)) {
    for (std::string_view above; const std::uint8_t slot : page.sheet.slots) {
      const std::string_view text = page.columns[column]->text(slot);
      characters += static_cast<double>(text.size() - bits::common_prefix(text, std::exchange(above, text)));
      ++rows;
    }
  }
  return kNumberAppetite + characters / rows;
}

page_codec::PageModel train_within(const std::vector<Field>& fields, Sample& sample, DecodeBudget budget,
                                   std::size_t bytes) {
  page_codec::PageModel model = page_codec::plain_model(fields);
  const std::vector<int> order = choose_order(fields, sample, budget);
  std::vector<double> appetites;
  for (const int column : order) appetites.push_back(appetite(sample, column));
  std::vector<page_codec::NumberModel> trained_numbers;
  for (std::size_t place = 0; place < order.size(); ++place) {
    // Most columns need far less than their share of what is left, so each may take nearly twice that.
    const std::size_t left = bytes - std::min(bytes, page_codec::write_page_model(model).size());
    const double all = std::reduce(appetites.begin() + static_cast<std::ptrdiff_t>(place), appetites.end());
    const auto allowance =
        static_cast<std::size_t>(static_cast<double>(left) * 2 * appetites[place] / (all + appetites[place]));
    const Training training{fields,   sample.pages, sample.few, budget, order[place], relatives(order, place),
                            allowance};
    if (model.textual[training.column]) {
      model.columns.emplace_back(train_text(training, model.columns));
    } else {
      model.columns.emplace_back(trained_numbers.emplace_back(train_numbers(training, trained_numbers)));
    }
  }
  return model;
}

/// What some pages take when they are cut into segments of one length.
struct Weight {
  double rows = 0;
  double segments = 0;
  double bytes = 0;
  double symbols = 0;
};

Weight weigh(const page_codec::PageModel& model, const std::vector<OfferedPage>& offered,
             std::size_t segment_rows) {
  Weight weight;
  for (std::size_t at = 0; at < offered.size(); at += offered.size() / kWeighedPages + 1) {
    const auto& [columns, order] = offered[at];
    for (const page_codec::RowSlots slots : page_codec::segments_of(order, segment_rows)) {
      page_codec::SymbolWriter out;
      page_codec::write_segment(out, model, columns, slots);
      weight.bytes += static_cast<double>(out.finish(columns.size()).size() + 1);
      weight.symbols += static_cast<double>(out.symbol_count());
      ++weight.segments;
    }
    weight.rows += static_cast<double>(order.size());
  }
  return weight;
}

/// A reader decodes half a segment to reach a row, and each segment takes some bytes to start afresh. This
/// length makes the sum of the two costs least.
std::size_t best_segment_rows(const page_codec::PageModel& model, const std::vector<OfferedPage>& offered,
                              DecodeBudget budget) {
  const Weight whole = weigh(model, offered, kSlotsPerPage);
  const Weight cut = weigh(model, offered, kTrainedSegmentRows / 2);
  if (cut.segments == whole.segments) return kTrainedSegmentRows;
  const double restart_bytes =
      std::max(kLeastRestartBytes, (cut.bytes - whole.bytes) / (cut.segments - whole.segments));
  const double bytes_per_symbol =
      (budget == DecodeBudget::kInstant ? kInstantBytesPerSymbol : kRelaxedBytesPerSymbol) *
      std::max(1.0, whole.bytes / whole.rows / kLargeRowBytes);
  const double rows = std::sqrt(2 * restart_bytes * whole.rows / (bytes_per_symbol * whole.symbols));
  return std::clamp(static_cast<std::size_t>(rows), kShortestSegment, kSlotsPerPage);
}

page_codec::PageModel train_page_model(const std::vector<Field>& fields,
                                       const std::vector<OfferedPage>& offered, DecodeBudget budget,
                                       std::size_t max_bytes) {
  Sample sample = scattered(offered);
  std::size_t aim = std::min<std::size_t>(max_bytes, 1 << 20) * 19 / 20;
  for (int attempt = 0; attempt < 4 && !sample.pages.empty() && aim >= kLeastColumnBytes * fields.size();
       ++attempt) {
    page_codec::PageModel model = train_within(fields, sample, budget, aim);
    if (const std::size_t size = page_codec::write_page_model(model).size(); size <= max_bytes) {
      // Bytes are kept back for later columns, which may not need them. Earlier lists of words were then cut
      // short.
      if (size > max_bytes * 2 / 3 && size + kWorthAnotherTraining < max_bytes) {
        page_codec::PageModel fuller = train_within(fields, sample, budget, aim + (max_bytes - size) * 3 / 2);
        if (page_codec::write_page_model(fuller).size() <= max_bytes) model = std::move(fuller);
      }
      model.segment_rows = best_segment_rows(model, offered, budget);
      return model;
    }
    aim = attempt == 0 ? aim * 3 / 4 : aim / 3;
  }
  return page_codec::plain_model(fields);
}

}  // namespace

page_codec::PageCodec train_page_codec(const std::vector<Field>& fields,
                                       const std::vector<ColumnRefs>& sample, DecodeBudget budget,
                                       std::size_t max_bytes, const ColumnRefs& keys) {
  std::vector<OfferedPage> offered;
  for (std::size_t at = 0; at < sample.size() && !fields.empty(); ++at)
    offered.push_back({sample[at], page_codec::order_rows(sample[at], keys.empty() ? nullptr : keys[at])});
  return page_codec::PageCodec::parse(
      fields, page_codec::write_page_model(train_page_model(fields, offered, budget, max_bytes)));
}

DecodeBudget budget_of(GroupIndex group) {
  return group <= kFirstGroup ? DecodeBudget::kInstant : DecodeBudget::kRelaxed;
}

bool leaves_room(double page_bytes, std::size_t cache_bytes) {
  return page_bytes <= kRoomyShare * static_cast<double>(cache_bytes);
}

page_codec::PageCodec shortened(const page_codec::PageCodec& codec, DecodeBudget budget) {
  // Keys and prices have short segments already, and each costs them more.
  const std::size_t parts = budget == DecodeBudget::kInstant ? 2 : 3;
  return codec.with_segment_rows(std::max(kShortestSegment, codec.segment_rows() / parts));
}

}  // namespace kestrel::page_training
