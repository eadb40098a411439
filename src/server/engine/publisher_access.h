// This server's copy of the committed publishers, for its other threads.
#pragma once

#include <functional>
#include <mutex>

#include "base/record/batch.h"
#include "server/peers/heartbeat.h"
#include "server/publishers/access.h"
#include "server/settings/server_config.h"

namespace kestrel::engine {

/// Safe to call from any thread.
class PublisherAccess {
 public:
  using Listener = std::function<void(std::vector<publishers::PublisherAccount>)>;

  explicit PublisherAccess(const settings::ServerConfig& config);

  /// `listener` is given the accounts whenever they may have changed, unless the feed is open to anybody.
  void tell(Listener listener);
  void committed(const publishers::PublisherTable& table);
  [[nodiscard]] publishers::PublisherTable table() const;

  /// Takes the settings' [[publishers]] afresh. They count only until the log has publishers.
  void reload(const settings::ServerConfig& config);
  [[nodiscard]] bool lists_publishers() const;
  /// Of those, for the other servers.
  [[nodiscard]] std::uint64_t listed_digest() const;
  /// For the broadcaster. It enters the first publishers in a `table` that has had none, once a majority of
  /// the servers are in touch and all of those list the same. Gives the reason if nothing may be published
  /// until then.
  [[nodiscard]] std::string enter_first(publishers::PublisherTable& table,
                                        std::span<const peers::Heartbeat> others) const;
  /// Empty unless the settings disagree with the log. It is to follow the server's name in a sentence.
  [[nodiscard]] std::string fault() const;

  /// Counts the commands of a batch that are not reads.
  void count_writes(const Batch& batch);
  /// By publisher, since this server started. A feed without credentials has none.
  [[nodiscard]] std::map<std::string, std::uint64_t> writes() const;

 private:
  void announce() const;

  FeedId feed_;
  const settings::ServerConfig& config_;
  mutable std::mutex mutex_;
  settings::ListedPublishers listed_;
  std::uint64_t listed_digest_ = 0;
  std::optional<publishers::PublisherTable> table_;  ///< Once the server has its state.
  Listener listener_;
  std::map<std::string, std::uint64_t> writes_;
};

}  // namespace kestrel::engine
