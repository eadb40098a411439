// Whether a write may be a client library's own second try, whose first try may have committed.
#pragma once

#include <cstdint>
#include <string_view>

namespace kestrel::resp {

/// Such a library reports the last try's reply as the write's outcome. So while the risk lasts, the outcome
/// of a refused write is unknown, and TRYAGAIN would be a false claim.
class ResendRisk {
 public:
  /// From CLIENT SETINFO.
  void describe_library(std::string_view attribute, std::string_view value);

  void wrote() { wrote_ = true; }
  /// Called about twice a second.
  void tick();
  /// Every command received so far is whole and answered.
  void came_to_rest();

  [[nodiscard]] bool present() const;

 private:
  enum class Library : std::uint8_t {
    kOther,
    kGoRedis,     ///< Resends on any connection of its pool, and a whole pipeline for its first TRYAGAIN.
    kReconnects,  ///< Resends first thing on a new connection.
    kRedisPy,     ///< The same, from version 6.
  };

  Library library_ = Library::kOther;
  unsigned major_version_ = 0;  ///< Zero if it is not known.
  bool wrote_ = false;
  unsigned ticks_since_write_ = 0;
  bool past_resends_ = false;
};

}  // namespace kestrel::resp
