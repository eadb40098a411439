#include "tools/loader/take_over.h"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel::loader {
namespace {

/// What a series has in common with the file besides keys, the least first.
enum class Kinship : std::uint8_t {
  kNone,
  kNaming,  ///< Both have a name, or neither has.
  kColumns,
};

using Candidates = std::vector<const Overlap*>;

class TakeOverChoice {
 public:
  TakeOverChoice(const SeriesChoice& choice, std::uint32_t columns) : choice_(choice), columns_(columns) {}

  [[nodiscard]] TakeOver choose() const {
    const Overlap* meant = source_meant();
    // A source hardly gives up its name, and one that does can be retired.
    if (meant != nullptr && is_named(meant->series) && !named_) meant = nullptr;
    // A named source that has rolled already may give the option only because its columns have changed.
    if (meant != nullptr && named_ && established_ != nullptr && !has_columns(*meant)) meant = nullptr;
    const bool goes_on = established_ != nullptr && meant != closest_;
    const Overlap* followed = goes_on ? established_ : meant;
    TakeOver chosen{.followed = followed == nullptr ? kNoSeries : followed->series};
    for (const Overlap& it : choice_.overlaps()) {
      if (is_superseded(it, meant)) chosen.superseded.insert(it.series);
    }
    return chosen;
  }

 private:
  /// The ledger has no columns for a named series. One from an earlier release may have any.
  [[nodiscard]] bool has_columns(const Overlap& it) const {
    const std::uint32_t kind = SeriesParts::of(it.series).kind;
    return kind == columns_ || kind == SeriesParts::kNoKind;
  }

  [[nodiscard]] Kinship kinship(const Overlap& it) const {
    if (has_columns(it)) return Kinship::kColumns;
    return is_named(it.series) == named_ ? Kinship::kNaming : Kinship::kNone;
  }

  [[nodiscard]] static bool is_mostly_in_file(const Overlap& it) { return 2 * it.listed >= it.size; }

  /// Keys that a take-over moved before it was cut short count for no series.
  [[nodiscard]] static bool fits_better(const Overlap& one, const Overlap& other) {
    return one.untaken + other.absent > other.untaken + one.absent;
  }

  /// Whether the file may as well be the next of this series as of `first`.
  [[nodiscard]] bool is_rival(const Overlap& it, const Overlap& first) const {
    if (&it == &first || it.listed == 0) return false;
    if (&it == established_) return !named_ && has_columns(first);
    if (it.series == choice_.fresh().id()) return false;
    if (!it.is_rolled && !is_named(it.series))
      return has_columns(it) && !has_columns(first) && is_mostly_in_file(it);
    return has_columns(it) || 2 * it.listed >= choice_.keys() || it.listed >= first.listed;
  }

  /// The series that the file's source had before its change. It may be null.
  [[nodiscard]] const Overlap* source_meant() const {
    const auto precedes = [&](const Overlap& it) { return &it != established_ && choice_.has_most_keys(it); };
    const Overlap* first = established_ == nullptr ? closest_ : choice_.closest(precedes);
    if (first == nullptr || first->series == choice_.fresh().id()) return first;
    Candidates candidates{first};
    for (const Overlap& it : choice_.overlaps()) {
      if (is_rival(it, *first)) candidates.push_back(&it);
    }
    const auto found =
        std::ranges::find_if(candidates, [&](const Overlap* it) { return stands_out(*it, candidates); });
    if (found == candidates.end()) refuse(candidates);
    return *found;
  }

  /// Its kinship and its keys must both speak for it. Where another has any kinship, nothing may be dropped.
  [[nodiscard]] bool stands_out(const Overlap& it, const Candidates& candidates) const {
    if (&it != candidates.front() && (!has_columns(it) || it.absent > 0)) return false;
    return std::ranges::all_of(candidates, [&](const Overlap* other) {
      if (other == &it) return true;
      return (has_columns(it) || kinship(it) > kinship(*other)) && !fits_better(*other, it) &&
             (it.absent == 0 || kinship(*other) == Kinship::kNone);
    });
  }

  [[nodiscard]] bool is_superseded(const Overlap& it, const Overlap* meant) const {
    if (is_named(it.series)) return false;
    if (!it.is_rolled) return has_columns(it) || is_mostly_in_file(it);
    if (!is_mostly_in_file(it)) return false;
    const bool is_left_by_a_cut = it.untaken == it.listed && choice_.is_rolled(choice_.fresh().id());
    const bool is_outgrown = it.listed == it.size || (meant != nullptr && !meant->is_rolled);
    return &it == meant || is_left_by_a_cut || (has_columns(it) && is_outgrown);
  }

  [[nodiscard]] std::string describe(const Overlap& it) const {
    const std::string_view columns = has_columns(it) ? "no name" : "no name and other columns";
    return fmt::format("  one with {}, which lists {} of the file's {} keys and {} that it lacks",
                       is_named(it.series) ? "a name" : columns, it.listed, choice_.keys(), it.absent);
  }

  [[noreturn]] void refuse(const Candidates& candidates) const {
    std::vector<std::string> lines;
    for (const Overlap* it : candidates) lines.push_back(describe(*it));
    throw InputError(fmt::format(
        "nothing was changed: --take-over could mean any of these sources:\n{}\n"
        "If this file's source has rolled without a name, first roll its previous file again, with "
        "--source NAME --take-over. In any case, roll this file and later ones with --source NAME and no "
        "--take-over. If it had another name, then retire that: roll just a header under it, with "
        "--max-delete-percent 100 --trust-file",
        fmt::join(lines, "\n")));
  }

  const SeriesChoice& choice_;
  std::uint32_t columns_;
  bool named_ = is_named(choice_.fresh().id());
  const Overlap* closest_ = choice_.to_take_over();
  const Overlap* established_ = choice_.established();
};

}  // namespace

TakeOver choose_take_over(const SeriesChoice& choice, std::uint32_t columns) {
  return TakeOverChoice(choice, columns).choose();
}

}  // namespace kestrel::loader
