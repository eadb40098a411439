// Measures the real cycle from the frames' headers alone, and judges P4 by it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <map>
#include <set>

#include "lab/bench/recording/events.h"

namespace kestrel::lab::check {

/// An item's turn is the time from one of its airings to the next, less the time in which the feed was off
/// the air. The real cycle at any moment is the longest turn that is then under way, and at least 5 s.
class CycleMeter {
 public:
  CycleMeter() = default;
  /// longest() and complete() leave out what aired before `start`.
  explicit CycleMeter(recording::Time start) : start_(start) {}

  /// Call for every block, before its frames.
  void on_air(recording::Time at, std::uint32_t epoch = 0);
  /// Call for every packet on a link so slow that the time between two blocks could pass for an outage.
  void packet_aired(recording::Time at);
  void aired(const recording::PageAired& frame, recording::Time at);
  void aired(const recording::RowsAired& frame, recording::Time at);
  void aired(const recording::TableAired& frame) { live_groups_ = frame.groups; }
  /// The bench also judges releases up to 0.6.0. Their live code's symbols air in a fixed order, so they are
  /// timed as a group's records are.
  void aired(const recording::SymbolAired& frame, recording::Time at);
  /// Call for each part of a report. A sender that goes back to replay reports goes back in its rows too.
  void reported(std::uint64_t version);
  /// Call when the order in which records air may have been upset in some other way.
  void rows_interrupted();
  /// For a listener that can see into reports. A page's turns begin when it opens or gains a group, and end
  /// when it closes.
  void has_groups(std::size_t count, recording::Time at);
  void opened(std::uint32_t page, recording::Time at);
  void closed(std::uint32_t page, recording::Time at);
  void told(const recording::PageOpenedOrClosed& change) {
    change.opened ? opened(change.page, change.at) : closed(change.page, change.at);
  }
  void announced(Duration cycle, recording::Time at);

  [[nodiscard]] Duration longest() const;
  /// Whether nearly all aired twice. Pages that were opened or closed during the run may not have.
  [[nodiscard]] bool complete() const;

  /// The longest real cycle in a span.
  [[nodiscard]] Duration cycle_during(recording::Time from, recording::Time to) const;
  /// Two of the longest real cycles in an answer's life, or 160 s. It is 10 s for any answer that young.
  [[nodiscard]] Duration oldest_allowed(recording::Time committed, recording::Time answered) const;

  struct Announcement {
    recording::Time at;
    Duration cycle{};
    Duration real{};

    [[nodiscard]] double excess() const { return real > Duration() ? seconds(cycle) / seconds(real) : 0; }
    [[nodiscard]] bool too_long() const { return cycle > real * 5 / 4; }
  };
  /// The one that most overstated the real cycle, of those whose turns have all ended.
  [[nodiscard]] Announcement worst_announcement() const;

 private:
  /// A reading of a clock that starts with the air, and stands still while the feed is off it.
  using AirTime = Duration;

  struct Airings {
    std::uint32_t count = 0;  ///< Since the start.
    std::optional<AirTime> last;
    std::bitset<256> slots;  ///< Of the airing under way. It counts once its slices have covered the page.
  };

  /// A group may air record by record, the longest unaired first, where a report that rewrites a record
  /// counts as its airing. The tap cannot see into reports, so it takes the turn of such a group from the
  /// records that came round soonest: those that no report rewrote in between. When a record comes round
  /// again, every other has had its airing since. A sender that kept no such order would be judged by too
  /// short a cycle, and never by too long a one.
  struct Group {
    Duration longest_for_a_page{};
    bool by_record = false;  ///< Since the start.
    AirTime last_page{};
    AirTime all_aired_since{};  ///< As its rows show.
    std::optional<AirTime> first_frame;
    std::size_t first_airings = 0;
    bool has_turned = false;  ///< Whether it is known when the turn of every page began.
    absl::flat_hash_map<std::uint32_t, AirTime> record_aired;
    std::map<std::int64_t, Duration> soonest_by_period;
  };

  /// Whether the last block came from a sender that had been succeeded.
  [[nodiscard]] bool is_deposed() const { return terms_.upper_bound(epoch_) != terms_.end(); }
  [[nodiscard]] AirTime air_time(recording::Time at) const;
  /// When the oldest of the pages' unfinished turns began, in one group or in all.
  [[nodiscard]] std::optional<AirTime> oldest_airing(std::size_t group) const;
  [[nodiscard]] AirTime oldest_airing() const;
  [[nodiscard]] Duration real_cycle(AirTime from, AirTime to, AirTime oldest) const;
  /// When a page that has never aired counts as having begun to wait.
  [[nodiscard]] AirTime first_wait_began(std::size_t group) const;
  void note_rows(const recording::RowsAired& frame, recording::Time at);
  void note_turn(AirTime began, AirTime ended);
  Group& group(std::size_t number);
  void retire_pages_within(const recording::PageAired& frame);

  recording::Time start_;
  std::optional<recording::Time> last_heard_;
  std::map<recording::Time, AirTime> resumed_;  ///< The first block, and the first after each outage.
  AirTime now_{};
  std::uint32_t epoch_ = 0;                         ///< Of the last block.
  std::map<std::uint32_t, recording::Time> terms_;  ///< When each epoch was last the newest on air.
  std::uint64_t last_report_ = 0;
  std::bitset<64> live_groups_;
  std::set<std::uint32_t> closed_;
  std::vector<Group> groups_;
  std::map<std::uint32_t, std::vector<Airings>> pages_;
  std::map<AirTime, AirTime>
      turns_;  ///< For each moment at which pages aired, the earliest of their last airings.
  std::vector<Announcement> announcements_;
  bool last_keys_aired_ = false;
  std::map<std::uint32_t, std::pair<std::string, std::string>> bounds_of_;  ///< An empty upper one is none.
  std::map<std::string, std::uint32_t> page_from_;
};

}  // namespace kestrel::lab::check
