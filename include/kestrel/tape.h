// Follows a tape, such as a market's trades: each entry once and in order, or an exact notice of its loss.
#pragma once

#include "kestrel/terminal.h"

namespace kestrel {
inline namespace v1 {

struct TapeRequest {
  std::string tape;                                ///< Its name, such as "tape:KOSPI".
  std::optional<std::vector<std::string>> fields;  ///< Nothing means all.
  /// An update's position, or "0" to be told of all entries that have expired. An entry's id stands for a
  /// caller who has every entry up to it. If it is empty, the first entry is the oldest that the feed keeps.
  std::string after;
  std::optional<std::size_t> last;    ///< Instead: begin with so many of the newest, which may be none.
  bool flat = false;                  ///< As in a Request.
  std::vector<std::string> channels;  ///< The same.
};

struct TapeUpdate {
  Progress progress;
  /// The next entries, each with its id for a key. It has `more` if others are ready. It is empty if the
  /// news is only that the tape is live, or who is silent. Without it, `progress` says why.
  std::optional<Answer> answer;
  /// So many entries came just before the answer's first, and expired before they could be given.
  std::uint64_t lost = 0;
  /// A restore has taken back so many of the entries that were given last, before this update's. Entries that
  /// were lost or never asked for do not count. Their numbers are used again.
  std::uint64_t withdrawn = 0;
  std::string position;  ///< With an answer: the `after` of a request that goes on from here.
};

/// For one thread at a time.
class Tape {
 public:
  /// The terminal outlives it. A tape with no entry yet is waited for. Throws Refused.
  Tape(Terminal& terminal, TapeRequest request);

  /// Waits for news: entries, going stale or recovering. Gives nothing at the deadline. Throws Refused if the
  /// terminal may not read the tape's channel or does not hear it, and Cancelled.
  [[nodiscard]] std::optional<TapeUpdate> next(const Wait& wait);
  /// For a caller who has lost updates: goes on after that position, or with "" from where it began.
  void go_back(const std::string& position);

 private:
  struct Inner;
  std::shared_ptr<Inner> inner_;
};

}  // namespace v1
}  // namespace kestrel
