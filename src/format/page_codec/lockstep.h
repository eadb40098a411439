// Decodes a segment in each lane of an engine, a cell of each at a time.
#pragma once

#include "base/record/prefetch.h"
#include "format/page_codec/number_decoder.h"
#include "format/page_codec/segment_jobs.h"
#include "format/page_codec/text_decoder.h"

namespace kestrel::page_codec {

template <typename Engine>
class Lockstep {
  static constexpr std::size_t kWidth = Engine::kWidth;
  using Set = LaneSet<kWidth>;

 public:
  Lockstep(const PageModel& model, FlatValues& values) : model_(model), values_(values) {}

  /// Takes a job for each lane or fewer, the longest first. Returns false if they need too much memory.
  bool run(std::span<const SegmentJob> jobs) {
    const int rows = jobs.front().rows;
    const std::size_t fixed_bytes = LaneSheet<kWidth>::bytes_for(model_.layout(), rows) +
                                    model_.columns.size() * sizeof(NumberDecoder<Engine>);
    if (kWidth > 1 && fixed_bytes > kMostScratchBytes) return false;
    start(jobs);
    Set lanes = Set::first(jobs.size());
    for (int row = 0; !lanes.empty(); ++row) {
      if (!decode_row(row, lanes, kMostScratchBytes - fixed_bytes)) return false;
      if (!jobs.front().findings.empty()) lanes = search(jobs, row, lanes);
      if (jobs.front().page.columns != nullptr) deliver_texts(jobs, row, lanes);
      for (const std::size_t lane : lanes.where([&](std::size_t at) { return next_rows_[at] == row; })) {
        deliver(row, lane);
        if (row + 1 == jobs[lane].rows) lanes.remove(lane);
      }
    }
    if (jobs.front().page.columns != nullptr) deliver_pages(jobs);
    return true;
  }

 private:
  /// A few bytes can stand for a great deal of text, which must not be believed without limit. A segment has
  /// at most the text of the largest records, in its rows so far and this many more.
  static constexpr std::size_t kSpareRows = 8;

  void start(std::span<const SegmentJob> jobs) {
    sheet_.reset(model_.layout(), jobs.front().rows);
    numbers_.clear();
    texts_.clear();
    const auto text_columns = static_cast<std::size_t>(std::ranges::count(model_.textual, true));
    numbers_.reserve(model_.columns.size() - text_columns);
    texts_.reserve(text_columns);
    for (const ColumnModel& column : model_.columns) {
      if (const auto* numbers = std::get_if<NumberModel>(&column)) {
        numbers_.emplace_back(*numbers, sheet_);
      } else {
        texts_.emplace_back(std::get<TextModel>(column), sheet_);
      }
    }
    fill(given_, 0);
    for (std::size_t lane = 0; const SegmentJob& job : jobs) {
      in_.open(lane, job.bytes);
      deliveries_[lane] = job.deliveries;
      next_rows_[lane] = job.deliveries.empty() ? job.rows - 1 : job.deliveries.front().row;
      for (Finding& finding : job.findings)
        finding = {finding.sought, finding.place, ending_of(finding.sought)};
      unfound_[lane++] = job.findings.size();
    }
  }

  bool decode_row(int row, Set lanes, std::size_t most_text_bytes) {
    auto numbers = numbers_.begin();
    auto texts = texts_.begin();
    std::size_t text_bytes = 0;
    for (const ColumnModel& column : model_.columns) {
      const auto* model = std::get_if<TextModel>(&column);
      if (model == nullptr) {
        (numbers++)->decode(in_, row, lanes);
        continue;
      }
      (texts++)->decode(in_, row, lanes, given_);
      text_bytes += sheet_.text(model->column).heap_bytes();
      if (kWidth > 1 && text_bytes > most_text_bytes) return false;
    }
    const auto most = static_cast<std::uint32_t>((row + kSpareRows) * kMaxRecordBytes);
    if (text_bytes > most && !lanes.where([&](std::size_t lane) { return given_[lane] > most; }).empty())
      throw FormatError("a page holds too much text");
    return true;
  }

  void deliver(int row, std::size_t lane) {
    std::span<const Delivery>& left = deliveries_[lane];
    for (; !left.empty() && left.front().row == row; left = left.subspan(1)) {
      auto texts = texts_.begin();
      for (const ColumnModel& column : model_.columns) {
        const int place = column_of(column);
        const bool textual = std::holds_alternative<TextModel>(column);
        const std::size_t cell = left.front().first_cell + place;
        if (has_value(place, row, lane)) {
          textual ? values_.set(cell, sheet_.text(place).text(row, lane), texts->check(lane))
                  : values_.set(cell, sheet_.numbers(row)[sheet_.layout.number(place)][lane]);
        }
        texts += textual ? 1 : 0;
      }
    }
    if (!left.empty()) next_rows_[lane] = left.front().row;
  }

  void deliver_pages(std::span<const SegmentJob> jobs) {
    for (const ColumnModel& column : model_.columns) {
      if (std::holds_alternative<NumberModel>(column)) deliver_numbers(jobs, column_of(column));
    }
  }

