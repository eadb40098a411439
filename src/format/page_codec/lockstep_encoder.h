// Encodes a segment in each lane of an engine, a column of each at a time.
#pragma once

#include <map>

#include "format/page_codec/number_encoder.h"
#include "format/page_codec/segment_jobs.h"
#include "format/page_codec/text_encoder.h"

namespace kestrel::page_codec {

/// Numbers are coded side by side. Each text takes a search of its own, so each lane has a sheet for those.
template <typename Engine>
class LockstepEncoder {
  static constexpr std::size_t kWidth = Engine::kWidth;
  /// It keeps every symbol until the end, so it needs more than the decoder for the same lanes.
  static constexpr std::size_t kMostEncodingScratchBytes = 2 * kMostScratchBytes;

 public:
  explicit LockstepEncoder(const PageModel& model)
      : model_(model), own_sheets_(std::ranges::count(model.textual, true) != 0 ? kWidth : 0) {}

  /// Takes a job for each lane or fewer, the longest first. Returns false if they need too much memory.
  bool run(std::span<const EncodingJob> jobs) {
    const std::size_t rows = jobs.front().slots.size();
    const std::size_t columns = model_.columns.size();
    if (LaneSheet<kWidth>::bytes_for(model_.layout(), static_cast<int>(rows)) +
            rows * columns * sizeof(LaneSteps<kWidth>) >
        kMostEncodingScratchBytes)
      return false;
    start(jobs);
    endings_.make_room(rows * columns);
    for (std::size_t place = 0; place < columns; ++place) {
      if (const auto* numbers = std::get_if<NumberModel>(&model_.columns[place])) {
        NumberEncoder<Engine>(*numbers, sheet_)
            .encode(singles_, segments_, &index_of(place), endings_.data() + place * rows);
      } else {
        share_numbers_before(place, jobs.size());
        encode_texts(std::get<TextModel>(model_.columns[place]), jobs.size());
      }
    }
    packer_.pack(singles_, columns, [&](std::size_t cell) {
      return std::holds_alternative<NumberModel>(model_.columns[cell / rows]) ? endings_.data() + cell
                                                                              : nullptr;
    });
    for (std::size_t lane = 0; lane < jobs.size(); ++lane) *jobs[lane].coded = packer_.stream(lane);
    return true;
  }

 private:
  void start(std::span<const EncodingJob> jobs) {
    segments_.reset(jobs);
    sheet_.reset(model_.layout(), static_cast<int>(jobs.front().slots.size()));
    for (std::size_t lane = 0; lane < std::min(jobs.size(), own_sheets_.size()); ++lane)
      own_sheets_[lane].reset(model_.layout(), jobs[lane].slots);
    singles_.clear();
  }

  const ShareIndex& index_of(std::size_t place) {
    return indexes_.try_emplace(place, std::get<NumberModel>(model_.columns[place]).tree).first->second;
  }

  /// Gives each lane's own sheet the columns of numbers that have been coded since the last of text.
  void share_numbers_before(std::size_t place, std::size_t lanes) {
    while (place-- > 0 && std::holds_alternative<NumberModel>(model_.columns[place])) {
      const int column = column_of(model_.columns[place]);
      const int number = sheet_.layout.number(column);
      const int traits = sheet_.layout.trait(column, 0);
      for (std::size_t lane = 0; lane < lanes; ++lane) {
        Sheet& own = own_sheets_[lane];
        for (int row = -kRowsBack; row < own.rows(); ++row) {
          own.numbers(row)[number][0] = sheet_.numbers(row)[number][lane];
          for (int trait = traits; trait < traits + kCellTraits; ++trait)
            own.traits(row)[trait][0] = sheet_.traits(row)[trait][lane];
        }
      }
    }
  }

  void encode_texts(const TextModel& model, std::size_t lanes) {
    texts_.clear();
    texts_.reserve(kWidth);
    for (std::size_t lane = 0; lane < lanes; ++lane) texts_.emplace_back(model, own_sheets_[lane]);
    const int traits = sheet_.layout.trait(model.column, 0);
    for (int row = 0; row < sheet_.rows(); ++row) {
      for (const std::size_t lane : segments_.lanes_at(row)) {
        singles_.turn_to(lane);
        texts_[lane].encode_row(singles_, segments_.column(model.column, lane), row);
        for (int trait = traits; trait < traits + kCellTraits; ++trait)
          sheet_.traits(row)[trait][lane] = own_sheets_[lane].traits(row)[trait][0];
      }
      singles_.end_cell();
    }
  }

  const PageModel& model_;
  std::map<std::size_t, ShareIndex> indexes_;
  LaneSegments<kWidth> segments_;
  LaneSheet<kWidth> sheet_;
  std::vector<Sheet> own_sheets_;
  std::vector<TextEncoder> texts_;
  SymbolWriter singles_;
  Scratch<LaneSteps<kWidth>> endings_;
  SymbolPacker<Engine> packer_;
};

template <typename Engine>
std::size_t encode_jobs_on(const PageModel& model, std::span<const EncodingJob> jobs) {
  LockstepEncoder<Engine> encoder(model);
  std::size_t done = 0;
  while (done < jobs.size()) {
    const auto some = jobs.subspan(done, std::min(Engine::kWidth, jobs.size() - done));
    if (!encoder.run(some)) break;
    done += some.size();
  }
  return done;
}

}  // namespace kestrel::page_codec
