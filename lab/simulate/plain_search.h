// What a search must give, worked out from the rows of one version. It shares no code with the terminal's.
#pragma once

#include "lab/simulate/truth.h"
#include "terminal/types/terminal_types.h"

namespace kestrel::lab::simulate {

/// Every listed key matches a query without `where`. The words of its texts are parted only by spaces.
class PlainSearch {
 public:
  /// The references must outlive it.
  PlainSearch(const core::Query& query, const Chronicle& chronicle, Version version)
      : query_(query), chronicle_(chronicle), version_(version) {}

  [[nodiscard]] bool matches(const std::string& key) const;
  /// The keys are in byte order at first.
  void sort(std::vector<std::string>& keys) const;

 private:
  [[nodiscard]] Value value_of(const std::string& key, const std::string& field) const;
  [[nodiscard]] bool meets(const std::string& key, const Match& match) const;

  const core::Query& query_;
  const Chronicle& chronicle_;
  Version version_;
};

}  // namespace kestrel::lab::simulate
