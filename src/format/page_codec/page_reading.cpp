#include "format/page_codec/page_reading.h"

#include "format/page_codec/page_layout.h"
#include "format/page_codec/plain_page.h"
#include "format/page_codec/segment_jobs.h"

namespace kestrel::page_codec {
namespace {

/// A page is seldom in the processor's cache, so its head is asked for this many turns early.
constexpr std::size_t kPrefetchLead = 12;

/// Whole pages are decoded until they have so many cells of text, which bounds the memory that those take.
constexpr std::size_t kMostTextsAtOnce = 40'000;

void clear_columns(const PageModel& model, std::size_t slots, std::vector<Column>& columns) {
  columns.resize(model.textual.size());
  for (std::size_t at = 0; Column & column : columns) {
    column.textual = model.textual[at++];
    column.characters.clear();
    column.present.assign(slots, 0);
    column.numbers.assign(slots, 0);
  }
}

void gather_texts(const PageModel& model, const FlatValues& values, const WholePage& page) {
  std::size_t first = page.first_cell;
  for (const ColumnModel& held : model.columns) {
    Column& column = (*page.columns)[column_of(held)];
    if (!column.textual) continue;
    for (std::size_t slot = 0; slot < column.size(); ++slot) {
      column.present[slot] = values.has_value(first + slot) ? 1 : 0;
      column.characters += values.text(first + slot);
      column.numbers[slot] = std::ssize(column.characters);
    }
    first += kSlotsPerPage;
  }
}

/// Gives each run of items on one page to `visit`, with the page's layout.
template <typename Wanted, typename Visit>
void by_page(const PageModel& model, std::span<Wanted> wanted, const Visit& visit) {
  PageLayout layout;
  for (std::size_t begin = 0, end = 0; begin < wanted.size(); begin = end) {
    const ByteView page = wanted[begin].page;
    for (; end < wanted.size() && wanted[end].page.data() == page.data() &&
           wanted[end].page.size() == page.size();
         ++end)
      __builtin_prefetch(wanted[std::min(end + kPrefetchLead, wanted.size() - 1)].page.data());
    layout.read(model, page);
    visit(layout, wanted.subspan(begin, end - begin));
  }
}

void read_from_plain_page(const PageModel& model, const PageLayout& layout, std::span<const WantedRow> wanted,
                          FlatValues& values) {
  const std::size_t last = std::min(kSlotsPerPage, std::ranges::max(wanted, {}, &WantedRow::slot).slot);
  std::vector<Column> columns;
  for (const bool textual : model.textual)
    columns.emplace_back(textual).grow(std::min(last + 1, layout.slots));
  Reader in(layout.plain_rows);
  read_plain_rows(in, columns);
  for (const WantedRow& row : wanted) {
    for (std::size_t at = 0; at < columns.size() && row.slot < layout.slots; ++at) {
      const Column& column = columns[at];
      if (column.present[row.slot] == 0) continue;
      column.textual ? values.set(row.first_cell + at, column.text(row.slot))
                     : values.set(row.first_cell + at, column.numbers[row.slot]);
    }
  }
}

/// Searches pages of one text column that ascends, each step of all searches side by side. The texts of one
/// page share each step until their ways part.
class Searcher {
 public:
  /// All that are added are parts of `wanted`.
  Searcher(const PageModel& model, std::span<WantedText> wanted, Vectors vectors)
      : model_(model), wanted_(wanted), vectors_(vectors) {
    findings_.reserve(wanted.size());  // Searches point into it.
  }

  void add(const PageLayout& layout, std::span<WantedText> wanted) {
    if (layout.segments.empty()) return;
    const std::size_t begin = segments_.size();
    const bool is_reordered = layout.form == PageForm::kReordered;
    for (const ByteView bytes : layout.segments) {
      const RowSlots rows = layout.rows(segments_.size() - begin);
      segments_.push_back({bytes, static_cast<std::uint32_t>(is_reordered ? slots_.size() : rows.front()),
                           static_cast<std::uint16_t>(rows.size()), is_reordered});
      if (is_reordered) slots_.insert(slots_.end(), rows.begin(), rows.end());
    }
    for (const WantedText& text : wanted)
      findings_.push_back({text.text, static_cast<std::size_t>(&text - wanted_.data())});
    searches_.push_back({std::span(findings_).last(wanted.size()), begin, segments_.size()});
  }

