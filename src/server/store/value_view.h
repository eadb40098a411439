// A value that owns no text.
#pragma once

#include "base/record/column.h"

namespace kestrel::store {

/// It is under half the size of a Value, and needs no destructor.
class ValueView {
 public:
  ValueView() = default;
  explicit ValueView(std::int64_t number) : text_(&kNumberMark), number_(number) {}
  explicit ValueView(std::string_view text)
      : text_(text.empty() ? "" : text.data()), number_(std::ssize(text)) {}
  static ValueView in(const Column& column, std::size_t row) {
    if (column.present[row] == 0) return {};
    return column.textual ? ValueView(column.text(row)) : ValueView(column.numbers[row]);
  }

  [[nodiscard]] bool has_value() const { return text_ != nullptr; }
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
    return number_ == other.number_ && is_number() == other.is_number() && has_value() == other.has_value() &&
           text() == other.text();
  }

 private:
  static constexpr char kNumberMark = '#';

  [[nodiscard]] bool is_number() const { return text_ == &kNumberMark; }

  const char* text_ = nullptr;
  std::int64_t number_ = 0;  ///< Or the size of the text.
};

}  // namespace kestrel::store
