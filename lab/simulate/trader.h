// Asks one desk for random reads: by key and by prefix or else searches, pinned or not.
#pragma once

#include <list>
#include <utility>

#include "lab/simulate/simulated_terminal.h"
#include "lab/simulate/traffic.h"

namespace kestrel::lab::simulate {

inline constexpr std::size_t kAmpleCacheBytes = 64'000'000;

struct Unfinished {
  bool pinned = false;
  std::string description;
};

class Trader {
 public:
  Trader(Dice dice, SimulatedTerminal& desk, const Traffic& traffic, Tally& tally)
      : dice_(dice),
        desk_(desk),
        traffic_(traffic),
        tally_(tally),
        between_errands_(dice_.pick<Duration>({1500ms, 1500ms, 150ms})),
        patience_(between_errands_ < 1s ? 300ms : 60s) {}

  /// From now on it searches, mostly for values that some record has.
  void search_in(const Truth& truth) {
    searched_ = &truth;
    between_errands_ = 300ms;
    patience_ = 2s;
  }
  /// Perhaps starts an errand. `schema` is the feed's present one.
  void browse(const Schema& schema, Time now, Duration step);
  /// Asks after the open reads, and opens their next steps.
  void follow_up(Time now);
  /// The desk has restarted.
  void forget() {
    errands_.clear();
    standing_.reset();
  }

  /// From now on every open read must be answered, and a new one of each kind.
  void insist(Time now);
  /// From now on a pin that aborts is tried again with the same steps, as Terminal::with_snapshot does.
  void retry_same_steps();
  /// Ends that, and starts as many new pins as were open when it began.
  void start_pins_afresh(Time now);
  /// A read that is still unanswered, if there is one. Pinned ones come last.
  std::optional<Unfinished> unfinished(Time now);
  /// Why each pin aborted since insist(), or since the last call. Each was replaced with another.
  std::vector<std::string> take_late_aborts() { return std::exchange(late_aborts_, {}); }

 private:
  enum class Kind : std::uint8_t { kDeclared, kPrefix, kPinned };
  struct Errand {
    Kind kind = Kind::kDeclared;
    core::Query query;
    std::optional<core::ReadId> read;
    std::size_t steps = 1;  ///< Still to go: answers to the same read, or for a pin, to new ones.
    Time next_ask{};
    bool waiting = false;            ///< For records, during a gap.
    std::vector<core::Query> trail;  ///< A pin's steps, as far as any try has got.
    std::size_t place = 0;           ///< In those.
  };

  /// Asks once for a key that has just been delisted and a few others, and does not wait.
  void glance(Time now);
  /// Drops a read of keys that is still waiting, has the terminal forget them, and plans to ask for them
  /// again.
  void change_view(const Schema& schema, Time now);
  Errand plan(Kind kind, const Schema& schema, Time now);
  core::PinStart draw_start(Time now);
  core::Query draw_query(Kind kind, const Schema& schema);
  void make_search(core::Query& query);
  /// Keeps a recent snapshot. While only the later groups are behind, it searches that for a record which has
  /// since gone.
  void search_across_sections(Time now);
  /// Gives whether the errand goes on.
  bool pursue(Errand& errand, Time now);
  bool accept_failure(const Errand& errand, const core::Pending& pending, Time now);

  Dice dice_;
  SimulatedTerminal& desk_;
  const Traffic& traffic_;
  Tally& tally_;
  const Truth* searched_ = nullptr;
  std::optional<std::pair<core::PinId, Version>> standing_;
  Duration between_errands_;
  Duration patience_;  ///< The mean time after which it drops its latest errand.
  std::vector<std::string> last_keys_;
  std::list<Errand> errands_;
  bool insisting_ = false;
  std::optional<std::size_t> retried_pins_;
  std::vector<std::string> late_aborts_;
};

}  // namespace kestrel::lab::simulate
