#include "tools/loader/series_choice.h"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel::loader {
namespace {

bool may_have_kind(const Overlap& overlap, std::uint32_t kind) {
  const std::uint32_t its = SeriesParts::of(overlap.series).kind;
  return its == kind || its == SeriesParts::kNoKind;
}

bool is_addition(const Overlap& overlap, std::uint32_t kind) {
  if (overlap.is_rolled || !may_have_kind(overlap, kind)) return false;
  // Where most of its keys are others', only its own tell a correction with additions from a second source.
  if (2 * overlap.joined >= overlap.size) return 2 * overlap.created + overlap.joined >= overlap.size;
  return 2 * overlap.shared >= overlap.size;
}

}  // namespace

void refuse_unknown_source(std::string_view doubt) {
  throw InputError(
      fmt::format("nothing was changed: {}. If this file follows those that listed the keys, give "
                  "--take-over once. If it "
                  "comes from another source, give --source NAME with every file from there",
                  doubt));
}

SeriesChoice::SeriesChoice(const FeedLedger& ledger, const SeriesParts& fresh,
                           std::span<const std::string_view> keys, std::span<const std::string> lacking)
    : fresh_(fresh), keys_(keys.size()) {
  std::map<SeriesId, Overlap> by_series;
  for (const std::string_view key : keys) {
    const Listers listers = ledger.listers_of(key);
    const bool is_taken = std::ranges::count(listers, fresh_.id()) > 0;
    for (const SeriesId series : listers) {
      Overlap& overlap = by_series[as_rolled(series)];
      ++overlap.listed;
      ++(series == listers.front() ? overlap.created : overlap.joined);
      overlap.untaken += is_taken ? 0 : 1;
      overlap.shared += may_be_continued(series, listers) ? 1 : 0;
    }
  }
  for (const std::string& key : lacking) {
    const Listers listers = ledger.listers_of(key);
    for (const SeriesId series : listers) {
      Overlap& overlap = by_series[as_rolled(series)];
      ++overlap.absent;
      overlap.joined += series == listers.front() ? 0 : 1;
      overlap.lacking += may_be_continued(series, listers) ? 1 : 0;
    }
  }
  for (const auto& [series, size] : ledger.sizes()) {
    Overlap& overlap = by_series[as_rolled(series)];
    overlap.series = as_rolled(series);
    overlap.size += size;
    overlap.is_rolled = overlap.is_rolled || !SeriesParts::of(series).is_added;
  }
  by_series.erase(loads::kUntoldSeries);
  for (const auto& [series, overlap] : by_series) overlaps_.push_back(overlap);
  std::ranges::stable_sort(overlaps_, std::greater(), &Overlap::shared);
}

bool SeriesChoice::may_be_continued(SeriesId series, const Listers& listers) const {
  return series == listers.front() || SeriesParts::of(series).kind == fresh_.kind;
}

const Overlap* SeriesChoice::closest(const std::function<bool(const Overlap&)>& fits) const {
  const auto found = std::ranges::find_if(overlaps_, fits);
  return found == overlaps_.end() || found->shared == 0 ? nullptr : &*found;
}

bool SeriesChoice::may_be_of_kind(const Overlap& overlap) const {
  return may_have_kind(overlap, fresh_.kind);
}

SeriesId SeriesChoice::new_series() const {
  constexpr std::uint32_t kNumbers = 1U << SeriesParts::kNumberBits;
  std::set<std::uint32_t> taken{0};
  for (const Overlap& overlap : overlaps_) {
    if (const SeriesParts its = SeriesParts::of(overlap.series); its.kind == fresh_.kind)
      taken.insert(its.number);
  }
  if (taken.size() == kNumbers)
    throw InputError("nothing was changed: too many series have these columns, so give --source NAME");
  SeriesParts parts = fresh_;
  while (taken.contains(parts.number)) parts.number = (parts.number + 1) % kNumbers;
  return parts.id();
}

SeriesId SeriesChoice::of_named_source() const {
  const auto found = std::ranges::find(overlaps_, fresh_.kind,
                                       [](const Overlap& it) { return SeriesParts::of(it.series).kind; });
  SeriesParts parts = found == overlaps_.end() ? fresh_ : SeriesParts::of(found->series);
  parts.is_added = found == overlaps_.end() || !found->is_rolled;
  return parts.id();
}

