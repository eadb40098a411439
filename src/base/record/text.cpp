#include "base/record/text.h"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <cstring>

#include "base/record/basics.h"

namespace kestrel {
inline namespace record {
namespace {

constexpr std::size_t kMostShownBytes = 64;

int hex_digit(char digit) {
  if (digit >= '0' && digit <= '9') return digit - '0';
  if (digit >= 'a' && digit <= 'f') return digit - 'a' + 10;
  if (digit >= 'A' && digit <= 'F') return digit - 'A' + 10;
  return -1;
}

/// The length of the character beyond ASCII that starts `text`, or 0 if it is malformed.
std::size_t wide_character_size(std::string_view text) {
  constexpr std::array<std::uint32_t, 5> kLeastBySize = {0, 0, 0x80, 0x800, 0x10000};
  const auto lead = static_cast<unsigned char>(text.front());
  const auto size = static_cast<std::size_t>(std::countl_one(lead));
  if (size < 2 || size > 4 || size > text.size()) return 0;
  std::uint32_t code = lead & (0x7FU >> size);
  for (const char character : text.substr(1, size - 1)) {
    const auto byte = static_cast<unsigned char>(character);
    if ((byte & 0xC0U) != 0x80) return 0;
    code = code << 6U | (byte & 0x3FU);
  }
  const bool surrogate = code >= 0xD800 && code < 0xE000;
  return code >= kLeastBySize.at(size) && code <= 0x10FFFF && !surrogate ? size : 0;
}

}  // namespace

bool is_utf8(std::string_view text) {
  for (std::uint64_t eight = 0; text.size() >= sizeof eight; text.remove_prefix(sizeof eight)) {
    std::memcpy(&eight, text.data(), sizeof eight);
    if ((eight & 0x8080'8080'8080'8080U) != 0) break;
  }
  while (!text.empty()) {
    const std::size_t size = static_cast<unsigned char>(text.front()) < 0x80 ? 1 : wide_character_size(text);
    if (size == 0) return false;
    text.remove_prefix(size);
  }
  return true;
}

std::string in_quotes(std::string_view text) {
  const std::string_view shown = text.substr(0, kMostShownBytes);
  const bool readable = is_utf8(shown);
  std::string result = "'";
  for (const char character : shown) {
    const auto byte = static_cast<unsigned char>(character);
    if (byte < 0x20 || byte == 0x7F || (byte > 0x7F && !readable)) {
      result += fmt::format("\\x{:02x}", byte);
    } else {
      result += character;
    }
  }
  return result + (shown.size() < text.size() ? "...'" : "'");
}

std::string to_hex(std::string_view bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string digits(2 * bytes.size(), '0');
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    const auto byte = static_cast<unsigned char>(bytes[at]);
    digits[2 * at] = kDigits[byte / 16];
    digits[2 * at + 1] = kDigits[byte % 16];
  }
  return digits;
}

std::string from_hex(std::string_view digits) {
  std::string bytes(digits.size() / 2, '\0');
  bool good = digits.size() % 2 == 0;
  for (std::size_t at = 0; good && at < bytes.size(); ++at) {
    const int high = hex_digit(digits[2 * at]);
    const int low = hex_digit(digits[2 * at + 1]);
    good = high >= 0 && low >= 0;
    bytes[at] = static_cast<char>(high * 16 + low);
  }
  if (!good) throw InputError(in_quotes(digits) + " is not pairs of hex digits");
  return bytes;
}

}  // namespace record
}  // namespace kestrel