  void finish() {
    while (halve()) continue;
    for (const Search& search : searches_) add_job(search, segments_[search.begin].rows);
    run();
    for (const Search& search : searches_) {
      const Segment& segment = segments_[search.begin];
      for (const Finding& finding : search.findings) {
        if (!finding.row) continue;
        const std::size_t place = segment.first + *finding.row;
        wanted_[finding.place].slot = segment.is_reordered ? slots_[place] : place;
      }
    }
  }

 private:
  struct Segment {
    ByteView bytes;
    std::uint32_t first;  ///< Its first slot, or if it is reordered, that one's place in `slots_`.
    std::uint16_t rows;
    bool is_reordered;
  };
  struct Search {
    std::span<Finding> findings;
    std::size_t begin = 0;  ///< The segments that may hold them.
    std::size_t end = 0;

    [[nodiscard]] std::size_t middle() const { return (begin + end) / 2; }
  };

  /// Narrows each search by the first row of its middle segment. Returns false once all have one segment.
  bool halve() {
    for (const Search& search : searches_) {
      if (search.end - search.begin > 1) add_job(search, 1);
    }
    if (jobs_.empty()) return false;
    run();
    for (std::size_t at = searches_.size(); at-- > 0;) {
      const Search whole = searches_[at];
      if (whole.end - whole.begin == 1) continue;
      const std::span<Finding> later = std::ranges::partition(whole.findings, &Finding::begins_after);
      const Search lower{whole.findings.first(whole.findings.size() - later.size()), whole.begin,
                         whole.middle()};
      const Search upper{later, whole.middle(), whole.end};
      searches_[at] = later.empty() ? lower : upper;
      if (!later.empty() && !lower.findings.empty()) searches_.push_back(lower);
    }
    return true;
  }

  void add_job(const Search& search, int rows) {
    jobs_.push_back({.bytes = segments_[search.middle()].bytes, .rows = rows, .findings = search.findings});
  }

  void run() {
    FlatValues none;
    run_jobs(model_, jobs_, none, vectors_);
    jobs_.clear();
  }

  const PageModel& model_;
  std::span<WantedText> wanted_;
  Vectors vectors_;
  std::vector<Segment> segments_;
  std::vector<std::uint8_t> slots_;
  std::vector<Finding> findings_;
  std::vector<Search> searches_;
  std::vector<SegmentJob> jobs_;
};

/// Decodes whole pages of one text column, and then looks for texts in each.
class Scanner {
 public:
  /// From this many texts, it is quicker than a search for each.
  static constexpr std::size_t kManyTexts = 48;

  Scanner(const PageModel& model, Vectors vectors) : model_(model), vectors_(vectors) {}

  void add(const PageLayout& layout, std::span<WantedText> wanted) {
    pages_.push_back({wanted, rows_.size(), layout.order().size(), layout.ascending});
    for (const std::uint8_t slot : layout.order()) rows_.push_back({wanted.front().page, slot, rows_.size()});
    if (rows_.size() >= kMostLanes * model_.segment_rows * 2) finish();
  }

  void finish() {
    FlatValues values;
    values.add(rows_.size());
    read_rows(model_, rows_, values, vectors_);
    const auto text_of = [&](const WantedRow& row) { return values.text(row.first_cell); };
    for (const Page& page : pages_) {
      const auto rows = std::span(rows_).subspan(page.first_row, page.rows);
      for (WantedText& wanted : page.wanted) {
        const auto near =
            page.ascending ? std::span(std::ranges::equal_range(rows, wanted.text, {}, text_of)) : rows;
        const auto found = std::ranges::find_if(near, [&](const WantedRow& row) {
          return values.has_value(row.first_cell) && text_of(row) == wanted.text;
        });
        if (found != near.end()) wanted.slot = found->slot;
      }
    }
    pages_.clear();
    rows_.clear();
  }

