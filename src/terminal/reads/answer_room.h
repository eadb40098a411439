// Counts an answer's memory as it is made. Its count of records does not bound that, since a read may name a
// key or a field many times, and records may be far larger than their coded pages.
#pragma once

#include <span>

#include "base/record/value.h"

namespace kestrel::core {

class AnswerRoom {
 public:
  explicit AnswerRoom(std::size_t bytes) : most_(bytes) {}

  void take(std::span<const Value> values) {
    taken_ += values.size_bytes();
    for (const Value& value : values) {
      if (const auto* text = std::get_if<std::string>(&value)) taken_ += text->size();
    }
  }
  [[nodiscard]] bool is_full() const { return taken_ > most_; }

 private:
  std::size_t most_;
  std::size_t taken_ = 0;
};

}  // namespace kestrel::core
