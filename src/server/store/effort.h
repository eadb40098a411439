// The work that a version gives every server, apart from its edits.
#pragma once

#include <atomic>
#include <stdexcept>

#include "base/record/batch.h"

namespace kestrel::store {

class TooMuchEffort : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A record that is listed, delisted, moved or read is handled whole, in planning, in applying and in keeping
/// its old values, however few bytes ask for that. So this counts values: one for each field of such a
/// record, and one more for each 32 bytes of text that is handled or replaced. Threads may share it.
class Effort {
 public:
  static constexpr std::size_t kTextBytesInValue = 32;

  explicit Effort(std::size_t most) : most_(most) {}
  Effort(const Effort& other) : most_(other.most_), spent_(other.spent_.load()) {}
  Effort& operator=(const Effort&) = delete;

  [[nodiscard]] std::size_t spent() const { return spent_; }
  /// Each of these throws TooMuchEffort once the sum passes the limit.
  void spend(std::size_t values) {
    if (values == 0 || (spent_ += values) <= most_) return;
    throw TooMuchEffort(too_large("the batch lists, delists, moves or reads records with over " +
                                  std::to_string(most_) + " values in all"));
  }
  void spend_on(const Row& row) {
    std::size_t values = row.size();
    for (const Value& value : row) values += text_values(value);
    spend(values);
  }

 private:
  static std::size_t text_values(const Value& value) {
    const auto* text = std::get_if<std::string>(&value);
    return text == nullptr ? 0 : text->size() / kTextBytesInValue;
  }

  std::size_t most_;
  std::atomic<std::size_t> spent_ = 0;
};

}  // namespace kestrel::store
