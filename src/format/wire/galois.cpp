#include "format/wire/galois.h"

#include <isa-l/erasure_code.h>

#include <array>

#include "format/wire/gfni.h"
#include "format/wire/vector_registers.h"

// ISA-L takes no const pointers, though it writes only to the outputs.
namespace kestrel::wire {
namespace {

/// The room that ISA-L asks for each factor. What it keeps there, and how it lays out a matrix's factors,
/// depends on its version and on the processor, so only `ec_init_tables` may fill it.
using Table = std::array<std::uint8_t, 32>;

/// The table of each matrix that has a single factor.
const std::array<Table, 256>& tables() {
  static const std::array<Table, 256> kTables = [] {
    std::array<Table, 256> made{};
    std::uint8_t factor = 0;
    for (Table& table : made) {
      ec_init_tables(1, 1, &factor, table.data());
      ++factor;
    }
    return made;
  }();
  return kTables;
}

}  // namespace

std::uint8_t field_inverse(std::uint8_t number) { return gf_inv(number); }

void multiply_rows(ByteView matrix, std::span<const std::uint8_t* const> inputs,
                   std::span<std::uint8_t* const> outputs, std::size_t row_bytes) {
  const auto columns = static_cast<int>(inputs.size());
  const auto rows = static_cast<int>(outputs.size());
  Bytes matrix_tables(matrix.size() * sizeof(Table));
  ec_init_tables(columns, rows, const_cast<std::uint8_t*>(matrix.data()), matrix_tables.data());
  ec_encode_data(static_cast<int>(row_bytes), columns, rows, matrix_tables.data(),
                 const_cast<std::uint8_t**>(inputs.data()), const_cast<std::uint8_t**>(outputs.data()));
  clear_upper_vectors();
}

void add_multiples_by_tables(ByteView factors, std::span<const std::uint8_t* const> rows,
                             std::span<std::uint8_t> sum) {
  if (rows.empty() || sum.empty()) return;
  const auto add = [&](std::uint8_t factor, const std::uint8_t* row) {
    std::uint8_t* output = sum.data();
    ec_encode_data_update(static_cast<int>(sum.size()), 1, 1, 0,
                          const_cast<std::uint8_t*>(tables()[factor].data()), const_cast<std::uint8_t*>(row),
                          &output);
    clear_upper_vectors();
  };
  if (rows.size() == 1) return add(factors.front(), rows.front());
  Bytes product(sum.size());
  multiply_rows(factors, rows, std::array{product.data()}, sum.size());
  add(1, product.data());
}

void add_multiples(ByteView factors, std::span<const std::uint8_t* const> rows, std::span<std::uint8_t> sum) {
  static const AddMultiples kQuickest = gfni_sums().value_or(add_multiples_by_tables);
  kQuickest(factors, rows, sum);
}

void add_multiple(std::uint8_t factor, ByteView row, std::span<std::uint8_t> sum) {
  if (factor != 0) add_multiples({&factor, 1}, std::array{row.data()}, sum.first(row.size()));
}

Bytes invert_matrix(Bytes matrix, std::size_t size) {
  Bytes inverse(matrix.size());
  gf_invert_matrix(matrix.data(), inverse.data(), static_cast<int>(size));
  return inverse;
}

}  // namespace kestrel::wire
