// Typed, checked access to a TOML file, with messages that give the place, the wanted value and the actual.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "base/config/address.h"
#include "base/record/bytes.h"

namespace kestrel::config {

/// Every failure is an InputError. A getter with no fallback requires its key.
class SettingsTable {
 public:
  static SettingsTable load(const std::filesystem::path& file);
  static SettingsTable parse(std::string_view text, const std::filesystem::path& file);

  [[nodiscard]] bool has(std::string_view key) const;

  [[nodiscard]] std::string text(std::string_view key, std::optional<std::string> fallback = {}) const;
  [[nodiscard]] std::vector<std::string> texts(std::string_view key) const;
  [[nodiscard]] std::int64_t integer(std::string_view key, std::int64_t least, std::int64_t most,
                                     std::optional<std::int64_t> fallback = {}) const;
  [[nodiscard]] double real(std::string_view key, double least, double most, double fallback) const;
  [[nodiscard]] bool flag(std::string_view key, bool fallback) const;
  [[nodiscard]] Duration milliseconds(std::string_view key, Duration most, Duration fallback) const;
  /// Absolute. A relative one is taken from the file's folder.
  [[nodiscard]] std::filesystem::path path(std::string_view key,
                                           std::optional<std::string> fallback = {}) const;
  [[nodiscard]] HostPort address(std::string_view key) const;
  [[nodiscard]] std::vector<HostPort> addresses(std::string_view key) const;
  /// Fills all of `bytes` from hexadecimal text, which is never repeated in a message.
  void hex(std::string_view key, std::span<std::uint8_t> bytes) const;
  [[nodiscard]] FeedId feed_id(std::string_view key) const;

  /// Empty if the key is missing.
  [[nodiscard]] SettingsTable table(std::string_view key) const;
  [[nodiscard]] std::vector<SettingsTable> tables(std::string_view key) const;

  /// Refuses any key that is not among these.
  void allow_only(std::initializer_list<std::string_view> keys) const;
  /// Refuses a file whose `format` is not this one.
  void require_format(std::int64_t format) const;
  [[noreturn]] void refuse(std::string_view key, std::string_view problem) const;

 private:
  struct Place;
  explicit SettingsTable(std::shared_ptr<const Place> place) : place_(std::move(place)) {}
  [[noreturn]] void refuse_value(std::string_view key, std::string_view wanted) const;

  std::shared_ptr<const Place> place_;
};

std::string feed_id_text(FeedId feed);

}  // namespace kestrel::config
