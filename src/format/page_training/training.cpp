#include "format/page_training/training.h"

namespace kestrel::page_training {
namespace {

// Each trait that a tree asks about costs a decoder about 1 ns, and each leaf about 300 bytes of cache.
constexpr TreeLimits kInstantLimits = {.leaves = page_codec::ContextTree::kMaxLeaves,
                                       .least_trait_gain = 0.004};
constexpr TreeLimits kRelaxedLimits = {.leaves = page_codec::ContextTree::kMaxLeaves,
                                       .least_trait_gain = 0.002};
constexpr TreeLimits kTrialLimits = {.leaves = 6, .least_trait_gain = 0.004};

std::vector<page_codec::Examples> gather(const Learner& learner, std::span<SamplePage> pages) {
  std::vector<page_codec::Examples> gathered = learner.blanks;
  for (SamplePage& page : pages) {
    page_codec::SymbolWriter out(gathered);
    learner.encode(out, page);
  }
  return gathered;
}

double bits_taken(const Learner& learner, std::span<SamplePage> pages) {
  page_codec::SymbolWriter out;
  for (SamplePage& page : pages) learner.encode(out, page);
  return out.bit_count();
}

}  // namespace

std::vector<int> Training::earlier_ones(bool textual) const {
  std::vector<int> chosen;
  std::ranges::copy_if(earlier, std::back_inserter(chosen),
                       [&](int other) { return is_textual(fields[other].type) == textual; });
  return chosen;
}

std::vector<page_codec::TraitOffset> Training::traits(std::size_t local_traits) const {
  std::vector<page_codec::TraitOffset> offsets;
  for (const int other : earlier) {
    for (int which = 0; which < page_codec::kCellTraits; ++which)
      offsets.push_back(layout().trait(other, which));
  }

  for (const int back : {1, 2}) {
    for (int which = 0; which < page_codec::kCellTraits; ++which)
      offsets.push_back(layout().trait(column, which, back));
  }
  for (std::size_t local = 0; local < local_traits; ++local)
    offsets.push_back(static_cast<page_codec::TraitOffset>(local));
  return offsets;
}

double try_out(const Training& training, const Learner& learner) {
  for (const page_codec::Examples& examples : gather(learner, training.few_pages()))
    learn_tree(examples, kTrialLimits);
  return bits_taken(learner, training.other_pages());
}

void learn_fully(const Training& training, const Learner& learner, std::size_t bytes) {
  std::vector<page_codec::Examples> gathered = gather(learner, training.pages);
  std::ranges::stable_sort(gathered, {}, &page_codec::Examples::size);
  const bool textual = is_textual(training.fields[training.column].type);
  std::map<const page_codec::ContextTree*, std::size_t> table_bytes;
  // Small trees come first and leave most of their even share to the larger ones.
  for (std::size_t left = gathered.size(); const page_codec::Examples& examples : gathered) {
    TreeLimits limits = training.instant() ? kInstantLimits : kRelaxedLimits;
    limits.bytes = bytes / left--;
    // A whole table of letters is worth more than the splits that other columns give up to make room for it.
    limits.table_bytes = table_bytes[examples.tree] = textual ? SIZE_MAX : limits.bytes;
    learn_tree(examples, limits);
    Bytes written;
    Writer out(written);
    page_codec::write_tree(out, *examples.tree);
    bytes -= std::min(bytes, written.size());
  }
  // What a cell tells the next depends on the choices that the new trees make.
  for (const page_codec::Examples& examples : gather(learner, training.pages))
    recount_tree(examples, table_bytes[examples.tree]);
}

}  // namespace kestrel::page_training
