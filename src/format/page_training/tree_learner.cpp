#include "format/page_training/tree_learner.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <utility>

#include "format/bits/bit_stream.h"

namespace kestrel::page_training {
namespace {

// These charges stand for memory, air and the risk of fitting noise.
constexpr double kBitsPerEntry = 3;
constexpr double kBitsPerLeaf = 60;

constexpr unsigned kLeafEscapeBits = 9;
constexpr unsigned kFallbackEscapeBits = 1;

constexpr std::size_t kWrittenBitsPerEntry = 9;
constexpr std::size_t kFewestEntries = 4;
constexpr std::size_t kBytesPerLeaf = 10;
constexpr std::size_t kSearchedExamples = 2000;  ///< A split is sought among this many, and judged on all.

using Nodes = std::vector<page_codec::ContextTree::Node>;
using Members = std::vector<std::uint32_t>;

double weighted_log(double count) { return count == 0 ? 0 : count * std::log2(count); }

/// The search counts in whole parts of a bit, so that one word can hold two sums.
constexpr std::int32_t kPartsOfBit = 2048;
/// More than n log n ever grows by in a step. It keeps those sums from falling.
constexpr std::int32_t kMostStepParts = 14 * kPartsOfBit;
constexpr std::int32_t kNewSymbolParts = 2 * kPartsOfBit;
static_assert(kSearchedExamples * (UINT8_MAX * kPartsOfBit + kMostStepParts + kNewSymbolParts) < INT32_MAX);

/// Entry n is n log n, in those parts.
const std::array<std::int32_t, kSearchedExamples + 1>& weighted_logs() {
  static const auto kLogs = [] {
    std::array<std::int32_t, kSearchedExamples + 1> logs{};
    for (std::size_t count = 0; count < logs.size(); ++count)
      logs[count] = static_cast<std::int32_t>(weighted_log(static_cast<double>(count)) * kPartsOfBit);
    return logs;
  }();
  return kLogs;
}

/// Some examples, under the choice that suits them best.
struct Fit {
  double bits = INFINITY;
  std::uint8_t choice = 0;
  page_codec::SymbolCounts counts{};

  [[nodiscard]] std::size_t bytes() const {
    return kBytesPerLeaf + kWrittenBitsPerEntry * (counts.size() - std::ranges::count(counts, 0U)) / 8;
  }
};

Fit fit(const page_codec::Examples& examples, const Members& members) {
  Fit best;
  for (std::size_t choice = 0; choice < examples.choices; ++choice) {
    Fit tried{kBitsPerLeaf + weighted_log(static_cast<double>(members.size())),
              static_cast<std::uint8_t>(choice)};
    std::size_t plain_bits = 0;
    for (const std::uint32_t member : members) {
      const page_codec::Examples::Spelled spelled = examples.spellings[member * examples.choices + choice];
      ++tried.counts[spelled.symbol];
      plain_bits += spelled.bit_count;
    }
    tried.bits += static_cast<double>(plain_bits);
    for (const std::uint32_t count : tried.counts)
      tried.bits += count == 0 ? 0 : kBitsPerEntry - weighted_log(count);
    if (tried.bits < best.bits) best = tried;
  }
  return best;
}

struct Question {
  std::size_t trait = 0;  ///< An index into the examples' offsets.
  std::uint8_t threshold = 0;
  std::int32_t parts = INT32_MAX;  ///< Its two sides take this, less what is the same for every question.
};

/// What the examples below a cut take, and those above it.
using SideParts = std::array<std::int32_t, 2>;

/// A few examples under one choice. What one adds to a side depends only on how many of its symbol are there
/// already, so a single pass in any order prices both sides of every cut.
class ChoiceSweep {
 public:
  explicit ChoiceSweep(std::vector<page_codec::Examples::Spelled> spellings)
      : spellings_(std::move(spellings)) {
    const auto& logs = weighted_logs();
    const auto added = [&](std::size_t before) -> std::uint64_t {
      return kMostStepParts - logs[before + 1] + logs[before] + (before == 0 ? kNewSymbolParts : 0);
    };
    std::array<page_codec::Symbol, page_codec::kAlphabetSize> numbers{};
    for (auto& [symbol, bit_count] : spellings_) {
      if (numbers[symbol] == 0) {
        numbers[symbol] = static_cast<page_codec::Symbol>(starts_.size());
        starts_.push_back(0);
      }
      symbol = numbers[symbol];
      ++starts_[symbol];
    }
    steps_.reserve(spellings_.size());
    for (std::uint32_t& start : starts_) {
      const std::size_t count = std::exchange(start, static_cast<std::uint32_t>(steps_.size()));
      for (std::size_t below = 0; below < count; ++below)
        steps_.push_back(added(below) | added(count - 1 - below) << 32U);
    }
  }

