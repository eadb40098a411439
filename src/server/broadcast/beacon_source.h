// Paces the beacons, and gives each as much of the schema as the link has room for.
#pragma once

#include "format/wire/frames.h"

namespace kestrel::broadcast {

/// Those of a lineage's ancestors, oldest first, that terminals are likely to hold a cache of: the latest
/// few, and the one in which the monitors last heard a report.
std::vector<Ancestor> ancestors_to_name(std::vector<Ancestor> ancestors, Version heard);

/// Rates are in bytes of payload a second, for the whole link.
class BeaconSource {
 public:
  /// Terminals can apply no report until they have the new schema, so its first airing is hurried.
  void change_schema(const Schema& schema);
  void change_ancestors(const std::vector<Ancestor>& ancestors) { ancestors_ = ancestors; }
  /// Makes the next beacon due at once.
  void hasten() { due_ = {}; }
  /// A standby follows the sender's place in the schema, so that a takeover does not hurry it again. It also
  /// takes the counts of fields from before its own start.
  void overheard(const wire::BeaconFrame& beacon);

  [[nodiscard]] bool due(Instant now) const { return now >= due_; }
  /// Appends the beacon, with the next part of the schema.
  void write(wire::BeaconFrame beacon, double rate, Instant now, Bytes& payload);
  /// The share of the air that beacons take at present.
  [[nodiscard]] double share(double rate) const;
  /// About how long it will be until the present schema has aired whole for the first time.
  [[nodiscard]] Duration schema_delay(double rate) const;

 private:
  struct Pace {
    Duration interval{};
    std::size_t part_bytes = 0;
  };
  [[nodiscard]] Pace pace(double rate) const;
  void aired(const wire::SchemaPart& part);

  wire::SchemaPart schema_;
  /// A schema may be replaced before a terminal has heard it, and its snapshots still need their fields.
  std::vector<wire::FieldCount> field_counts_;
  std::vector<Ancestor> ancestors_;
  std::uint32_t next_at_ = 0;
  std::size_t unaired_bytes_ = 0;
  std::size_t other_bytes_ = 0;  ///< Of the last beacon, without its part of the schema.
  Instant due_;
};

}  // namespace kestrel::broadcast
