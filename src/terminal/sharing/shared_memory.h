// The memory that a host writes and its guests read. They can neither change it nor hold it.
#pragma once

#include "base/os/descriptor.h"
#include "terminal/runtime/editions.h"
#include "terminal/sharing/protocol.h"

namespace kestrel::sharing {

/// Both constructors throw std::system_error.
class Mapping {
 public:
  /// Makes memory of zeros, and gives a descriptor with which others can only read it.
  Mapping(std::size_t bytes, os::Descriptor& for_readers);
  explicit Mapping(const os::Descriptor& from_host);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  [[nodiscard]] std::span<std::uint8_t> bytes() const { return bytes_; }
  template <class Head>
  [[nodiscard]] Head& head() const {
    return *reinterpret_cast<Head*>(bytes_.data());
  }

 private:
  std::span<std::uint8_t> bytes_;
};

/// What a host shows to all its guests.
struct Bulletin {
  runtime::Editions editions;
  std::atomic<Instant> alive_at;
  std::atomic<std::uint32_t> rounds;  ///< Rises whenever the boards have been refreshed.

  [[nodiscard]] bool is_silent(Instant now) const { return now - alive_at.load() > kSilence; }
  void end_round();
  /// Returns once `rounds` is no longer `seen`, or sooner.
  void await_round(std::uint32_t seen, Duration most) const;
};

}  // namespace kestrel::sharing
