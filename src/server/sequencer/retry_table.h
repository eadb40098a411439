// The runs that the feed knows, and their recent receipts. Every server builds the table from the log.
#pragma once

#include <array>
#include <map>
#include <set>

#include "server/sequencer/entry.h"
#include "server/sequencer/formats.h"
#include "server/sequencer/shared_queue.h"

namespace kestrel::sequencer {

struct KeptReceipt {
  Bytes bytes;
  std::uint64_t place = 0;  ///< Among all the receipts ever remembered.
  BatchDigest digest = 0;
};

/// At a limit, the publisher that holds the most gives way, so that none can push another's runs or receipts
/// out. Whatever is dropped, no batch applies twice, since a run that the table lacks is refused.
///
/// No call walks the table, but for those that copy, write or read it. Changing a limit, or what is dropped
/// at one, changes the log's format. A copy shares the receipts.
class RetryTable {
 public:
  static constexpr std::size_t kMostRuns = 16'384;
  static constexpr std::size_t kMostReceiptsInRun = 65'536;
  static constexpr std::size_t kMostBytes = std::size_t{32} << 20U;
  /// Of batches whose receipts are gone. The run with the most gives way.
  static constexpr std::size_t kMostDigests = std::size_t{1} << 19U;

  /// The last number committed, or 0 before the first. None if the run is not known.
  [[nodiscard]] std::optional<std::uint64_t> last(const RunName& run) const;
  /// Whether it is known as a name that its publisher chose, in a release up to 0.4.0.
  [[nodiscard]] bool is_self_chosen(const RunName& run) const;
  /// Whether that number is known to have committed, even if its receipt is gone.
  [[nodiscard]] bool committed(const RetryKey& key) const;
  /// Whether that number is known to have committed with other commands than the key's.
  [[nodiscard]] bool conflicts(const RetryKey& key) const;
  /// That of the batch which committed under that number, if it is still kept.
  [[nodiscard]] std::optional<BatchDigest> digest(const RetryKey& key) const;
  /// Null if it was never committed, or is no longer kept.
  [[nodiscard]] const Bytes* receipt(const RetryKey& key) const;
  [[nodiscard]] std::size_t size() const { return runs_.size(); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  /// Number 0 opens a run, and keeps no receipt. Any other becomes its run's last, even if earlier outcomes
  /// of the same entry have pushed the run out.
  void remember(const RetryKey& key, const Bytes& receipt);
  /// Drops a run and its receipts, if it is known.
  void forget(const RunName& name);

  void write(Writer& out) const;
  static RetryTable read(Reader& in, std::uint8_t format = kServerStateFormat);

 private:
  using ReceiptQueue = SharedQueue<KeptReceipt, 64>;
  struct Run {
    bool self_chosen = false;
    std::uint64_t last = 0;
    std::uint64_t used_at = 0;              ///< The value of `uses_` when it was opened, or last grew.
    ReceiptQueue receipts;                  ///< Consecutive, and ending with that of `last`.
    SharedQueue<BatchDigest, 256> digests;  ///< Those just before the receipts.
  };
  using Runs = std::map<RunName, Run>;
  /// The ids of one publisher's runs, each after a value of `uses_`.
  using ByAge = std::set<std::pair<std::uint64_t, std::string>>;
  /// What one publisher has in the table.
  struct Holding {
    /// The runs with no batch, with one, and with more. The largest kind gives way, so that a flood of short
    /// runs spares its own publisher's long ones.
    std::array<ByAge, 3> by_last_use;
    ByAge by_oldest_receipt;
    std::size_t runs = 0;
    std::size_t bytes = 0;
  };
  /// Publishers, each after how much it holds.
  using Ranking = std::set<std::pair<std::size_t, PublisherId>>;

  [[nodiscard]] const KeptReceipt* find(const RetryKey& key) const;
  ByAge& kind_of(const Runs::value_type& run);
  /// The run must be new, and have no receipts.
  Runs::iterator insert(RunName name, Run run);
  void advance(Runs::value_type& run, std::uint64_t sequence);
  void add_receipt(Runs::value_type& run, KeptReceipt receipt);
  void drop_oldest_receipt(Runs::value_type& run);
  void add_digest(Runs::value_type& run, BatchDigest digest);
  void drop_digests(Runs::value_type& run, std::size_t count);
  void drop_batches(Runs::value_type& run);
  void forget_idlest_run();
  void shed_receipts();
  void read_run(Reader& in, std::uint8_t format);

  Runs runs_;
  std::map<PublisherId, Holding> holdings_;
  Ranking by_runs_;
  Ranking by_bytes_;
  std::set<std::pair<std::size_t, RunName>> by_digests_;
  std::size_t digests_ = 0;
  std::uint64_t uses_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace kestrel::sequencer
