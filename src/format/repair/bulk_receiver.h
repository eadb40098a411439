// Follows the manifests, gives out the frames of the bulk streams, and recovers those that were lost.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <variant>

#include "format/repair/heard_rows.h"
#include "format/repair/row_skimmer.h"
#include "format/repair/sum_code.h"
#include "format/repair/vouchers.h"
#include "format/wire/frames.h"

namespace kestrel::repair {

class BulkDecoder;
class ChunkPool;
struct DecoderRoom;

/// What a receiver may keep, and what it has a use for.
struct ReceiverMemory {
  std::size_t cache_bytes = 64'000'000;  ///< The rows that it pins take a part of this.
  /// Where the cache keeps its pages, and so where their rows are written. Without it, only running sums are
  /// of use in a long window.
  std::shared_ptr<ChunkPool> chunks;
  /// Whether the cache has room for every page. A page that it lets go is then no sign that it will lack
  /// others.
  std::function<bool()> has_room_for_all;
  /// Whether it has any use for the lineage of a block that it has just been given. Without this it takes the
  /// rows of the highest.
  std::function<bool(const wire::BlockLabel&)> follows;
  /// Whether it has any use for a stream just now. The packets of any other are dropped unread.
  std::function<bool(wire::BulkStream)> wants;
  /// How many bytes of the flat stream's latest pages the cache is sure to keep for as long as a sum runs.
  std::function<std::size_t()> lasting_page_bytes;
  /// Whether the cache has every page and no snapshot. It can then wait for any other frame to air again, so
  /// only the usual loss of those is mended.
  std::function<bool()> is_whole;
};

class BulkReceiver {
 public:
  using OnBlock = std::function<void(const wire::Block&)>;

  explicit BulkReceiver(ReceiverMemory memory) : memory_(std::move(memory)) {}

  /// For a block whose signature holds.
  void take_manifest(const wire::Block& block, const OnBlock& on_block);
  /// Says whether it is done with the packet: it had its digest, or is of no use. Any other may be damaged.
  bool take(const wire::RowPacket& packet, Instant arrival, const OnBlock& on_block);
  /// Says whether it is done with the packet of that number, whatever its bytes are.
  bool passes_over(wire::PacketId id);
  /// Has a packet that it is not done with wait for its manifest, unless that has come.
  void keep(const wire::RowPacket& packet, Instant arrival) { vouchers_.keep(packet, arrival); }

  /// Gives up on lost rows until it takes at most `bytes`.
  void give_up_solving(std::size_t bytes);
  /// Gives up all else but the frames that are arriving, likewise.
  void shrink(std::size_t bytes);
  /// Frees up to `bytes` by giving up on the oldest rows that the streams of pages have lost.
  void drop_backlog(std::size_t bytes);
  void set_short_of_time(bool is_short) { short_of_time_ = is_short; }
  /// From now on it takes only these pages of the flat stream, and mends none. Null ends that.
  void skim(WantsPage wants);
  /// How many rows it has left unread for that.
  [[nodiscard]] std::uint64_t rows_skipped() const { return rows_skipped_; }
  void set_cache_bytes(std::size_t bytes);

  /// For how long each stream has been mending its oldest lost row, as of its last manifest.
  [[nodiscard]] wire::ByBulkStream<Duration> mending_times() const;
  [[nodiscard]] std::vector<HeardRows> heard_rows() const;
  [[nodiscard]] std::size_t cache_bytes() const { return memory_.cache_bytes; }
  /// It counts what it pins among the cache's chunks too.
  [[nodiscard]] std::size_t memory_bytes() const;
  void check_invariants() const;
  void add_to(wire::ReceiverCounters& counters) const;

 private:
  struct WholeFrame {};
  /// What a manifest says of a packet.
  struct Role {
    std::variant<WholeFrame, std::uint64_t, Sum> content;  ///< The number is a row's.
    wire::Checksum checks = 0;
    wire::BulkStream stream = wire::kQuickStream;
  };
  struct Stream {
    std::shared_ptr<BulkDecoder> decoder;
    std::uint64_t last_manifest = 0;
    /// The end of each run's rows and when its manifest came, from the run with the first awaited row on.
    std::deque<std::pair<std::uint64_t, Instant>> runs;
  };

  /// Says whether the manifest is of the newest streams, and moves on to them if they are new.
  bool follow_streams(const wire::ManifestFrame& manifest, const wire::BlockLabel& label);
  void follow_stream(const wire::ManifestFrame::Stream& stream, std::uint64_t end, Instant arrival);
  void close_streams(const std::function<bool(wire::BulkStream, const Stream&)>& is_over);
  [[nodiscard]] bool is_of_use(const Role& role);
  bool redeem(const wire::RowPacket& packet, Instant arrival, const OnBlock& on_block);
  void use(const Role& role, const wire::RowPacket& packet, Instant arrival, const OnBlock& on_block);
  [[nodiscard]] DecoderRoom room_of(wire::BulkStream stream) const;
  /// What a stream's equations and the rows around its holes take under the usual loss, at most.
  [[nodiscard]] std::size_t usual_solving_bytes() const;
  /// What a part may take if all are to take at most `bytes`.
  [[nodiscard]] std::size_t room_for(std::size_t part, std::size_t bytes) const {
    return bytes - std::min(bytes, memory_bytes() - part);
  }

  ReceiverMemory memory_;
  Vouchers<Role> vouchers_{0};
  std::map<wire::BulkStream, Stream> streams_;
  wire::BulkStream last_stream_ = wire::kQuickStream;  ///< Of the last row that came.
  std::uint64_t manifests_ = 0;
  std::uint32_t serial_ = 0;
  std::uint16_t row_bytes_ = 0;
  bool short_of_time_ = false;
  std::optional<RowSkimmer> skimmer_;
  std::uint64_t rows_skipped_ = 0;
  wire::BlockLabel label_;  ///< Of their manifests, with the latest schema version.
  wire::ReceiverCounters closed_streams_;
};

}  // namespace kestrel::repair