bool SeriesChoice::is_rolled(SeriesId series) const {
  const auto found = std::ranges::find(overlaps_, series, &Overlap::series);
  return found != overlaps_.end() && found->is_rolled;
}

bool SeriesChoice::outgrows(SeriesId series) const {
  const auto found = std::ranges::find(overlaps_, series, &Overlap::series);
  return found != overlaps_.end() && !found->is_rolled && 2 * found->size <= keys_;
}

std::set<SeriesId> SeriesChoice::additions(std::uint32_t kind) const {
  std::set<SeriesId> found;
  for (const Overlap& overlap : overlaps_) {
    if (is_addition(overlap, kind)) found.insert(overlap.series);
  }
  return found;
}

const Overlap* SeriesChoice::own() const {
  // A short list that has other keys too is more likely another source's than what is left of this one.
  const Overlap* found = nullptr;
  for (const Overlap& it : overlaps_) {
    if (it.shared == 0 || !may_be_of_kind(it) || !has_most_keys(it) ||
        (it.lacking > it.shared && it.shared < keys_))
      continue;
    // A longer list may have the same keys too.
    if (found == nullptr || it.shared + found->lacking > found->shared + it.lacking) found = &it;
  }
  return found;
}

const Overlap* SeriesChoice::outgrown(bool lacks_keys) const {
  constexpr std::size_t kOneKeyIn = 10;
  const Overlap* found = own();
  if (found == nullptr || found->is_rolled) return nullptr;
  return closest([&](const Overlap& it) {
    return it.is_rolled && may_be_of_kind(it) && (it.lacking > 0) == lacks_keys &&
           kOneKeyIn * it.shared >= keys_;
  });
}

const Overlap* SeriesChoice::included() const {
  // A file that has a whole series and as many keys again is a longer list from the same source.
  return closest([&](const Overlap& it) {
    return may_be_of_kind(it) && (has_most_keys(it) ? 2 * it.shared >= it.size : it.shared == it.size);
  });
}

bool SeriesChoice::is_doubtful(const Overlap& overlap) const {
  return overlap.lacking > 0 && (may_be_of_kind(overlap) || has_most_keys(overlap));
}

SeriesId SeriesChoice::for_load() const {
  const Overlap* found = included();
  SeriesParts parts = SeriesParts::of(found == nullptr ? new_series() : found->series);
  parts.is_added = found == nullptr || !found->is_rolled;
  return parts.id();
}

SeriesId SeriesChoice::for_roll() const {
  const Overlap* found = outgrown(true);
  if (found == nullptr && own() != nullptr) {
    const Overlap* whole = outgrown(false);
    return whole != nullptr ? whole->series : own()->series;
  }
  if (found == nullptr) found = closest([&](const Overlap& it) { return is_doubtful(it); });
  if (found == nullptr) return as_rolled(for_load());
  refuse_unknown_source(fmt::format(
      "{} of the file's {} keys were listed by {}, which also listed {} that it lacks", found->shared, keys_,
      may_be_of_kind(*found) ? "one series of files" : "files with other columns or a named source",
      found->lacking));
}

const Overlap* SeriesChoice::to_take_over() const {
  const auto has_other_name = [&](const Overlap& it) { return is_named(it.series) && !may_be_of_kind(it); };
  const Overlap* found = outgrown(true);
  if (found == nullptr) {
    found = closest([&](const Overlap& it) {
      return has_most_keys(it) || (!has_other_name(it) && (2 * it.shared >= it.size || is_doubtful(it)));
    });
  }
  // A source may change its name, but hardly gives it up.
  if (found == nullptr || !has_other_name(*found) || is_named(fresh_.id())) return found;
  const auto other = std::ranges::find_if(
      overlaps_, [&](const Overlap& it) { return !has_other_name(it) && 2 * it.listed >= keys_; });
  return other == overlaps_.end() ? found : &*other;
}

SeriesId SeriesChoice::after_taking_over(SeriesId earlier) const {
  const SeriesParts old = SeriesParts::of(earlier);
  // If the fresh series exists, these very keys and columns began it, as in a take-over that was cut short.
  return old.kind == fresh_.kind ? old.id() : fresh_.id();
}

const Overlap* SeriesChoice::established() const {
  const Overlap* found =
      is_named(fresh_.id()) ? closest([&](const Overlap& it) { return it.series == fresh_.id(); }) : own();
  return found != nullptr && found->is_rolled && has_most_keys(*found) ? found : nullptr;
}

}  // namespace kestrel::loader
