// The recent receipts of batches sent with KESTREL.BATCH. Every server builds the same table from the log.
#pragma once

#include <array>
#include <map>

#include "server/sequencer/entry.h"
#include "server/sequencer/formats.h"
#include "server/sequencer/receipt_queue.h"

namespace kestrel::sequencer {

/// Keeps two publishers apart even if they give the same name.
std::string series_of(const Batch& batch);

/// At a limit, the publisher that holds the most gives way, so that none can push another's receipts out.
/// Changing a limit, or what is dropped at one, changes the log's format. A copy shares the receipts.
class RetryTable {
 public:
  static constexpr std::size_t kMostSeries = 16'384;
  static constexpr std::size_t kMostReceiptsInSeries = 65'536;
  static constexpr std::size_t kMostBytes = std::size_t{32} << 20U;

  /// The last sequence committed, if the series is known.
  [[nodiscard]] std::optional<std::uint64_t> last(const std::string& series) const;
  /// Whether that sequence is known to have committed, even if its receipt is gone.
  [[nodiscard]] bool committed(const RetryKey& key) const;
  /// Whether that sequence is known to have committed with other commands than the key's.
  [[nodiscard]] bool conflicts(const RetryKey& key) const;
  /// Null if it was never committed, or is no longer kept.
  [[nodiscard]] const Bytes* receipt(const RetryKey& key) const;
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  /// A `key` that is not the next of its series starts it afresh, but for a 0 where the series began at 1.
  void remember(const RetryKey& key, const Bytes& receipt);
  /// Drops all its series, so that a later publisher of that name starts afresh.
  void forget(std::string_view publisher);

  void write(Writer& out) const;
  static RetryTable read(Reader& in, std::uint8_t format = kServerStateFormat);

 private:
  struct Series {
    std::uint64_t first = 0;
    std::uint64_t last = 0;
    std::uint64_t used_at = 0;  ///< The value of `uses_` when it last grew.
    std::size_t bytes = 0;
    ReceiptQueue receipts;  ///< Consecutive, and ending with that of `last`.
    /// Those of numbers 0 and 1 outlast their receipts, since a later run under the same name begins there.
    std::array<BatchDigest, 2> opening_digests{};
  };

  [[nodiscard]] const KeptReceipt* find(const RetryKey& key) const;
  void add(Series& series, KeptReceipt receipt);
  void put_first(Series& series, KeptReceipt receipt);
  void drop_oldest(Series& series);
  void forget_idlest_series();
  void drop_oldest_of_greediest();

  std::map<std::string, Series> series_;
  std::uint64_t uses_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace kestrel::sequencer
