// SCAN: walks the keys in order, a few at a time.
#pragma once

#include <deque>
#include <mutex>
#include <unordered_map>

#include "server/resp/request_parser.h"
#include "server/store/channel_stores.h"

namespace kestrel::resp {

struct ScanRequest {
  std::uint64_t cursor = 0;
  std::string pattern = "*";
  std::size_t count = 1000;  ///< Keys to look at. Redis's 10 would spend a trip through the log on too few.
  bool wants_hashes = true;
};

/// Throws InputError.
ScanRequest parse_scan(Words words);

struct ScanResult {
  std::uint64_t cursor = 0;
  std::vector<std::string> keys;
};

/// A walk returns every key that is listed throughout it, however records move between pages. A cursor is a
/// random number, for which this scanner remembers the next key. At any other the walk starts again, which
/// repeats keys but misses none. Safe to call from any thread.
class Scanner {
 public:
  /// Throws InputError for a walk that has started again so often that it may never end.
  ScanResult scan(const store::ChannelStores& store, const ScanRequest& request);

 private:
  struct Place {
    std::string key;
    std::uint64_t restarts = 0;
  };

  Place place_of(std::uint64_t cursor);
  std::uint64_t cursor_for(Place place);

  std::mutex mutex_;
  std::unordered_map<std::uint64_t, std::string> keys_by_cursor_;
  std::deque<std::uint64_t> oldest_first_;
};

}  // namespace kestrel::resp
