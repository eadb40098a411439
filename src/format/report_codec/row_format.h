// Records are coded row by row, in chunks that a reader can enter directly. This is what writer and reader
// share.
#pragma once

#include "base/record/basics.h"

namespace kestrel::report_codec {

/// A reader decodes half a chunk to reach a record, and each chunk costs about a byte.
inline constexpr std::size_t kEditsInChunk = 32;
/// Listings are seldom sought, and their keys lean on each other.
inline constexpr std::size_t kListingsInChunk = 256;

/// Which columns a record has is a bit for each, and this many bits make one number.
inline constexpr std::size_t kColumnsPerMask = 48;
/// One field may be cleared, set, set as a difference, and set in either way.
inline constexpr std::size_t kMostColumnsOfField = 4;

/// Records that closely follow another, as in a requoted chain, resemble it. Each column may have a second
/// code for them. `divide` is zero if none does.
constexpr bool is_close(const RecordId* id, std::size_t place_in_chunk, RecordId divide) {
  return place_in_chunk != 0 && id[0] - id[-1] <= divide;
}

/// The divide is even. With this bit added, each column of texts says whether it has masks.
inline constexpr RecordId kHasTextMasks = 1;

/// What is taken from a number before it is coded. Any higher reference `r` means the latest number of the
/// column `r` - 1 back. At the start of a chunk, a column's latest number is its anchor.
inline constexpr std::size_t kNoReference = 0;
inline constexpr std::size_t kOwnLatest = 1;

}  // namespace kestrel::report_codec
