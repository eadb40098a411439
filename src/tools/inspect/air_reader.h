// What a survey needs to know of the air, whatever its format, and the readers that give it.
#pragma once

#include <optional>
#include <variant>

#include "tools/inspect/recording.h"

namespace kestrel::inspect {

/// One piece of a version's report. The same piece heard again is a repeat.
struct ReportAired {
  Version version = 0;
  std::uint64_t part = 0;
  std::uint8_t section = 0;

  auto operator<=>(const ReportAired&) const = default;
};

/// A page, or some of its records, in each of these groups.
struct PageAired {
  Version version = 0;
  PageNumber page = 0;
  std::vector<std::uint8_t> groups;
};

struct HotRecordsAired {
  Version version = 0;
  std::vector<RecordId> ids;
};

/// Some pages of one group, or the hot records.
struct AnnouncedDisk {
  bool hot = false;
  std::uint8_t group = 0;
  PageNumber first_page = 0;
  PageNumber end_page = 0;
  Duration period{};
  std::optional<bool> cached;  ///< Whether terminals are to keep these pages. Only format 2 says.
};

/// What the feed expects each terminal to have.
struct CachePlan {
  std::uint64_t bytes = 0;
  std::optional<std::uint64_t> page_budget;  ///< Only format 2 has one.
};

struct BeaconAired {
  std::uint32_t schema_version = 0;
  Duration cycle{};
  Duration report_interval{};
  PageNumber page_count = 0;
  std::uint64_t record_count = 0;
  std::vector<AnnouncedDisk> disks;
  std::optional<std::vector<Version>> marks;  ///< Only format 1 has them.
  std::optional<CachePlan> cache;             ///< From format 2.
  std::optional<Version> history_versions;    ///< Likewise.
};

/// Some bytes of the air, and what they said if a survey counts that.
struct AirUse {
  std::string_view name;  ///< A literal. It names a share in the survey.
  std::size_t bytes = 0;
  std::variant<std::monostate, ReportAired, PageAired, HotRecordsAired, BeaconAired> fact;
  std::size_t bytes_beside = 0;  ///< Of the packets outside the block that it vouches for.
};

/// A block whose signature holds.
struct BlockAired {
  Lineage lineage = 0;
  Epoch epoch = 0;
  std::size_t bytes = 0;     ///< As it was sent, with IP and UDP headers.
  std::vector<AirUse> uses;  ///< They add up to `bytes`, if it is readable.
  bool readable = true;
};

struct Reception {
  std::uint64_t packets = 0;
  std::uint64_t damaged = 0;
  std::uint64_t other_feed = 0;
  std::uint64_t unknown_format = 0;
  std::uint64_t blocks = 0;
  std::uint64_t blocks_repaired = 0;
  std::uint64_t blocks_lost = 0;
  std::uint64_t bad_signatures = 0;  ///< Not those that only came before their key's certificate.
  std::uint64_t enciphered = 0;      ///< Packets whose key it lacked. They are not among the others.
};

class AirReader {
 public:
  virtual ~AirReader() = default;

  /// For a seal of keys that is no part of this channel.
  virtual void take_shared_keys(ByteView /*datagram*/) {}
  /// Gives the block that this datagram completes.
  virtual std::optional<BlockAired> receive(ByteView datagram, Instant arrival) = 0;
  [[nodiscard]] virtual Reception reception() const = 0;
  /// Of all the feed's channels, by number. There are none until it has heard a schema that has them.
  [[nodiscard]] virtual std::vector<std::string> channel_names() const { return {}; }
};

}  // namespace kestrel::inspect