 private:
  struct Page {
    std::span<WantedText> wanted;
    std::size_t first_row;
    std::size_t rows;
    bool ascending;
  };

  const PageModel& model_;
  Vectors vectors_;
  std::vector<Page> pages_;
  std::vector<WantedRow> rows_;
};

}  // namespace

std::size_t read_pages(const PageModel& model, std::span<const ByteView> pages,
                       std::span<std::vector<Column>> columns, std::size_t most_text, Vectors vectors) {
  const std::size_t texts_in_each = std::ranges::count(model.textual, true) * kSlotsPerPage;
  const std::size_t count = std::min(pages.size(), kMostTextsAtOnce / (texts_in_each + 1) + 1);
  std::vector<PageLayout> layouts(count);
  std::vector<WholePage> modelled;
  std::vector<SegmentJob> jobs;
  FlatValues texts;
  texts.limit_text(most_text);
  texts.reserve(count * texts_in_each);
  for (std::size_t at = 0; at < count; ++at) {
    PageLayout& layout = layouts[at];
    layout.read(model, pages[at]);
    clear_columns(model, layout.slots, columns[at]);
    if (layout.form == PageForm::kPlain) {
      Reader in(layout.plain_rows);
      read_plain_rows(in, columns[at]);
      continue;
    }
    modelled.push_back({&columns[at], texts.add(texts_in_each)});
    for (std::size_t segment = 0; const ByteView bytes : layout.segments) {
      const RowSlots rows = layout.rows(segment++);
      jobs.push_back({.bytes = bytes,
                      .rows = static_cast<int>(rows.size()),
                      .page = modelled.back(),
                      .slots = rows.data()});
    }
  }
  run_jobs(model, jobs, texts, vectors);
  for (const WholePage& page : modelled) gather_texts(model, texts, page);
  return count;
}

void read_rows(const PageModel& model, std::span<const WantedRow> wanted, FlatValues& values,
               Vectors vectors) {
  std::vector<Delivery> deliveries;
  deliveries.reserve(wanted.size());  // Jobs point into it.
  std::vector<SegmentJob> jobs;
  by_page(model, wanted, [&](const PageLayout& layout, std::span<const WantedRow> rows) {
    if (layout.form == PageForm::kPlain) return read_from_plain_page(model, layout, rows, values);
    const std::size_t before = deliveries.size();
    for (const WantedRow& row : rows) {
      if (const auto place = layout.row_of(row.slot))
        deliveries.push_back({static_cast<int>(*place), row.first_cell});
    }
    std::span<Delivery> left = std::span(deliveries).subspan(before);
    if (!std::ranges::is_sorted(left, {}, &Delivery::row)) std::ranges::sort(left, {}, &Delivery::row);
    const auto each = static_cast<int>(layout.rows_in_each);
    while (!left.empty()) {
      const int segment = left.front().row / each;
      std::size_t count = 0;
      for (; count < left.size() && left[count].row < (segment + 1) * each; ++count)
        left[count].row -= segment * each;
      jobs.push_back({layout.segments[segment], left[count - 1].row + 1, left.first(count)});
      left = left.subspan(count);
    }
  });
  run_jobs(model, jobs, values, vectors);
}

void find_texts(const PageModel& model, std::span<WantedText> wanted, Vectors vectors) {
  Searcher searcher(model, wanted, vectors);
  Scanner scanner(model, vectors);
  by_page(model, wanted, [&](const PageLayout& layout, std::span<WantedText> texts) {
    for (WantedText& text : texts) text.slot.reset();
    const bool searched =
        layout.ascending && layout.form != PageForm::kPlain && texts.size() < Scanner::kManyTexts;
    searched ? searcher.add(layout, texts) : scanner.add(layout, texts);
  });
  searcher.finish();
  scanner.finish();
}

}  // namespace kestrel::page_codec
