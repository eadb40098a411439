// Records what is on air. It is written from docs/air-format.md, and only its RepairSolver shares code with
// the product.
#pragma once

#include <map>
#include <set>

#include "lab/bench/link/repair_solver.h"

namespace kestrel::lab::link {

class Tap {
 public:
  explicit Tap(const std::filesystem::path& file) : log_(file) {}

  void hear(std::string_view packet, recording::Time at);
  /// Adds what it has counted to the link's totals, and records them.
  void finish(recording::AirTotals totals);

 private:
  struct OpenBlock {
    std::uint32_t number = 0;
    recording::Time last_heard;
    bool read = false;
    std::size_t data = 0;
    std::size_t head = 0;
    std::map<std::size_t, std::string> shards;        ///< By index.
    std::map<std::size_t, workload::Digest> packets;  ///< The same.
    std::set<std::size_t> salvaged;                   ///< Where those frames start.
  };

  void sweep(recording::Time at);
  void take_packet(std::string_view packet, recording::Time at);
  void take_repair(std::string_view packet, recording::RepairAired repair);
  void salvage(OpenBlock& block);
  void read_block(recording::BlockAired block, std::string_view bytes, std::size_t listed_shards);

  recording::EventWriter log_;
  RepairSolver solver_{log_};
  std::map<std::string, OpenBlock, std::less<>> blocks_;  ///< By the header's bytes that they have in common.
  std::uint32_t block_count_ = 0;
  recording::Time next_sweep_;
  std::uint64_t unreadable_ = 0;
  std::map<std::string, std::uint64_t> frame_bytes_;
  std::uint64_t parity_bytes_ = 0;
  std::uint64_t all_bytes_ = 0;
};

inline constexpr std::size_t kIpAndUdpBytes = 28;

}  // namespace kestrel::lab::link
