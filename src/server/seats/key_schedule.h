// The secrets that only servers can work out, from a week's own.
#pragma once

#include <map>
#include <mutex>

#include "base/record/channel_set.h"
#include "format/cipher/secret.h"

namespace kestrel::seats {

struct Week {
  Week() = default;
  Week(std::uint32_t own_number, const cipher::Secret& own_secret) : number(own_number), secret(own_secret) {
    for (const ChannelIndex channel : ChannelSet::every())
      channels[channel] = cipher::derive(secret, "channel", channel);
  }

  void go_on(std::uint32_t steps) {
    step += steps;
    for (cipher::Secret& each : channels) each = cipher::stepped(each, steps);
  }
  [[nodiscard]] cipher::Name name() const { return cipher::name_of(secret) + step; }
  [[nodiscard]] cipher::Secret of_package(ChannelSet package) const {
    const std::scoped_lock lock(packages_->mutex);
    auto& [steps, last] = packages_->latest[package.bits()];
    if (steps == 0 || steps > step)
      std::tie(steps, last) = std::pair(0U, cipher::derive(secret, "package", package.bits()));
    last = cipher::stepped(last, step - steps);
    steps = step;
    return last;
  }
  bool operator==(const Week& other) const { return secret == other.secret && step == other.step; }

  std::uint32_t number = 0;
  cipher::Secret secret{};  ///< It never airs.
  std::uint32_t step = 0;
  std::array<cipher::Secret, kMaxChannels> channels{};

 private:
  /// Copies share this, so that no step is taken twice.
  struct Packages {
    std::mutex mutex;
    std::map<std::uint16_t, std::pair<std::uint32_t, cipher::Secret>> latest;
  };
  std::shared_ptr<Packages> packages_ = std::make_shared<Packages>();
};

/// One key for each channel. They change together.
struct AirKey {
  Week week;                       ///< As it was when the key was announced.
  cipher::Secret common{};         ///< It airs for every seat that is not barred.
  std::uint16_t step = 0;          ///< Only the key in use takes any.
  std::uint64_t announced_at = 0;  ///< A revision of the seats.

  /// That of its first step.
  [[nodiscard]] cipher::Name name() const { return cipher::name_of(common); }
  [[nodiscard]] cipher::Secret first_of_channel(ChannelIndex channel) const {
    return cipher::channel_key(week.channels[channel], common);
  }
  [[nodiscard]] cipher::Secret of_channel(ChannelIndex channel) const {
    return cipher::stepped(first_of_channel(channel), step);
  }
  /// For the barred seats that still have that package.
  [[nodiscard]] cipher::Secret of_package(ChannelSet package) const {
    return cipher::stepped(cipher::derive(week.secret, "barred", package.bits(), common), step);
  }
  [[nodiscard]] cipher::Secret for_nonces() const {
    return cipher::derive(week.secret, "nonce", step, common);
  }
  bool operator==(const AirKey&) const = default;
};

}  // namespace kestrel::seats
