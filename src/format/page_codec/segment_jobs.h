// Codes or decodes many segments of one model, as many side by side as is quickest.
#pragma once

#include "format/page_codec/flat_values.h"
#include "format/page_codec/segment.h"
#include "format/page_codec/vectors.h"

namespace kestrel::page_codec {

/// A row of a segment whose values go to the cells from `first_cell` on, in the order of the columns.
struct Delivery {
  int row = 0;
  std::size_t first_cell = 0;
};

/// A text that is sought in a segment of one text column, and what was found.
struct Finding {
  std::string_view sought;
  std::size_t place = 0;            ///< The caller's own.
  std::uint64_t ending = 0;         ///< The decoder's own.
  std::optional<std::uint8_t> row;  ///< The one that holds the text.
  bool begins_after = false;        ///< The first row sorts after the text.
};

/// Where all the rows of a page go. Its numbers go straight to its columns, which have a row for each slot.
/// Its texts go to the cells from `first_cell` on, kSlotsPerPage for each column of text in coding order.
struct WholePage {
  std::vector<Column>* columns = nullptr;
  std::size_t first_cell = 0;
};

/// Some leading rows of a segment, and what they are wanted for.
struct SegmentJob {
  ByteView bytes;
  int rows = 0;  ///< At least one.

  std::span<const Delivery> deliveries;  ///< In the order of their rows.
  std::span<Finding> findings;           ///< If there are any, the job is a search.
  WholePage page;                        ///< If it has columns, every row is wanted.
  const std::uint8_t* slots = nullptr;   ///< Of those rows.
};

/// Does the jobs, and changes their order. Throws FormatError.
void run_jobs(const PageModel& model, std::span<SegmentJob> jobs, FlatValues& values, Vectors vectors);

/// Does jobs with one engine, and returns how many. It stops early if they take too much memory side by side.
template <typename Engine>
std::size_t run_jobs_on(const PageModel& model, std::span<const SegmentJob> jobs, FlatValues& values);

/// The same two for encoding. Every engine gives the same bytes.
void encode_jobs(const PageModel& model, std::span<EncodingJob> jobs, Vectors vectors);
template <typename Engine>
std::size_t encode_jobs_on(const PageModel& model, std::span<const EncodingJob> jobs);

/// The most scratch memory that more than one lane may take.
inline constexpr std::size_t kMostScratchBytes = 2'000'000;

}  // namespace kestrel::page_codec
