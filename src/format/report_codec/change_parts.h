// What every coding of changes has in common.
#pragma once

#include "base/record/changes.h"
#include "base/record/schema.h"
#include "format/bits/bit_stream.h"
#include "format/report_codec/allowance.h"

namespace kestrel::report_codec {

/// Writes all but the page numbers of one or more. Returns how much of an Allowance the reader will spend.
std::size_t write_ranges(bits::BitWriter& out, std::span<const RangeChange> range_changes);

// These throw FormatError.

std::vector<RangeChange> read_ranges(bits::BitReader& in, std::span<const PageNumber> pages,
                                     Allowance& allowance);
void check_listing(const Schema& schema, const Row& row);
/// Takes the remaining bits, which must all be zero.
void expect_padding(bits::BitReader& in);

}  // namespace kestrel::report_codec
