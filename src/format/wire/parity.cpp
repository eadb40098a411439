#include "format/wire/parity.h"

#include <algorithm>
#include <bitset>
#include <cmath>

#include "format/wire/galois.h"
#include "format/wire/packet.h"

namespace kestrel::wire {
namespace {

/// A Cauchy matrix: every square part of it has an inverse, so any shards will do.
std::uint8_t coefficient(std::size_t parity_index, std::size_t data_index) {
  return field_inverse(static_cast<std::uint8_t>(parity_index ^ data_index));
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
  multiply_rows(matrix, inputs, cut(std::span(sums), shard_bytes), shard_bytes);
  return sums;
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

Bytes make_parity(ByteView data, std::size_t shard_bytes, std::size_t count) {
  if (count == 0) return {};
  const std::size_t first_index = data.size() / shard_bytes;
  Bytes matrix;
  for (std::size_t row = first_index; row < first_index + count; ++row) {
    for (std::size_t column = 0; column < first_index; ++column) matrix.push_back(coefficient(row, column));
  }
  Bytes parity(count * shard_bytes);
  multiply_rows(matrix, cut(data, shard_bytes), cut(std::span(parity), shard_bytes), shard_bytes);
  return parity;
}

void place_shards(std::span<const Shard> shards, std::span<std::uint8_t> data) {
  for (const auto& [index, bytes] : shards) {
    if (index * bytes.size() < data.size())
      std::memcpy(&data[index * bytes.size()], bytes.data(), bytes.size());
  }
}

/// Inverts only the square of the matrix where the parity in hand meets the missing data.
std::size_t rebuild_shards(std::span<const Shard> shards, std::span<std::uint8_t> data) {
  const std::size_t shard_bytes = shards.front().bytes.size();
  std::bitset<kMaxBlockPackets> present;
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
  multiply_rows(invert_matrix(std::move(square), missing.size()), cut(ByteView(sums), shard_bytes), outputs,
                shard_bytes);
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
