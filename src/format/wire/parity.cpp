#include "format/wire/parity.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <bitset>
#include <cmath>

#include "format/wire/packet.h"

namespace kestrel::wire {
namespace {

using Pointers = std::vector<std::uint8_t*>;

/// A Cauchy matrix: every square part of it has an inverse, so any shards will do.
std::uint8_t coefficient(std::size_t parity_index, std::size_t data_index) {
  return gf_inv(static_cast<std::uint8_t>(parity_index ^ data_index));
}

/// ISA-L takes no const pointers, though it writes only to the outputs.
Pointers cut(ByteView bytes, std::size_t shard_bytes) {
  Pointers shards;
  for (std::size_t offset = 0; offset < bytes.size(); offset += shard_bytes) {
    shards.push_back(const_cast<std::uint8_t*>(bytes.data()) + offset);
  }
  return shards;
}

/// `matrix` has a row for each output and a column for each input.
void multiply(Bytes& matrix, Pointers inputs, Pointers outputs, std::size_t shard_bytes) {
  constexpr std::size_t kTableBytes = 32;
  const auto columns = static_cast<int>(inputs.size());
  const auto rows = static_cast<int>(outputs.size());
  Bytes tables(matrix.size() * kTableBytes);
  ec_init_tables(columns, rows, matrix.data(), tables.data());
  ec_encode_data(static_cast<int>(shard_bytes), columns, rows, tables.data(), inputs.data(), outputs.data());
}

/// Takes the data that arrived out of each parity shard, which leaves sums of the missing shards alone.
Bytes remainders(std::span<const Shard> shards, ByteView parity_indexes) {
  const std::size_t shard_bytes = shards.front().bytes.size();
  Pointers inputs;
  for (const Shard& shard : shards) inputs.push_back(const_cast<std::uint8_t*>(shard.bytes.data()));
  Bytes matrix;
  matrix.reserve(parity_indexes.size() * shards.size());
  for (const std::uint8_t row : parity_indexes) {
    for (const Shard& shard : shards) {
      const std::uint8_t itself = shard.index == row ? 1 : 0;
      matrix.push_back(shard.index < shards.size() ? coefficient(row, shard.index) : itself);
    }
  }
  Bytes sums(parity_indexes.size() * shard_bytes);
  multiply(matrix, std::move(inputs), cut(sums, shard_bytes), shard_bytes);
  return sums;
}

/// Inverts only the square of the matrix where the parity in hand meets the missing data.
void rebuild(std::span<const Shard> shards, ByteView parity_indexes, ByteView missing, Bytes& data) {
  const std::size_t shard_bytes = shards.front().bytes.size();
  Bytes square;
  for (const std::uint8_t row : parity_indexes) {
    for (const std::uint8_t column : missing) square.push_back(coefficient(row, column));
  }
  Bytes inverse(square.size());
  gf_invert_matrix(square.data(), inverse.data(), static_cast<int>(missing.size()));
  Pointers outputs;
  for (const std::uint8_t index : missing) outputs.push_back(data.data() + index * shard_bytes);
  const Bytes sums = remainders(shards, parity_indexes);
  multiply(inverse, cut(sums, shard_bytes), std::move(outputs), shard_bytes);
}

/// The chance of losing more than `bearable` of `packets`.
double chance_of_more(std::size_t bearable, std::size_t packets, double loss) {
  double chance = 0;
  double exactly = std::pow(1 - loss, static_cast<double>(packets));
  for (std::size_t lost = 1; lost <= packets; ++lost) {
    exactly *= static_cast<double>(packets - lost + 1) / static_cast<double>(lost) * loss / (1 - loss);
    if (lost > bearable) chance += exactly;
  }
  return chance;
}

}  // namespace

Bytes make_parity(ByteView data, std::size_t shard_bytes, std::size_t parity_shards) {
  if (parity_shards == 0) return {};
  const std::size_t data_shards = data.size() / shard_bytes;
  Bytes matrix;
  for (std::size_t row = data_shards; row < data_shards + parity_shards; ++row) {
    for (std::size_t column = 0; column < data_shards; ++column) matrix.push_back(coefficient(row, column));
  }
  Bytes parity(parity_shards * shard_bytes);
  multiply(matrix, cut(data, shard_bytes), cut(parity, shard_bytes), shard_bytes);
  return parity;
}

std::size_t join_shards(std::span<const Shard> shards, Bytes& data) {
  const std::size_t shard_bytes = shards.front().bytes.size();
  if (const std::size_t size = shards.size() * shard_bytes; data.size() < size) data = Bytes(size);
  std::bitset<kMaxBlockPackets> present;
  Bytes parity_indexes;
  for (const Shard& shard : shards) {
    present.set(shard.index);
    if (shard.index < shards.size()) {
      std::memcpy(data.data() + shard.index * shard_bytes, shard.bytes.data(), shard_bytes);
    } else {
      parity_indexes.push_back(shard.index);
    }
  }
  Bytes missing;
  for (std::size_t index = 0; index < shards.size(); ++index) {
    if (!present[index]) missing.push_back(static_cast<std::uint8_t>(index));
  }
  if (!missing.empty()) rebuild(shards, parity_indexes, missing, data);
  return missing.size();
}

std::size_t parity_for(std::size_t data_packets, double loss, double residual) {
  constexpr double kWorstLoss = 0.9;  // Beyond this the chances underflow.
  loss = std::clamp(loss, 0.0, kWorstLoss);
  std::size_t parity = 0;
  while (data_packets + parity < kMaxBlockPackets &&
         chance_of_more(parity, data_packets + parity, loss) > residual) {
    ++parity;
  }
  return parity;
}

}  // namespace kestrel::wire
