// Records what is on air. It is written from docs/formats/air.md, and only its RepairSolver and its Keyring
// share code with the product.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "base/config/terminal_config.h"
#include "base/record/keys_channel.h"
#include "format/cipher/keyring.h"
#include "lab/bench/link/repair_solver.h"

namespace kestrel::lab::link {

class Tap {
 public:
  explicit Tap(const std::filesystem::path& file, std::uint8_t channel = 0) : channel_(channel), log_(file) {}

  void hear(std::string_view packet, recording::Time at);
  /// Any thread may call these two. It records no enciphered packet until its seat has the key.
  void take_seat(const config::TerminalConfig& terminal);
  [[nodiscard]] bool deciphers() const { return deciphers_; }
  /// Adds what it has counted to the link's totals, and records them.
  void finish(recording::AirTotals totals);

 private:
  using Id = std::pair<std::uint8_t, std::uint32_t>;  ///< A sender's tag, and a number.
  struct OpenBlock {
    std::uint32_t number = 0;
    recording::Time last_heard;
    bool read = false;
    /// Each seal or sum that has come, by the multiple of each seal that it holds.
    std::map<std::vector<std::uint8_t>, std::string> mixtures;
  };
  /// What a manifest has said of a packet.
  struct Announced {
    std::uint64_t lineage = 0;
    std::uint32_t voucher = 0;
    std::string stream;  ///< Its name, which is empty for a sum.
    std::uint64_t row = 0;
    bool is_frame = false;  ///< It is one whole frame, and no row.
  };
  /// A row of a large report. It is recorded once both it and the block that announces
  /// it have passed.
  struct ReportRow {
    recording::BlockAired packet;
    std::string bytes;
    std::optional<recording::ReportAired> part;
  };
  struct Manifest {
    std::uint32_t block = 0;
    recording::Time at;
    std::uint64_t digest = 0;
  };
  struct PartOfFrame {
    std::string bytes;
    std::vector<recording::VouchedPacket> rows;  ///< That those came in.
  };
  /// Lost rows may be sent again, and then complete the frames on both sides of their hole.
  struct BulkStream {
    std::map<std::uint64_t, PartOfFrame> starts;  ///< By the row in which each goes on.
    std::map<std::uint64_t, PartOfFrame> rests;   ///< What a row has of a frame whose start has not come.
  };

  void sweep(recording::Time at);
  void take_packet(std::string_view packet, recording::Time at);
  void take_seal(std::string_view packet, Id id, bool is_sum, recording::Time at);
  void take_manifest(std::string_view packet, Id id, recording::Time at);
  void take_manifest_sum(std::string_view packet, std::uint8_t sender);
  void take_repair(std::string_view packet, Id id, bool is_short, recording::Time at);
  void take_report_row(std::string_view packet, Id id, recording::Time at);
  /// Announces the rows that follow a report's frame, if it has no bytes of its own.
  void expect_report_rows(std::string_view body, std::uint8_t sender, const recording::BlockAired& block);
  void record_if_known(Id id);
  void take_row(std::string_view packet, Id id, recording::Time at);
  void read_row(BulkStream& stream, std::uint64_t number, std::string_view row,
                recording::VouchedPacket packet);
  /// Leaves what is not yet whole.
  void read_frames(PartOfFrame& part);
  void end_run();
  void read_manifest(std::string_view body, std::uint8_t sender, const recording::BlockAired& block);
  void read_block(recording::BlockAired block, std::uint8_t sender, const std::vector<std::string>& seals);

  std::uint8_t channel_;
  std::mutex keyring_mutex_;
  cipher::Keyring keyring_{0, {}, {}};
  std::atomic<bool> deciphers_ = false;
  std::string_view as_aired_;  ///< The packet in hand, as terminals lose it.
  recording::EventWriter log_;
  RepairSolver solver_{log_};
  std::map<Id, OpenBlock> blocks_;           ///< By their first seals.
  std::array<std::uint32_t, 256> epochs_{};  ///< By the sender's tag.
  std::map<Id, Manifest> manifests_;
  std::map<Id, Announced> announced_;
  std::map<Id, ReportRow> report_rows_;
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
