// A value that owns no text.
#pragma once

#include "base/record/column.h"

namespace kestrel {
inline namespace record {

/// It is under half the size of a Value, and needs no destructor.
class ValueView {
 public:
  ValueView() = default;
  explicit ValueView(std::int64_t number) : text_(&kNumberMark), number_(number) {}
  explicit ValueView(std::string_view text)
      : text_(text.empty() ? "" : text.data()), number_(std::ssize(text)) {}
  static ValueView of(const Value& value) {
    if (const auto* number = std::get_if<std::int64_t>(&value)) return ValueView(*number);
    const auto* text = std::get_if<std::string>(&value);
    return text == nullptr ? ValueView() : ValueView(*text);
  }
  static ValueView in(const Column& column, std::size_t row) {
    // Only a zero needs the flag, which would be another miss of the cache.
    if ((column.textual || column.numbers[row] == 0) && column.present[row] == 0) return {};
    return column.textual ? ValueView(column.text(row)) : ValueView(column.numbers[row]);
  }

  [[nodiscard]] bool has_value() const { return text_ != nullptr; }
  [[nodiscard]] bool is_number() const { return text_ == &kNumberMark; }
  [[nodiscard]] bool is_text() const { return has_value() && !is_number(); }
  /// Empty unless it is text.
  [[nodiscard]] std::string_view text() const {
    return {text_, is_number() ? 0 : static_cast<std::size_t>(number_)};
  }
  /// What it counts towards kMaxRecordBytes.
  [[nodiscard]] std::size_t plain_bytes() const { return is_number() ? sizeof number_ : text().size(); }

  /// `empty` must have no value.
  void copy_to(Value& empty) const {
    if (is_number()) {
      empty = number_;
    } else if (has_value()) {
      empty.emplace<std::string>(text());
    }
  }

  bool operator==(const ValueView& other) const {
    return number_ == other.number_ &&
           (text_ == other.text_ || (is_text() && other.is_text() && text() == other.text()));
  }

 private:
  static constexpr char kNumberMark = '#';

  const char* text_ = nullptr;
  std::int64_t number_ = 0;  ///< Or the size of the text.
};

}  // namespace record
}  // namespace kestrel
