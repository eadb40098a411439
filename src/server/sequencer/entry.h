// One entry of the replicated log. docs/formats/log.md describes its bytes.
#pragma once

#include <map>

#include "base/record/commit.h"
#include "server/loads/load_state.h"
#include "server/publishers/receipt.h"
#include "server/publishers/silence.h"
#include "server/sequencer/controls.h"
#include "server/sequencer/delivery_watermark.h"
#include "server/sequencer/footprint.h"
#include "server/sequencer/run_name.h"

namespace kestrel::sequencer {

/// Names a batch sent with KESTREL.BATCH. In an outcome, number 0 is the KESTREL.OPEN of its run.
struct RetryKey {
  RunName run;
  std::uint64_t sequence = 0;
  BatchDigest digest = 0;    ///< Older entries do not say.
  bool self_chosen = false;  ///< In an outcome: the run is a name from a release up to 0.4.0.

  bool operator==(const RetryKey&) const = default;
};

/// What became of one submission. Its origin reads this from the log, so no reply can be lost.
struct Outcome {
  OriginId origin = 0;
  Ticket ticket = 0;
  std::optional<RetryKey> remember;  ///< Set when the receipt joins the retry table.
  Bytes receipt;                     ///< From encode_receipt.
  std::optional<RunName> ends;       ///< A self-chosen name that leaves the retry table with this entry.
  /// The reply waits until each of these has been heard, or any channel if there are none.
  ChannelSet channels = ChannelSet::every();

  bool operator==(const Outcome&) const = default;
};

/// What an entry holds for one channel.
struct ChannelPart {
  Bytes changes;  ///< From encode_report. Empty if nothing changed.
  DeliveryWatermark watermark;
  Bytes bookmark;  ///< The broadcaster's place in the schedule.
  /// So many of the last reports that were heard had yet to be vouched for by some destination.
  Version undelivered = 0;

  bool operator==(const ChannelPart&) const = default;
};

struct Entry {
  Lineage lineage = 0;
  Epoch epoch = 0;
  std::string broadcaster;
  std::string successor;  ///< If not empty, the epoch ends here and this server should take over at once.
  std::optional<Schema> schema;  ///< A later schema, which takes effect before this version's changes.
  Commit commit;                 ///< The heading that every channel shares. It has no changes.
  std::vector<ChannelPart> channels{1};  ///< One for each channel of this version's schema.
  std::vector<Outcome> outcomes;
  std::optional<Controls> controls;  ///< All of them, if any has changed.
  publishers::SignsOfLife signs_of_life;
  loads::LoadChanges loads;
  /// All of the silent publishers, if they have changed and the commit names only a part of them.
  std::optional<std::vector<std::string>> silent_publishers;
  /// What its batches wrote, for the next broadcaster. Older entries do not say.
  std::optional<std::vector<Footprint>> footprints;
  Bytes seat_change;         ///< From encode_seat_change, or empty.
  bool holds_key = false;    ///< No monitor has heard all of the next key, so it does not come into use yet.
  bool doubts_time = false;  ///< The servers' clocks do not bear its time out.
  bool is_outdated =
      false;  ///< A release before 0.6.0 wrote it, and it must have the effect that it had then.
  bool day_follows_clock = false;  ///< The same for the seats' day, and a release before 0.7.0.

  /// The version as one channel airs it.
  [[nodiscard]] Commit commit_of(ChannelIndex channel) const;
  [[nodiscard]] std::size_t change_bytes() const;
  [[nodiscard]] Watermarks watermarks() const;

  bool operator==(const Entry&) const = default;
};

Bytes encode_entry(const Entry& entry);
Bytes encode_receipt(const publishers::Receipt& receipt);
/// These throw FormatError.
Entry decode_entry(ByteView bytes);
publishers::Receipt decode_receipt(ByteView bytes, std::size_t most_results = SIZE_MAX);

inline publishers::Receipt refusal(publishers::Receipt::Status status, std::string reason,
                                   std::string code = {}) {
  return {.status = status, .reason = std::move(reason), .code = std::move(code)};
}

}  // namespace kestrel::sequencer
