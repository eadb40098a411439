// These also run on the stand-in for another ISA-L, in tests/other_isal.
#include "format/wire/galois.h"

#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <random>

namespace kestrel::wire {
namespace {

struct Galois : testing::TestWithParam<std::size_t> {
  Bytes random_bytes(std::size_t count) {
    Bytes bytes(count);
    std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(chance()); });
    return bytes;
  }

  static void add_byte_by_byte(std::uint8_t factor, const Bytes& row, Bytes& sum) {
    for (std::size_t at = 0; at < row.size(); ++at) sum[at] ^= gf_mul(factor, row[at]);
  }

  std::size_t row_bytes = GetParam();
  std::mt19937_64 chance{GetParam()};
};

TEST_P(Galois, AddsEveryMultipleOfARow) {
  const Bytes row = random_bytes(row_bytes);
  Bytes sum = random_bytes(row_bytes);
  Bytes expected = sum;
  for (unsigned factor = 0; factor < 256; ++factor) {
    add_multiple(static_cast<std::uint8_t>(factor), row, sum);
    add_byte_by_byte(static_cast<std::uint8_t>(factor), row, expected);
    ASSERT_EQ(sum, expected) << factor;
  }
}

TEST_P(Galois, AddsManyRowsAtOnceOnEveryPath) {
  for (const auto add : {add_multiples, add_multiples_by_tables}) {
    for (const std::size_t count : {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 14, 300}) {
      const Bytes factors = random_bytes(count);
      Bytes sum = random_bytes(row_bytes);
      Bytes expected = sum;
      std::vector<Bytes> rows(count);
      std::vector<const std::uint8_t*> inputs;
      for (Bytes& row : rows) {
        add_byte_by_byte(factors[inputs.size()], row = random_bytes(row_bytes), expected);
        inputs.push_back(row.data());
      }
      add(factors, inputs, sum);
      ASSERT_EQ(sum, expected) << count;
    }
  }
}

TEST_P(Galois, MultipliesRowsByAMatrix) {
  constexpr std::size_t kInputs = 11;
  for (std::size_t count = 1; count <= 13; ++count) {
    const Bytes matrix = random_bytes(count * kInputs);
    std::vector<Bytes> rows(kInputs);
    std::vector<Bytes> sums(count, Bytes(row_bytes));
    std::vector<Bytes> expected = sums;
    std::vector<const std::uint8_t*> inputs;
    std::vector<std::uint8_t*> outputs(count);
    for (Bytes& row : rows) inputs.push_back((row = random_bytes(row_bytes)).data());
    std::ranges::transform(sums, outputs.begin(), [](Bytes& sum) { return sum.data(); });
    for (std::size_t cell = 0; cell < matrix.size(); ++cell)
      add_byte_by_byte(matrix[cell], rows[cell % kInputs], expected[cell / kInputs]);
    multiply_rows(matrix, inputs, outputs, row_bytes);
    ASSERT_EQ(sums, expected) << count;
  }
}

// ISA-L has other code for rows that are shorter than a vector, and for what is left after whole vectors.
INSTANTIATE_TEST_SUITE_P(RowBytes, Galois, testing::Values(1, 15, 31, 63, 64, 65, 129, 1400));

}  // namespace
}  // namespace kestrel::wire
