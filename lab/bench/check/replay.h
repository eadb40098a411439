// The model, moving forward through the versions. It holds only the records that are asked about, and its
// batches are read on many threads.
#pragma once

#include "lab/bench/check/model.h"
#include "lab/bench/check/terminal_record.h"

namespace kestrel::lab::check {

/// The records that a replay will be asked about.
struct Questions {
  void add(const PlannedPortfolio& portfolio);

  std::vector<workload::Digest> keys;
  std::vector<workload::Digest> leading_keys;  ///< Those whose `followed` fields name further keys.
  std::set<std::size_t> followed;
  std::vector<std::size_t> numbers;  ///< The fields that valuations multiply.
};

class Replay {
 public:
  struct Commit {
    std::uint64_t line = 0;
    std::uint64_t version = 0;
  };

  /// `commits` are in the order in which they took effect. `layout` and `updates` must outlive it. Throws
  /// InputError.
  Replay(const std::filesystem::path& workload, const workload::Layout& layout,
         const workload::Updates& updates, std::vector<Commit> commits, Questions questions);

  /// No call may ask for an earlier version than the call before.
  const Model& at(std::uint64_t version);

 private:
  using Changes = std::vector<std::vector<Model::Change>>;

  /// What a run of commits, from `first`, does to a model.
  [[nodiscard]] Changes read_ahead(const Model& model, std::size_t first) const;
  /// Every key that the leading records name at any time.
  [[nodiscard]] std::vector<workload::Digest> followed_keys(const Model& leaders,
                                                            const Questions& questions) const;

  const workload::Updates& updates_;
  std::vector<Commit> commits_;
  std::optional<Model> model_;
  std::size_t applied_ = 0;
  Changes ahead_;
  std::size_t first_ahead_ = 0;
};

}  // namespace kestrel::lab::check
