#include "format/wire/galois.h"

#include <isa-l/erasure_code.h>

#include <array>
#include <numeric>

// ISA-L takes no const pointers, though it writes only to the outputs.
namespace kestrel::wire {
namespace {

using Table = std::array<std::uint8_t, 32>;

/// Making these for each sum would cost more than a short sum does.
const std::array<Table, 256>& tables() {
  static const std::array<Table, 256> kTables = [] {
    std::array<Table, 256> made{};
    for (std::size_t factor = 0; factor < made.size(); ++factor)
      gf_vect_mul_init(static_cast<std::uint8_t>(factor), made[factor].data());
    return made;
  }();
  return kTables;
}

}  // namespace

std::uint8_t field_inverse(std::uint8_t number) { return gf_inv(number); }

void multiply_rows(ByteView matrix, std::span<const std::uint8_t* const> inputs,
                   std::span<std::uint8_t* const> outputs, std::size_t row_bytes) {
  std::vector<Table> chosen;
  chosen.reserve(matrix.size());
  for (const std::uint8_t factor : matrix) chosen.push_back(tables()[factor]);
  ec_encode_data(static_cast<int>(row_bytes), static_cast<int>(inputs.size()),
                 static_cast<int>(outputs.size()), chosen.front().data(),
                 const_cast<std::uint8_t**>(inputs.data()), const_cast<std::uint8_t**>(outputs.data()));
}

void add_multiple(std::uint8_t factor, ByteView row, std::span<std::uint8_t> sum) {
  if (factor == 0 || row.empty()) return;
  std::uint8_t* output = sum.data();
  ec_encode_data_update(static_cast<int>(row.size()), 1, 1, 0,
                        const_cast<std::uint8_t*>(tables()[factor].data()),
                        const_cast<std::uint8_t*>(row.data()), &output);
}

Bytes invert_matrix(Bytes matrix, std::size_t size) {
  Bytes inverse(matrix.size());
  gf_invert_matrix(matrix.data(), inverse.data(), static_cast<int>(size));
  return inverse;
}

}  // namespace kestrel::wire
