// Records what is on air. It is written from docs/formats/air.md, and only its RepairSolver shares code with
// the product.
#pragma once

#include <map>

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
    std::map<std::size_t, std::string> shards;  ///< By index.
  };
  /// What a manifest has said of a packet.
  struct Announced {
    std::uint64_t lineage = 0;
    std::uint32_t voucher = 0;
    std::string stream;  ///< Its name, which is empty for a sum.
    std::uint64_t row = 0;
  };
  /// A row of a large report, or a sum among those. It is recorded once both it and the block that announces
  /// it have passed.
  struct ReportRow {
    recording::BlockAired packet;
    std::string bytes;
    std::optional<recording::ReportAired> part;
    bool is_sum = false;
  };
  struct BulkStream {
    std::uint64_t next_row = UINT64_MAX;
    std::string frames;                          ///< From the start of one that is not yet whole.
    std::vector<recording::VouchedPacket> rows;  ///< That those bytes came in.
  };

  void sweep(recording::Time at);
  void take_packet(std::string_view packet, recording::Time at);
  void take_repair(std::string_view packet, recording::RepairAired repair);
  void take_report_row(std::string_view packet, std::uint32_t epoch, std::uint32_t number,
                       recording::Time at);
  /// Announces the rows that follow a report's frame, if it has no bytes of its own.
  void expect_report_rows(std::string_view body, const recording::BlockAired& block);
  void expect_recent_sums(const recording::RepairAnnounced& frame, const recording::BlockAired& block);
  void record_if_known(std::pair<std::uint32_t, std::uint32_t> id);
  void take_row(std::string_view packet, std::uint32_t epoch, std::uint32_t number, recording::Time at);
  void read_row(BulkStream& stream, std::uint64_t number, std::string_view row,
                recording::VouchedPacket packet);
  void end_run();
  void read_manifest(std::string_view body, const recording::BlockAired& block);
  void read_block(recording::BlockAired block, std::string_view bytes);

  recording::EventWriter log_;
  RepairSolver solver_{log_};
  std::map<std::string, OpenBlock, std::less<>> blocks_;  ///< By the header's bytes that they have in common.
  std::map<std::pair<std::uint32_t, std::uint32_t>, Announced> announced_;    ///< By epoch and number.
  std::map<std::pair<std::uint32_t, std::uint32_t>, ReportRow> report_rows_;  ///< Likewise.
  std::map<std::string, BulkStream> streams_;
  std::uint64_t lineage_ = 0;                 ///< Of the last of those packets.
  std::optional<recording::BlockAired> run_;  ///< The latest rows and sums, which are recorded together.
  recording::Time run_began_;
  std::vector<recording::Event> run_frames_;
  std::uint32_t block_count_ = 0;
  recording::Time next_sweep_;
  std::uint64_t unreadable_ = 0;
  std::map<std::string, std::uint64_t> frame_bytes_;
  std::uint64_t parity_bytes_ = 0;
  std::uint64_t all_bytes_ = 0;
};

inline constexpr std::size_t kIpAndUdpBytes = 28;

}  // namespace kestrel::lab::link