  /// Lowers each cut's `least` where this choice is better. `sums` is as long as `order`.
  void sweep(std::span<const std::uint16_t> order, std::span<const std::size_t> cuts,
             std::span<std::uint64_t> sums, std::span<SideParts> least) const {
    constexpr std::uint64_t kBitOnBothSides = kPartsOfBit | std::uint64_t{kPartsOfBit} << 32U;
    std::array<std::uint32_t, page_codec::kAlphabetSize + 1> next;  // NOLINT(*-member-init): set where read
    std::ranges::copy(starts_, next.begin());
    std::uint64_t sum = 0;
    for (std::size_t at = 0; at < order.size(); ++at) {
      const auto [symbol, bit_count] = spellings_[order[at]];
      sums[at] = sum += steps_[next[symbol]++] + bit_count * kBitOnBothSides;
    }
    for (std::size_t cut = 0; cut < cuts.size(); ++cut) {
      const std::uint64_t below = sums[cuts[cut] - 1];
      least[cut][0] = std::min(least[cut][0], static_cast<std::int32_t>(below));
      least[cut][1] = std::min(least[cut][1], static_cast<std::int32_t>((sum - below) >> 32U));
    }
  }

 private:
  std::vector<page_codec::Examples::Spelled> spellings_;  ///< With their symbols numbered afresh, from 1.
  std::vector<std::uint32_t> starts_{0};                  ///< Of each symbol's steps.
  std::vector<std::uint64_t> steps_;  ///< The lower side's in the low half, and the upper's in the high.
};

/// Finds the best question about a few examples, by sweeping each trait.
class QuestionSearch {
 public:
  QuestionSearch(const page_codec::Examples& examples, const Members& members)
      : size_(std::min(members.size(), kSearchedExamples)),
        traits_(examples.offsets.size(), std::vector<std::uint8_t>(size_)),
        order_(size_) {
    std::vector spellings(examples.choices, std::vector<page_codec::Examples::Spelled>(size_));
    for (std::size_t at = 0; at < size_; ++at) {
      // An even stride could meet the same place in every text.
      const std::size_t jitter = (at * 0x9E37'79B9'7F4A'7C15U >> 32U) % (members.size() / size_);
      const std::size_t member = members[at * members.size() / size_ + jitter];
      std::size_t trait = member * traits_.size();
      for (auto& values : traits_) values[at] = examples.traits[trait++][0];
      std::size_t spelling = member * spellings.size();
      for (auto& values : spellings) values[at] = examples.spellings[spelling++];
    }
    choices_.reserve(spellings.size());
    for (auto& values : spellings) choices_.emplace_back(std::move(values));
  }

  Question best() {
    const auto& logs = weighted_logs();
    Question best;
    std::vector<std::uint64_t> sums(size_);
    std::vector<SideParts> least;
    for (std::size_t trait = 0; trait < traits_.size(); ++trait) {
      if (!sort_by(traits_[trait])) continue;
      least.assign(ends_.size(), {INT32_MAX, INT32_MAX});
      for (const ChoiceSweep& choice : choices_) choice.sweep(order_, ends_, sums, least);
      for (std::size_t cut = 0; cut < ends_.size(); ++cut) {
        const std::int32_t parts =
            least[cut][0] + logs[ends_[cut]] + least[cut][1] + logs[size_ - ends_[cut]];
        if (parts < best.parts) best = {trait, traits_[trait][order_[ends_[cut] - 1]], parts};
      }
    }
    return best;
  }

 private:
  /// Orders the examples by a trait, and notes where its value changes. False if it never does.
  bool sort_by(const std::vector<std::uint8_t>& values) {
    std::array<std::uint16_t, 256> places{};
    for (const std::uint8_t value : values) ++places[value];
    ends_.clear();
    std::uint16_t placed = 0;
    for (std::uint16_t& place : places) {
      if (place != 0 && placed != 0) ends_.push_back(placed);
      placed += std::exchange(place, placed);
    }
    if (ends_.empty()) return false;
    for (std::size_t at = 0; at < size_; ++at) order_[places[values[at]]++] = static_cast<std::uint16_t>(at);
    return true;
  }

  std::size_t size_;
  std::vector<std::vector<std::uint8_t>> traits_;
  std::vector<ChoiceSweep> choices_;
  std::vector<std::uint16_t> order_;
  std::vector<std::size_t> ends_;
};

/// A leaf of the growing tree, and what splitting it would give.
struct Bud {
  std::uint32_t node = 0;
  Fit whole;
  Question question;
  double gain = 0;
  std::array<Members, 2> sides;
  std::array<Fit, 2> side_fits;
};

void plan_split(const page_codec::Examples& examples, const Members& members, Bud& bud) {
  if (bud.whole.bits < 2 * kBitsPerLeaf) return;
  bud.question = QuestionSearch(examples, members).best();
  if (bud.question.parts == INT32_MAX) return;
  for (const std::uint32_t member : members) {
    const std::uint8_t trait = examples.traits[member * examples.offsets.size() + bud.question.trait][0];
    bud.sides[trait > bud.question.threshold ? 1 : 0].push_back(member);
  }
  bud.side_fits = {fit(examples, bud.sides[0]), fit(examples, bud.sides[1])};
  bud.gain = bud.whole.bits - bud.side_fits[0].bits - bud.side_fits[1].bits;
}

/// The rarest symbols are left to the escape, if the table would take more than `bytes`.
page_codec::SymbolTable table_within(page_codec::SymbolCounts counts, std::size_t bytes) {
  const std::size_t most = std::max<std::size_t>(kFewestEntries, bytes / kWrittenBitsPerEntry * 8);
  if (most >= counts.size()) return {counts, kLeafEscapeBits};
  std::array<page_codec::Symbol, page_codec::kAlphabetSize> ranked;
  std::iota(ranked.begin(), ranked.end(), 0);
  std::ranges::stable_sort(ranked, std::greater(), [&](page_codec::Symbol symbol) { return counts[symbol]; });
  const std::uint64_t total = std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
  std::uint64_t dropped = 0;
  for (const page_codec::Symbol symbol : std::span(ranked).subspan(most))
    dropped += std::exchange(counts[symbol], 0);
  if (dropped == 0) return {counts, kLeafEscapeBits};
  return {counts, std::min(kLeafEscapeBits, bits::width_of(total / dropped / 4))};
}

void set_tables(page_codec::ContextTree& tree, const std::vector<page_codec::SymbolCounts>& counts_by_leaf,
                std::size_t bytes) {
  page_codec::SymbolCounts spread{};
  for (std::size_t leaf = 0; leaf < counts_by_leaf.size(); ++leaf) {
    const page_codec::SymbolCounts& counts = counts_by_leaf[leaf];
    tree.leaves[leaf].table = table_within(counts, counts_by_leaf.size() == 1 ? bytes : SIZE_MAX);
    // A symbol that is new to one leaf is likely to be one that many others have seen.
    for (std::size_t symbol = 0; symbol < spread.size(); ++symbol)
      spread[symbol] += counts[symbol] != 0 ? 1 : 0;
  }
  if (tree.leaves.size() > 1) tree.fallback = page_codec::SymbolTable(spread, kFallbackEscapeBits);
}

page_codec::ContextTree make_tree(Nodes nodes, const std::vector<Bud>& buds, std::size_t bytes) {
  std::vector<page_codec::ContextTree::Leaf> leaves;
  std::vector<page_codec::SymbolCounts> counts_by_leaf;
  for (const Bud& bud : buds) {
    nodes[bud.node].next = static_cast<std::uint16_t>(leaves.size());
    leaves.push_back({.choice = bud.whole.choice});
    counts_by_leaf.push_back(bud.whole.counts);
  }
  page_codec::ContextTree tree(std::move(nodes), std::move(leaves));
  set_tables(tree, counts_by_leaf, bytes);
  return tree;
}

}  // namespace

void learn_tree(const page_codec::Examples& examples, const TreeLimits& limits) {
  Nodes nodes(1);
  Members all(examples.size());
  std::iota(all.begin(), all.end(), 0);
  std::vector<Bud> buds = {{.whole = fit(examples, all)}};
  if (limits.leaves > 1) plan_split(examples, all, buds.front());
  std::vector<bool> asked(examples.offsets.size());
  const auto worth = [&](const Bud& bud) {
    if (bud.gain <= 0) return bud.gain;
    return bud.gain -
           (asked[bud.question.trait] ? 0 : limits.least_trait_gain * static_cast<double>(all.size()));
  };
  for (std::size_t bytes = 2 * buds.front().whole.bytes(); buds.size() < limits.leaves;) {
    const auto best = std::ranges::max_element(buds, {}, worth);
    bytes += best->side_fits[0].bytes() + best->side_fits[1].bytes() - best->whole.bytes();
    if (worth(*best) <= 0 || bytes > limits.bytes) break;
    asked[best->question.trait] = true;
    const Bud parent = std::move(*best);
    buds.erase(best);
    nodes[parent.node] = {examples.offsets[parent.question.trait], parent.question.threshold, false,
                          static_cast<std::uint16_t>(nodes.size())};
    for (const std::size_t side : {0, 1}) {
      buds.push_back({static_cast<std::uint32_t>(nodes.size()), parent.side_fits[side]});
      nodes.emplace_back();
      plan_split(examples, parent.sides[side], buds.back());
    }
  }
  *examples.tree = make_tree(std::move(nodes), buds, limits.table_bytes);
}

void recount_tree(const page_codec::Examples& examples, std::size_t table_bytes) {
  page_codec::ContextTree& tree = *examples.tree;
  // The examples' traits are packed, so a copy of the tree is pointed at their places.
  Nodes nodes = tree.nodes();
  for (page_codec::ContextTree::Node& node : nodes) {
    node.trait = static_cast<page_codec::TraitOffset>(std::ranges::find(examples.offsets, node.trait) -
                                                      examples.offsets.begin());
  }
  const page_codec::ContextTree packed(std::move(nodes), tree.leaves);
  std::vector<page_codec::SymbolCounts> counts_by_leaf(tree.leaves.size());
  for (std::size_t example = 0; example < examples.size(); ++example) {
    const page_codec::ContextTree::Leaf& leaf =
        packed.find(&examples.traits[example * examples.offsets.size()], 0);
    ++counts_by_leaf[&leaf - packed.leaves.data()]
                    [examples.spellings[example * examples.choices + leaf.choice].symbol];
  }
  set_tables(tree, counts_by_leaf, table_bytes);
}

}  // namespace kestrel::page_training
