// What a workload's old values take on air, under each design for them.
#pragma once

#include <map>

#include "base/record/layout.h"

namespace kestrel::lab::codecs {

class HistoryFigures {
 public:
  explicit HistoryFigures(const Schema& schema) : schema_(schema), layout_(schema) {}

  /// Takes the next version, which ends at `time`.
  void add(const Changes& changes, const Replaced& replaced, Duration time);
  void print() const;

 private:
  /// The values at a mark of the fields that have changed since.
  struct Mark {
    [[nodiscard]] std::string name() const;

    Duration spacing{};
    Duration since{};
    std::map<std::pair<RecordId, FieldIndex>, Value> values;
  };

  void count(const std::string& design, std::size_t group, std::size_t bytes);

  const Schema& schema_;
  Layout layout_;
  std::vector<Mark> marks_ = {
      {std::chrono::seconds(1)}, {std::chrono::seconds(4)}, {std::chrono::seconds(15)}};
  std::map<std::string, std::vector<std::size_t>> bytes_;  ///< By design, then group.
  Duration length_{};
};

}  // namespace kestrel::lab::codecs
