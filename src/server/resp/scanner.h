// SCAN: walks the keys in order, a few at a time.
#pragma once

#include <deque>
#include <mutex>
#include <unordered_map>

#include "server/resp/request_parser.h"
#include "server/store/channel_stores.h"
#include "server/store/version_ticks.h"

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

/// A walk returns every key that is listed throughout it, however records move between pages. A cursor names
/// the next key by its id and a tick, so any server can resume from it. If that record is newer, or has since
/// moved or gone, the scanner remembers the key. If it does not, the walk starts again, which repeats keys
/// but misses none. Safe to call from any thread.
class Scanner {
 public:
  ScanResult scan(const store::ChannelStores& store, const ScanRequest& request,
                  const store::VersionTicks& ticks);

 private:
  std::string resume_key(const store::ChannelStores& store, std::uint64_t cursor,
                         const store::VersionTicks& ticks);
  void remember(std::uint64_t cursor, std::string_view key);

  std::mutex mutex_;
  std::unordered_map<std::uint64_t, std::string> keys_by_cursor_;
  std::deque<std::uint64_t> oldest_first_;
};

}  // namespace kestrel::resp
