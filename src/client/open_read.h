// A request that the core is collecting and keeping current.
#pragma once

#include "client/station.h"
#include "client/waiter.h"

namespace kestrel::client {

class OpenRead {
 public:
  /// The station outlives it. Throws Refused.
  OpenRead(Station& station, const Request& request, std::optional<PinId> pin = {});
  OpenRead(const OpenRead&) = delete;
  OpenRead& operator=(const OpenRead&) = delete;
  ~OpenRead();

  [[nodiscard]] ReadId id() const { return id_; }

  /// Waits for an answer that may leave the terminal.
  [[nodiscard]] Answer give(const Wait& wait) const;
  /// One attempt at that, with the order's lock held.
  [[nodiscard]] Attempt<Answer> try_to_give() const;

 private:
  Station& station_;
  bool pinned_;
  ReadId id_ = 0;
};

}  // namespace kestrel::client
