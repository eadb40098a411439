// Decodes many segments of one model, as many side by side as is quickest.
#pragma once

#include "format/page_codec/flat_values.h"
#include "format/page_codec/page_model.h"
#include "format/page_codec/vectors.h"

namespace kestrel::page_codec {

/// A row of a segment whose values go to the cells from `first_cell` on, in the order of the columns.
struct Delivery {
  int row = 0;
  std::size_t first_cell = 0;
};

/// What a search of a segment of one text column found.
struct Finding {
  std::optional<std::uint8_t> row;  ///< The one that holds the text.
  bool begins_after = false;        ///< The first row sorts after the text.
};

/// Some leading rows of a segment, and what they are wanted for.
struct SegmentJob {
  ByteView bytes;
  int rows = 0;  ///< At least one.

  std::span<const Delivery> deliveries;  ///< In the order of their rows.
  std::string_view sought;
  Finding* finding = nullptr;  ///< If there is one, the job is a search.
};

/// Does the jobs, and changes their order. Throws FormatError.
void run_jobs(const PageModel& model, std::span<SegmentJob> jobs, FlatValues& values, Vectors vectors);

/// Does jobs with one engine, and returns how many. It stops early if they take too much memory side by side.
template <typename Engine>
std::size_t run_jobs_on(const PageModel& model, std::span<const SegmentJob> jobs, FlatValues& values);

/// The most scratch memory that more than one lane may take.
inline constexpr std::size_t kMostScratchBytes = 2'000'000;

}  // namespace kestrel::page_codec
