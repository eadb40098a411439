// Finds the records of symbols that may not be keys, in the fields that the feed's rule `identifiers` names.
// The search and the prices are one request, so they have one version.
#pragma once

#include "terminal/valuation/valuation.h"

namespace kestrel::valuation {

class Identifiers {
 public:
  Identifiers() = default;
  /// If there are any prefixes, only the keys under them are searched.
  Identifiers(std::vector<std::string> fields, std::vector<std::string> prefixes);

  /// Takes what the holdings' symbols are declared to be. Says whether that has changed the request.
  bool follow(const Portfolio& portfolio);
  /// The same keys and fields, with a search for the symbols that have turned out to need one.
  [[nodiscard]] Request widen(Request request) const;
  /// Makes an answer to that into one for its `keys` alone, in which each of the first `symbols` has the
  /// record that it stands for. Returns false if other symbols must be sought, so that the request has
  /// changed.
  bool resolve(Answer& answer, std::size_t symbols, std::size_t keys);
  /// Gives that answer's positions the keys that were found, or the reasons why none was.
  void explain(Valuation& valuation) const;

 private:
  struct Finding {
    std::string key;
    std::string problem;
  };

  /// A cell that is no holding is looked up as an alias is.
  [[nodiscard]] std::string_view meaning_of(std::string_view symbol) const;
  /// Whether another record than the one with this key could be meant.
  [[nodiscard]] bool needs_search(const Record& record) const;
  [[nodiscard]] bool is_within(std::string_view key) const;
  /// The first channel that could hold a match, and that the answer leaves out.
  [[nodiscard]] const Omission* first_omission(const Answer& answer) const;

  std::vector<std::string> fields_;
  std::vector<std::string> prefixes_;                         ///< In order.
  std::map<std::string, std::string, std::less<>> meanings_;  ///< By symbol.
  std::map<std::string, Finding, std::less<>> sought_;
};

}  // namespace kestrel::valuation
