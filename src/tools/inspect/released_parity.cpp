#include "tools/inspect/released_parity.h"

#include <algorithm>
#include <bitset>

#include "format/wire/galois.h"

namespace kestrel::inspect::released {
namespace {

/// A Cauchy matrix: every square part of it has an inverse, so any shards will do.
std::uint8_t coefficient(std::size_t parity_index, std::size_t data_index) {
  return wire::field_inverse(static_cast<std::uint8_t>(parity_index ^ data_index));
}

template <typename Byte>
std::vector<Byte*> cut(std::span<Byte> bytes, std::size_t shard_bytes) {
  std::vector<Byte*> shards;
  for (std::size_t offset = 0; offset < bytes.size(); offset += shard_bytes) shards.push_back(&bytes[offset]);
  return shards;
}

/// Takes the data that arrived out of each parity shard, which leaves sums of the missing shards alone.
Bytes remainders(std::span<const Shard> shards, ByteView parity_indexes) {
  const std::size_t shard_bytes = shards.front().bytes.size();
  std::vector<const std::uint8_t*> inputs;
  inputs.reserve(shards.size());
  for (const Shard& shard : shards) inputs.push_back(shard.bytes.data());
  Bytes matrix;
  matrix.reserve(parity_indexes.size() * shards.size());
  for (const std::uint8_t row : parity_indexes) {
    for (const Shard& shard : shards) {
      const std::uint8_t itself = shard.index == row ? 1 : 0;
      matrix.push_back(shard.index < shards.size() ? coefficient(row, shard.index) : itself);
    }
  }
  Bytes sums(parity_indexes.size() * shard_bytes);
  wire::multiply_rows(matrix, inputs, cut(std::span(sums), shard_bytes), shard_bytes);
  return sums;
}

}  // namespace

void place_shards(std::span<const Shard> shards, std::span<std::uint8_t> data) {
  for (const auto& [index, bytes] : shards) {
    if (index * bytes.size() < data.size())
      std::memcpy(&data[index * bytes.size()], bytes.data(), bytes.size());
  }
}

/// Inverts only the square of the matrix where the parity in hand meets the missing data.
std::size_t rebuild_shards(std::span<const Shard> shards, std::span<std::uint8_t> data) {
  const std::size_t shard_bytes = shards.front().bytes.size();
  std::bitset<256> present;
  Bytes parity_indexes;
  for (const Shard& shard : shards) {
    present.set(shard.index);
    if (shard.index >= shards.size()) parity_indexes.push_back(shard.index);
  }
  if (parity_indexes.empty()) return 0;

  std::vector<std::size_t> missing;
  std::vector<std::uint8_t*> outputs;
  for (std::size_t index = 0; index < shards.size(); ++index) {
    if (present[index]) continue;
    missing.push_back(index);
    outputs.push_back(&data[index * shard_bytes]);
  }
  Bytes square;
  for (const std::uint8_t row : parity_indexes) {
    for (const std::size_t column : missing) square.push_back(coefficient(row, column));
  }
  const Bytes sums = remainders(shards, parity_indexes);
  wire::multiply_rows(wire::invert_matrix(std::move(square), missing.size()),
                      cut(ByteView(sums), shard_bytes), outputs, shard_bytes);
  return missing.size();
}

}  // namespace kestrel::inspect::released
