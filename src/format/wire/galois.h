// Sums of rows of bytes over GF(256), on which the erasure codes rest.
#pragma once

#include "base/record/bytes.h"

namespace kestrel::wire {

std::uint8_t field_inverse(std::uint8_t number);

/// Sets each output to a sum of multiples of the inputs, which all have `row_bytes`. `matrix` has a row for
/// each output and a column for each input.
void multiply_rows(ByteView matrix, std::span<const std::uint8_t* const> inputs,
                   std::span<std::uint8_t* const> outputs, std::size_t row_bytes);

/// Adds a multiple of `row` to the start of `sum`.
void add_multiple(std::uint8_t factor, ByteView row, std::span<std::uint8_t> sum);

/// Adds a multiple of each row to `sum`, in one pass. All are as long as that.
void add_multiples(ByteView factors, std::span<const std::uint8_t* const> rows, std::span<std::uint8_t> sum);
/// The same as a processor without GFNI does it.
void add_multiples_by_tables(ByteView factors, std::span<const std::uint8_t* const> rows,
                             std::span<std::uint8_t> sum);

/// The inverse of a square matrix that has one.
Bytes invert_matrix(Bytes matrix, std::size_t size);

}  // namespace kestrel::wire