  void deliver_numbers(std::span<const SegmentJob> jobs, int place) {
    std::array<std::int64_t*, kWidth> numbers{};
    std::array<std::uint8_t*, kWidth> present{};
    for (std::size_t lane = 0; lane < jobs.size(); ++lane) {
      Column& column = (*jobs[lane].page.columns)[place];
      numbers[lane] = column.numbers.data();
      present[lane] = column.present.data();
      prefetch_rows(column, RowSlots(jobs[lane].slots, jobs[lane].rows));
    }
    for (int row = 0; row < sheet_.rows(); ++row) {
      while (jobs.back().rows == row) jobs = jobs.first(jobs.size() - 1);
      const auto& cells = sheet_.numbers(row)[sheet_.layout.number(place)];
      const auto& outcomes = sheet_.traits(row)[sheet_.layout.trait(place, kOutcome)];
      for (std::size_t lane = 0; lane < jobs.size(); ++lane) {
        const std::size_t slot = jobs[lane].slots[row];
        const std::int64_t has_value = outcomes[lane] != 0 ? 1 : 0;
        numbers[lane][slot] = cells[lane] & -has_value;
        present[lane][slot] = static_cast<std::uint8_t>(has_value);
      }
    }
  }

  /// A text's check digit is known only until the next row.
  void deliver_texts(std::span<const SegmentJob> jobs, int row, Set lanes) {
    auto texts = texts_.begin();
    for (const ColumnModel& column : model_.columns) {
      const auto* model = std::get_if<TextModel>(&column);
      if (model == nullptr) continue;
      const std::size_t first = (texts - texts_.begin()) * kSlotsPerPage;
      for (const std::size_t lane : lanes) {
        if (!has_value(model->column, row, lane)) continue;
        values_.set(jobs[lane].page.first_cell + first + jobs[lane].slots[row],
                    sheet_.text(model->column).text(row, lane), texts->check(lane));
      }
      ++texts;
    }
  }

  [[nodiscard]] bool has_value(int column, int row, std::size_t lane) {
    return sheet_.traits(row)[sheet_.layout.trait(column, kOutcome)][lane] != 0;
  }

  /// As TextColumn::ending.
  static std::uint64_t ending_of(std::string_view text) {
    std::uint64_t word = 0;
    if (text.size() >= sizeof word) {
      std::memcpy(&word, text.data() + text.size() - sizeof word, sizeof word);
    } else {
      for (const char character : text)
        word = word >> 8U | std::uint64_t{static_cast<std::uint8_t>(character)} << 56U;
    }
    return word;
  }

  /// Returns the lanes that have not found all their texts.
  Set search(std::span<const SegmentJob> jobs, int row, Set lanes) {
    const TextColumn<kWidth>& column = sheet_.text(0);
    for (const std::size_t lane : Set(lanes)) {
      const std::uint64_t ending = column.ending(row, lane);
      for (Finding& finding : jobs[lane].findings) {
        // If the column has check digits, the ending that is sought may have one more character.
        if (row != 0 && ending != finding.ending && ending >> 8U != finding.ending << 8U >> 8U) continue;
        const int order = compare(column.text(row, lane), finding.sought, lane);
        if (row == 0) finding.begins_after = order > 0;
        if (order != 0 || finding.row || !has_value(0, row, lane)) continue;
        finding.row = static_cast<std::uint8_t>(row);
        if (--unfound_[lane] == 0) lanes.remove(lane);
      }
    }
    return lanes;
  }

  [[nodiscard]] int compare(std::string_view body, std::string_view sought, std::size_t lane) const {
    if (const int order = body.compare(sought.substr(0, body.size())); order != 0) return order;
    const char check = texts_.front().check(lane);
    return std::string_view(&check, check != 0 ? 1 : 0).compare(sought.substr(body.size()));
  }

  const PageModel& model_;
  FlatValues& values_;
  LaneSheet<kWidth> sheet_;
  std::vector<NumberDecoder<Engine>> numbers_;
  std::vector<TextDecoder<Engine>> texts_;
  SymbolReader<Engine> in_;
  Lanes<std::uint32_t, kWidth> given_{};  ///< The length of all texts so far, repeated ones too.
  Lanes<int, kWidth> next_rows_{};        ///< The next to be delivered, or else the last.
  Lanes<std::size_t, kWidth> unfound_{};
  std::array<std::span<const Delivery>, kWidth> deliveries_;
};

/// The bytes of jobs are seldom in the processor's cache. A stream's state is at its end.
inline void prefetch_jobs(std::span<const SegmentJob> jobs) {
  constexpr std::size_t kMostBytes = 2048;
  for (const SegmentJob& job : jobs) {
    __builtin_prefetch(job.bytes.data() + job.bytes.size(), 0, 2);
    prefetch(job.bytes.first(std::min(job.bytes.size(), kMostBytes)));
  }
}

template <typename Engine>
std::size_t run_jobs_on(const PageModel& model, std::span<const SegmentJob> jobs, FlatValues& values) {
  Lockstep<Engine> lockstep(model, values);
  std::size_t done = 0;
  while (done < jobs.size()) {
    const auto some = jobs.subspan(done, std::min(Engine::kWidth, jobs.size() - done));
    const auto later = jobs.subspan(done + some.size());
    if (done == 0) prefetch_jobs(some);
    prefetch_jobs(later.first(std::min(Engine::kWidth, later.size())));
    if (!lockstep.run(some)) break;
    done += some.size();
  }
  return done;
}

}  // namespace kestrel::page_codec
