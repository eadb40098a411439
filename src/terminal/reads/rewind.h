// Takes what is known at a later version back to a snapshot's, from the ring where it can and from the air's
// old values where it cannot.
#pragma once

#include <map>

#include "format/report_codec/undo_codec.h"
#include "format/wire/frames.h"
#include "terminal/cache/report_ring.h"

namespace kestrel::core {

/// The versions whose old values have all been heard.
class Coverage {
 public:
  void add(const wire::HistoryFrame& frame);
  /// The highest version up to which everything after `after` is covered.
  [[nodiscard]] Version reach(Version after) const;

 private:
  void add(Version after, Version through);

  std::vector<std::pair<Version, Version>> spans_;  ///< After and through, in order and apart.
  /// By version and pages, since two broadcasters may cut one version differently.
  std::map<std::tuple<Version, PageNumber, PageNumber>, std::vector<bool>> parts_;
};

/// One item's way back. A difference can be undone. Anything else needs the value that it replaced.
class ItemRewind {
 public:
  ItemRewind(Version snapshot, std::size_t fields) : followed_(snapshot), fields_(fields) {}

  /// The ring has shown nothing but differences up to here.
  [[nodiscard]] Version followed() const { return followed_; }
  [[nodiscard]] bool following() const { return following_ && !captured_; }
  /// Takes the item's next edit from the ring. `place` is its field's in the group.
  void follow(Version version, const Edit& edit, std::size_t place);
  /// Says that the ring has given every edit up to this version.
  void followed_to(Version version);
  void stop_following() { following_ = false; }

  void capture(std::vector<Value> values, Version version);
  [[nodiscard]] bool captured() const { return captured_.has_value(); }

  /// Whether the old values of this version may matter.
  [[nodiscard]] bool wants_history(Version version) const { return !following_ && version > followed_; }
  void take_old_value(Version version, std::size_t place, const Value& value);
  void cover(const wire::HistoryFrame& frame);
  /// The first version whose old values it is waiting for, if it is.
  [[nodiscard]] std::optional<Version> awaited() const;

  [[nodiscard]] bool done() const { return captured_ && coverage_.reach(followed_) >= *captured_; }
  [[nodiscard]] bool used_history() const { return followed_ < captured_; }
  /// Once it is done. Throws FormatError.
  [[nodiscard]] std::vector<Value> values() &&;

 private:
  struct FieldRewind {
    Value later;                  ///< As captured.
    std::int64_t difference = 0;  ///< From the snapshot up to `followed_`.
    std::int64_t pending = 0;     ///< In the version that is being followed.
    Version replaced_at = UINT64_MAX;
    Value replaced;  ///< By that version, which is the first known to have changed it after `followed_`.
  };

  void settle();

  Version followed_;
  Version pending_version_ = 0;
  bool following_ = true;
  std::optional<Version> captured_;
  std::vector<FieldRewind> fields_;
  Coverage coverage_;
};

/// Where some keys were at the snapshot.
class KeyRewind {
 public:
  using Wanted = std::function<bool(std::string_view key)>;
  KeyRewind(Version snapshot, Wanted wanted)
      : snapshot_(snapshot), followed_(snapshot), wanted_(std::move(wanted)) {}

  /// Call with the first section's ring before its tail moves on.
  void follow(const ReportRing& ring);
  /// Throws FormatError.
  void take(const Schema& schema, const wire::HistoryFrame& frame);

  /// Whether the ring shows that a key which was at `id` at a later version was there at the snapshot too.
  [[nodiscard]] bool unmoved(std::string_view key, std::optional<RecordId> id, Version version) const;
  /// Whether it shows that no wanted key came or went up to that version.
  [[nodiscard]] bool all_unmoved(Version version) const;
  /// The first version whose old keys have not been heard.
  [[nodiscard]] Version awaited() const { return coverage_.reach(snapshot_) + 1; }
  /// Visits each key that came, went or moved up to a version before awaited(), with its id at the snapshot.
  void each_moved(Version version,
                  const std::function<void(const std::string&, std::optional<RecordId>)>& visit) const;
  /// The same for one key, given its id at that version.
  [[nodiscard]] std::optional<RecordId> earlier_id(std::string_view key, std::optional<RecordId> id,
                                                   Version version) const;

 private:
  Version snapshot_;
  Version followed_;
  Wanted wanted_;
  Version first_removal_ = UINT64_MAX;
  std::map<std::string, Version, std::less<>> first_listings_;
  std::map<std::string, std::pair<Version, std::optional<RecordId>>, std::less<>> first_moves_;
  Coverage coverage_;
};

}  // namespace kestrel::core
