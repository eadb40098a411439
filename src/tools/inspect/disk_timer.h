// Measures how often each disk of the schedule really comes round.
#pragma once

#include <map>
#include <unordered_map>

#include "tools/inspect/air_reader.h"

namespace kestrel::inspect {

/// The times between successive airings of the same thing.
struct Intervals {
  std::uint64_t count = 0;
  Duration total{};
  Duration longest{};

  void add(const Intervals& more);
  [[nodiscard]] Duration mean() const {
    return count == 0 ? Duration{} : total / static_cast<Duration::rep>(count);
  }
};

struct DiskTiming {
  std::size_t heard = 0;  ///< Distinct pages, or distinct records on the hot disk.
  std::uint64_t bytes = 0;
  Intervals intervals;
};

class DiskTimer {
 public:
  /// `bytes` is the frame's size on air.
  void add(const PageAired& page, std::size_t bytes, Instant arrival);
  void add(const HotRecordsAired& records, std::size_t bytes, Instant arrival);

  [[nodiscard]] DiskTiming timing(const AnnouncedDisk& disk) const;
  /// Of any page.
  [[nodiscard]] Duration longest_interval() const;

 private:
  struct Airings {
    std::optional<Version> version;
    Instant last;
    std::uint64_t bytes = 0;
    Intervals intervals;

    void add(Version at, std::size_t size, Instant arrival);
  };

  std::map<std::pair<std::uint8_t, PageNumber>, Airings> pages_;
  std::unordered_map<RecordId, Airings> hot_records_;
  std::uint64_t hot_bytes_ = 0;
};

}  // namespace kestrel::inspect
