// Numbers the entries that a version appends to tapes, and lets their oldest entries go.
#pragma once

#include <bitset>

#include "base/record/limits.h"
#include "base/record/tape.h"
#include "server/store/channel_stores.h"
#include "server/store/effort.h"

namespace kestrel::store {

/// Throws InputError if the command would change what only appends may: any key under the prefix of tapes.
void check_leaves_tapes_alone(const CommandView& command);

/// A tape has no state but its entries in the store. Its newest never goes, so the numbers go on from that.
class TapeDraft {
 public:
  /// What some appends come to, once the planner has taken its commands.
  struct Step;

  /// The store and the effort must outlive it.
  TapeDraft(const ChannelStores& stores, Effort& effort) : stores_(stores), effort_(effort) {}

  void set_lineage(Lineage lineage) { lineage_ = lineage; }
  /// Adds a kAppend to the step, and gives its result. Throws InputError or TooMuchEffort.
  /// Its key's field has the count of entries to keep. If the publisher may change only some fields, that
  /// field comes again, with a text that has the number of one of them in each byte.
  CommandResult append(const CommandView& command, Step& step) const;
  void take(const Step& step);

 private:
  using Fields = std::bitset<kMaxFields>;
  struct Ends {
    TapeId oldest;
    TapeId stored;  ///< The newest in the store.
    TapeId newest;
    Fields unstored;  ///< Those with a value in any later entry than `stored`.
  };
  using Tapes = std::map<std::string, Ends, std::less<>>;

  Ends& ends_of(std::string_view tape, Step& step) const;
  [[nodiscard]] TapeId after(TapeId id, std::string_view tape, const Ends& ends) const;
  void check_correction(ValueView corrects, std::string_view tape, const Ends& ends) const;
  [[nodiscard]] Fields fields_of_oldest(std::string_view tape, const Ends& ends) const;
  /// Lets the oldest entries go. A publisher that has only its `own` fields may not delete the others'
  /// values.
  void trim(std::string_view tape, std::uint64_t kept, const Fields& own, Ends& ends, Step& step) const;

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
