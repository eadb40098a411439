// The pages that have left the source and wait for the core, and the rule for when a terminal sheds work.
// It owns no clock or thread. See journal/shedding.md.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/record/bytes.h"
#include "base/record/limits.h"

namespace kestrel::runtime {

/// What the core leaves out, from the least costly loss up. Each includes those before it.
enum class Shedding : std::uint8_t {
  kNothing,
  kSpareWork,      ///< What no open read waits for, apart from taking pages in.
  kUnwantedPages,  ///< Those that no open read lacks, beyond keys and prices.
};

/// Taking a packet from its socket costs little, and dealing with a page costs much. So the source is always
/// emptied, which keeps the reports and their repair prompt, and pages wait here when there is no time.
///
/// A terminal is behind only if it has gone on working without gaining on the air. How late it wakes does not
/// count, nor how old the pages are that it then finds.
class PageBacklog {
 public:
  /// For all the packets that wait outside the source and the core. It is about two seconds of the usual
  /// link.
  static constexpr std::size_t kMostBytes = 9'500'000;

  /// One spell of work on the core.
  struct Turn {
    std::function<Instant()> now;
    std::function<bool()> is_awaited;  ///< Whether a caller wants the core.
    std::function<void(ByteView datagram, Instant arrival)> take;
    std::function<void(Shedding)> shed;  ///< Called at its beginning, and at each change.
    /// For how long the reports can be left. A caller's own turn has none, and leaves the pages if it can.
    std::optional<Duration> length;
  };

  void begin(Turn turn);
  /// Has the core take the page, or keeps a copy of it. Other packets that wait take `bytes_elsewhere`.
  void offer(ByteView datagram, Instant arrival, std::size_t bytes_elsewhere = 0);
  /// Gives the core what the rest of the turn has time for.
  void work();

  [[nodiscard]] bool empty() const { return pages_.empty(); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] std::uint64_t dropped() const { return dropped_; }

 private:
  struct Page {
    ByteView datagram;
    Instant arrival;
    Duration kept_at;  ///< By `standing_`.
    const std::uint8_t* chunk;

    [[nodiscard]] std::size_t memory_bytes() const { return sizeof(Page) + datagram.size(); }
  };

  /// Reads the clock, and sheds more if it must.
  void look();
  /// Whether the pages take this share of their room, or the oldest has waited this share of its time.
  [[nodiscard]] bool is_past(double share) const;
  void shed(Shedding shedding);
  void judge_from_now();
  [[nodiscard]] bool has_time() const;
  void give_oldest();

  Turn turn_;
  Instant began_;
  Duration owed_{};  ///< The turn lasts this long whoever waits.
  Instant looked_;
  Instant left_;          ///< When the core last took a page from here, or the first was kept.
  Duration standing_{};   ///< A clock that runs while pages wait, and leaves out stalls.
  Duration judged_at_{};  ///< By that clock, when the present way of working began to be tried.
  Instant oldest_then_;
  Shedding shedding_ = Shedding::kNothing;
  bool has_dropped_ = false;  ///< In this turn.
  std::deque<Page> pages_;
  std::deque<Bytes> chunks_;  ///< They hold the datagrams, which would cost more to allocate one by one.
  std::size_t bytes_ = 0;
  std::uint64_t dropped_ = 0;
};

}  // namespace kestrel::runtime
