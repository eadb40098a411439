// What the monitors are known to have heard.
#pragma once

#include <map>
#include <set>

#include "wire/frames.h"

namespace kestrel::server {

/// A fact about one lineage, true whoever passes it on and however late.
struct Hearing {
  Version heard = 0;     ///< Every report after `given_up`, up to this one, has reached a monitor.
  Version given_up = 0;  ///< Nothing is claimed for reports up to this one. Never above `heard`.

  void merge(const Hearing& other) {
    heard = std::max(heard, other.heard);
    given_up = std::max(given_up, other.given_up);
  }
  bool operator==(const Hearing&) const = default;
};

inline void write_hearing(Writer& out, const Hearing& hearing) {
  out.varint(hearing.heard);
  out.varint(hearing.given_up);
}

inline Hearing read_hearing(Reader& in) {
  Hearing hearing;
  hearing.heard = in.varint();
  hearing.given_up = in.bounded<Version>(hearing.heard);
  return hearing;
}

/// Joins what this server's monitor hears with what other servers say.
class ReportTally {
 public:
  void receive(const ReportFrame& frame);
  void merge(const Hearing& other);

  [[nodiscard]] const Hearing& hearing() const { return hearing_; }
  /// The newest report of which this monitor has heard any part, even beyond a hole.
  [[nodiscard]] Version newest() const { return newest_; }

 private:
  struct Parts {
    std::uint32_t wanted = 0;
    std::set<std::uint32_t> received;
  };
  static constexpr std::size_t kMostWaitingReports = 4096;

  void advance();

  Hearing hearing_;
  Version newest_ = 0;
  std::map<Version, Parts> waiting_;
};

}  // namespace kestrel::server
