// Counts what is wrong in a file, and keeps the first few cases to show.
#pragma once

#include <fmt/format.h>

#include <string>

namespace kestrel::importer {

class ProblemList {
 public:
  void add(std::uint64_t line, std::string_view problem) {
    if (++count_ <= kMostShown) shown_ += fmt::format("\n  line {}: {}", line, problem);
  }

  [[nodiscard]] std::size_t count() const { return count_; }
  /// One indented line for each case, to follow a heading.
  [[nodiscard]] std::string lines() const {
    return count_ <= kMostShown ? shown_ : fmt::format("{}\n  and {} more", shown_, count_ - kMostShown);
  }

 private:
  static constexpr std::size_t kMostShown = 20;

  std::size_t count_ = 0;
  std::string shown_;
};

}  // namespace kestrel::importer
