// Who may publish. It can change while connections are open.
#pragma once

#include <memory>
#include <mutex>

#include "server/resp/resp_settings.h"

namespace kestrel::resp {

/// Safe to call from any thread.
class Accounts {
 public:
  using List = std::shared_ptr<const std::vector<PublisherAccount>>;

  Accounts() = default;
  /// Without a list, anybody may publish until one is given.
  explicit Accounts(std::optional<std::vector<PublisherAccount>> accounts) {
    if (accounts) replace(std::move(*accounts));
  }

  /// With none, nobody may publish: losing its last publisher must not open a feed to everybody.
  void replace(std::vector<PublisherAccount> accounts) {
    List list = std::make_shared<const std::vector<PublisherAccount>>(std::move(accounts));
    const std::scoped_lock lock(mutex_);
    if (!list_ || *list_ != *list) list_.swap(list);
  }

  /// Null while anybody may publish.
  [[nodiscard]] List current() const {
    const std::scoped_lock lock(mutex_);
    return list_;
  }

 private:
  mutable std::mutex mutex_;
  List list_;
};

}  // namespace kestrel::resp
