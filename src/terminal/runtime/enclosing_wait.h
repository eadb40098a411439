// The wait of a call to with_snapshot, which bounds the reads that its function makes.
#pragma once

#include <mutex>
#include <thread>

#include "kestrel/terminal.h"

namespace kestrel::runtime {

/// Waits for the answer to a read that the terminal may already be working on.
using BegunRead = std::function<Answer(const Wait&)>;

class EnclosingWait {
 public:
  /// The wait applies for as long as this lives, since a snapshot may be kept beyond the call.
  class Scope {
   public:
    Scope(EnclosingWait& enclosing, const Wait& wait) : enclosing_(enclosing) { enclosing_.set(&wait); }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { enclosing_.set(nullptr); }

   private:
    EnclosingWait& enclosing_;
  };

  /// Waits for the read until either wait ends. Any thread may call it.
  [[nodiscard]] Answer give(const BegunRead& read, const Wait& own);

 private:
  void set(const Wait* wait);

  std::mutex mutex_;
  const Wait* wait_ = nullptr;
  std::thread::id caller_;
};

}  // namespace kestrel::runtime
