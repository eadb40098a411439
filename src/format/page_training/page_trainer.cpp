#include "format/page_training/page_trainer.h"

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
constexpr double kNumberAppetite = 2;

// Work is counted in well-predicted numbers, which take about 15 ns each. A text counts as three.
constexpr double kWorkPerByte = 3;
constexpr double kMostByteWork = 20;  ///< For each row. Longer rows are mostly noise, which is only copied.
constexpr double kSegmentWork = 420;
constexpr std::size_t kShortestSegment = 20;

struct OfferedPage {
  ColumnRefs columns;
  page_codec::RowOrder order;
};

struct Sample {
  std::vector<SamplePage> pages;
  std::size_t few = 0;
};

Sample scattered(const std::vector<OfferedPage>& offered, std::size_t segment_rows) {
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
  for (std::size_t count = 0; count < offered.size() * (kSlotsPerPage / segment_rows + 1) && within(1);
       ++count) {
    const auto& [columns, order] = offered[count * step % offered.size()];
    const page_codec::RowSlots slots = page_codec::segment_of(
        order, page_codec::rows_in_segment(order.size(), segment_rows), count / offered.size());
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

page_codec::PageModel train_segmented(const std::vector<Field>& fields,
                                      const std::vector<OfferedPage>& offered, DecodeBudget budget,
                                      std::size_t max_bytes, std::size_t segment_rows) {
  Sample sample = scattered(offered, segment_rows);
  std::size_t aim = std::min<std::size_t>(max_bytes, 1 << 20) * 19 / 20;
  for (int attempt = 0; attempt < 4 && !sample.pages.empty() && aim >= kLeastColumnBytes * fields.size();
       ++attempt) {
    page_codec::PageModel model = train_within(fields, sample, budget, aim);
    model.segment_rows = segment_rows;
    if (page_codec::write_page_model(model).size() <= max_bytes) return model;
    aim = attempt == 0 ? aim * 3 / 4 : aim / 3;
  }
  return page_codec::plain_model(fields);
}

/// The longest segments in which a row can still be had at once. Time goes mostly with the cells and the
/// bits.
std::size_t instant_segment_rows(const page_codec::PageModel& model, const std::vector<OfferedPage>& sample) {
  const std::size_t cells = model.textual.size() + 2 * std::ranges::count(model.textual, true);
  double work = 1;
  double slots = 0;
  for (std::size_t at = 0; at < sample.size(); at += sample.size() / 50 + 1) {
    const std::size_t size = sample[at].order.size();
    const auto bytes =
        static_cast<double>(page_codec::write_segment(model, sample[at].columns, sample[at].order).size());
    work += static_cast<double>(size * cells) +
            std::min(kWorkPerByte * bytes, kMostByteWork * static_cast<double>(size));
    slots += static_cast<double>(size);
  }
  return std::clamp(static_cast<std::size_t>(kSegmentWork * slots / work), kShortestSegment, kSlotsPerPage);
}

page_codec::PageModel train_page_model(const std::vector<Field>& fields,
                                       const std::vector<OfferedPage>& sample, DecodeBudget budget,
                                       std::size_t max_bytes) {
  if (fields.empty()) return {};
  page_codec::PageModel model = train_segmented(fields, sample, budget, max_bytes, kSlotsPerPage);
  if (budget == DecodeBudget::kRelaxed || model.columns.empty()) return model;
  const std::size_t segment_rows = instant_segment_rows(model, sample);
  return segment_rows == kSlotsPerPage ? model
                                       : train_segmented(fields, sample, budget, max_bytes, segment_rows);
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

}  // namespace kestrel::page_training
