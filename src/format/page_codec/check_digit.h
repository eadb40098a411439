// The standard check digits of identifiers.
#pragma once

#include <cstdint>
#include <string_view>

namespace kestrel::page_codec {

enum class CheckRule : std::uint8_t {
  kNone,
  kLuhn,            ///< Letters count as two digits. ISINs, card numbers and many account numbers.
  kLuhnByPosition,  ///< Every second character is doubled whole. CUSIPs and FIGIs.
  kSedol,
  kGtin,  ///< Bar codes and ISBN-13.
};

/// The digit that follows `body`, whatever characters it holds.
char check_digit(CheckRule rule, std::string_view body);

}  // namespace kestrel::page_codec
