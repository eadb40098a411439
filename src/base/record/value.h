// One field's value, and its plain binary form.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/record/bytes.h"

namespace kestrel {
inline namespace record {

/// No value, a number (an int, a decimal's digits or a timestamp's nanoseconds), or text or bytes.
using Value = std::variant<std::monostate, std::int64_t, std::string>;

/// A record's values by field index. The key comes first, and fields past the end have no value.
using Row = std::vector<Value>;

inline bool has_value(const Value& value) { return !std::holds_alternative<std::monostate>(value); }

/// Differences wrap, so that any two numbers have one.
constexpr std::int64_t wrapping_add(std::int64_t left, std::int64_t right) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(left) + static_cast<std::uint64_t>(right));
}
constexpr std::int64_t wrapping_subtract(std::int64_t left, std::int64_t right) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(left) - static_cast<std::uint64_t>(right));
}

inline void write_value(Writer& out, const Value& value) {
  if (const auto* number = std::get_if<std::int64_t>(&value)) {
    out.varint(1);
    out.signed_varint(*number);
  } else if (const auto* text = std::get_if<std::string>(&value)) {
    out.varint(text->size() + 2);
    out.raw(as_bytes(*text));
  } else {
    out.varint(0);
  }
}

inline Value read_value(Reader& in) {
  const std::uint64_t tag = in.varint();
  if (tag == 0) return {};
  if (tag == 1) return in.signed_varint();
  return std::string(as_text(in.raw(tag - 2)));
}

}  // namespace record
}  // namespace kestrel
