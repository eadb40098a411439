// Numbers the entries that a version appends to tapes, and lets their oldest entries go.
#pragma once

#include "base/record/tape.h"
#include "server/store/channel_stores.h"
#include "server/store/effort.h"

namespace kestrel::store {

/// A tape has no state but its entries in the store. Its newest never goes, so the numbers go on from that.
class TapeDraft {
 public:
  /// What some appends come to, once the planner has taken its commands.
  struct Step;

  /// The store and the effort must outlive it.
  TapeDraft(const ChannelStores& stores, Effort& effort) : stores_(stores), effort_(effort) {}

  void set_lineage(Lineage lineage) { lineage_ = lineage; }
  /// Adds a kAppend to the step, and gives its result. Throws InputError or TooMuchEffort.
  CommandResult append(const CommandView& command, Step& step) const;
  void take(const Step& step);

 private:
  struct Ends {
    TapeId oldest;
    TapeId stored;  ///< The newest in the store.
    TapeId newest;
  };
  using Tapes = std::map<std::string, Ends, std::less<>>;

  Ends& ends_of(std::string_view tape, Step& step) const;
  [[nodiscard]] TapeId after(TapeId id, std::string_view tape, const Ends& ends) const;
  void check_correction(ValueView corrects, std::string_view tape, const Ends& ends) const;

  const ChannelStores& stores_;
  Effort& effort_;
  Lineage lineage_ = 1;
  Tapes tapes_;
  std::size_t caught_up_ = 0;
};

struct TapeDraft::Step {
  CommandList commands;  ///< They list the new entries, and delist the old.
  Tapes tapes;
  std::size_t caught_up = 0;  ///< The entries that went beyond one for each append.
};

}  // namespace kestrel::store
