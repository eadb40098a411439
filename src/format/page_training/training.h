// What the trainers of numbers and of text share: the sample, the limits, and learning by trial.
#pragma once

#include <functional>
#include <map>

#include "format/page_codec/page_codec.h"
#include "format/page_codec/sheet.h"
#include "format/page_codec/symbol_stream.h"
#include "format/page_training/tree_learner.h"

namespace kestrel::page_training {

/// How long a terminal may take to decode a page.
enum class DecodeBudget : std::uint8_t {
  kInstant,  ///< Keys and the first group, which a warm read decodes 500 times in a few milliseconds.
  kRelaxed,
};

struct SamplePage {
  ColumnRefs columns;
  page_codec::Sheet sheet;  ///< Holds the cells of the columns that have been trained.
};

/// One column's turn to be trained.
struct Training {
  /// Pages are in a scattered order, so that any few stand for all.
  [[nodiscard]] std::span<SamplePage> few_pages() const { return pages.first(few); }
  [[nodiscard]] std::span<SamplePage> other_pages() const { return pages.last(few); }
  [[nodiscard]] page_codec::SheetShape layout() const { return pages.front().sheet.layout; }
  [[nodiscard]] bool instant() const { return budget == DecodeBudget::kInstant; }
  /// The earlier columns of one kind.
  [[nodiscard]] std::vector<int> earlier_ones(bool textual) const;
  /// The cell traits that a tree may ask about, and the first `local_traits` local ones.
  [[nodiscard]] std::vector<page_codec::TraitOffset> traits(std::size_t local_traits) const;

  const std::vector<Field>& fields;
  std::span<SamplePage> pages;
  std::size_t few = 0;
  DecodeBudget budget = DecodeBudget::kRelaxed;
  int column = 0;
  std::vector<int> earlier;  ///< The columns that this one may refer to.
  std::size_t bytes = 0;     ///< Roughly what its model may take.
};

/// A column's model as training sees it.
struct Learner {
  std::vector<page_codec::Examples> blanks;  ///< One for each of its trees.
  std::function<void(page_codec::SymbolWriter&, SamplePage&)> encode;
};

/// Grows small trees on a few pages, and returns the bits that they take on others.
double try_out(const Training& training, const Learner& learner);
/// Grows the trees in full, and leaves the column's cells in every sheet.
void learn_fully(const Training& training, const Learner& learner, std::size_t bytes);

/// Keeps the best of the variants of a model that it is shown.
template <typename Model>
class Contest {
 public:
  using MakeLearner = Learner (*)(const Training&, Model&);

  Contest(const Training& training, Model first, MakeLearner make_learner)
      : training_(training), make_learner_(make_learner), best_(std::move(first)), bits_(measure(best_)) {}

  /// Keeps what `change` does to the best so far, if that takes less than `ratio` of its bits.
  template <typename Change>
  void vary(const Change& change, double ratio = 0.997) {
    Model variant = best_;
    change(variant);
    const double bits = measure(variant);
    if (bits >= bits_ * ratio) return;
    best_ = std::move(variant);
    bits_ = bits;
  }

  [[nodiscard]] const Model& best() const { return best_; }

  /// `spent` is how many of the column's bytes are not left for its trees.
  Model finish(std::size_t spent = 0) {
    learn_fully(training_, make_learner_(training_, best_),
                training_.bytes - std::min(training_.bytes, spent));
    return std::move(best_);
  }

 private:
  double measure(Model& model) const { return try_out(training_, make_learner_(training_, model)); }

  const Training& training_;
  MakeLearner make_learner_;
  Model best_;
  double bits_;
};

/// Up to `most` of the keys whose score reaches `least`, the best first.
template <typename Scores>
auto best_scored(const Scores& scores, std::size_t most, double least) {
  std::vector<std::pair<double, typename Scores::key_type>> ranked;
  for (const auto& [key, score] : scores) {
    if (static_cast<double>(score) >= least) ranked.emplace_back(-static_cast<double>(score), key);
  }
  std::ranges::sort(ranked);
  std::vector<typename Scores::key_type> best;
  for (std::size_t at = 0; at < std::min(most, ranked.size()); ++at) best.push_back(ranked[at].second);
  return best;
}

}  // namespace kestrel::page_training
