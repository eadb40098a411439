// Stands in for ISA-L 2.31 on a processor with GFNI, where `ec_init_tables` packs each factor into 8 bytes
// that have nothing in common with the 32 of `gf_vect_mul_init`. A program's own definitions win over a
// library's.
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <cstddef>

namespace {

constexpr std::ptrdiff_t kTableBytes = 8;

}  // namespace

// The signatures are ISA-L's.
// NOLINTBEGIN(readability-non-const-parameter)
void ec_init_tables(int k, int rows, unsigned char* a, unsigned char* gftbls) {
  for (int cell = 0; cell < k * rows; ++cell) std::fill_n(gftbls + cell * kTableBytes, kTableBytes, a[cell]);
}

void ec_encode_data_update(int len, int k, int rows, int vec_i, unsigned char* g_tbls, unsigned char* data,
                           unsigned char** coding) {
  for (int row = 0; row < rows; ++row) {
    for (int at = 0; at < len; ++at)
      coding[row][at] ^= gf_mul(g_tbls[(row * k + vec_i) * kTableBytes], data[at]);
  }
}

void ec_encode_data(int len, int k, int rows, unsigned char* gftbls, unsigned char** data,
                    unsigned char** coding) {
  for (int row = 0; row < rows; ++row) std::fill_n(coding[row], len, 0);
  for (int input = 0; input < k; ++input)
    ec_encode_data_update(len, k, rows, input, gftbls, data[input], coding);
}
// NOLINTEND(readability-non-const-parameter)
