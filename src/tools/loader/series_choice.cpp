#include "tools/loader/series_choice.h"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel::loader {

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
  const std::map<SeriesId, std::size_t> sizes = ledger.sizes();
  for (const auto& [series, size] : sizes) {
    if (!SeriesParts::of(series).is_added) rolled_.insert(as_rolled(series));
  }
  std::map<SeriesId, Overlap> by_series;
  for (const auto& [series, size] : sizes) {
    Overlap& overlap = by_series[as_rolled(series)];
    overlap.series = as_rolled(series);
    overlap.is_rolled = is_rolled(overlap.series);
    overlap.size += overlap.is_rolled && is_unconfirmed(series) ? 0 : size;
  }
  for (const std::string_view key : keys) {
    const Listers listers = ledger.listers_of(key);
    for (const SeriesId series : listers) {
      Overlap& overlap = by_series[as_rolled(series)];
      if (is_guess(series, listers)) {
        ++overlap.guessed;
        continue;
      }
      ++overlap.listed;
      overlap.shared += may_be_continued(series, listers) ? 1 : 0;
      overlap.first += series == listers.front() ? 1 : 0;
    }
  }
  for (const std::string& key : lacking) {
    const Listers listers = ledger.listers_of(key);
    for (const SeriesId series : listers) {
      if (is_guess(series, listers)) continue;
      Overlap& overlap = by_series[as_rolled(series)];
      overlap.lacking += may_be_continued(series, listers) ? 1 : 0;
      for (const SeriesId other : listers) ++overlap.lacking_with[as_rolled(other)];
    }
  }
  by_series.erase(loads::kUntoldSeries);
  for (const auto& [series, overlap] : by_series) overlaps_.push_back(overlap);
  std::ranges::stable_sort(overlaps_, std::greater(), &Overlap::shared);
}

std::size_t SeriesChoice::Overlap::lacking_in(SeriesId other) const {
  const auto found = lacking_with.find(other);
  return found == lacking_with.end() ? 0 : found->second;
}

const SeriesChoice::Overlap& SeriesChoice::overlap_of(SeriesId series) const {
  static const Overlap kNone{};
  const auto found = std::ranges::find(overlaps_, as_rolled(series), &Overlap::series);
  return found == overlaps_.end() ? kNone : *found;
}

std::set<SeriesId> SeriesChoice::all_that(const std::function<bool(const Overlap&)>& fits) const {
  std::set<SeriesId> found;
  for (const Overlap& overlap : overlaps_) {
    if (fits(overlap)) found.insert(overlap.series);
  }
  return found;
}

bool SeriesChoice::is_guess(SeriesId series, const Listers& listers) const {
  return series != listers.front() && is_unconfirmed(series) && is_rolled(as_rolled(series));
}

bool SeriesChoice::may_be_continued(SeriesId series, const Listers& listers) const {
  return series == listers.front() || SeriesParts::of(series).kind == fresh_.kind;
}

const SeriesChoice::Overlap* SeriesChoice::closest(const std::function<bool(const Overlap&)>& fits) const {
  const auto found = std::ranges::find_if(overlaps_, fits);
  return found == overlaps_.end() || found->shared == 0 ? nullptr : &*found;
}

bool SeriesChoice::may_be_of_kind(const Overlap& overlap) const {
  const std::uint32_t kind = SeriesParts::of(overlap.series).kind;
  return kind == fresh_.kind || kind == SeriesParts::kNoKind;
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

bool SeriesChoice::is_rolled(SeriesId series) const { return rolled_.contains(series); }

std::size_t SeriesChoice::size_of(SeriesId series) const { return overlap_of(series).size; }

bool SeriesChoice::outgrows(SeriesId series) const {
  const Overlap& overlap = overlap_of(series);
  return overlap.size > 0 && !overlap.is_rolled && 2 * overlap.size <= keys_;
}

bool SeriesChoice::is_mostly_within(SeriesId series, SeriesId source) const {
  const Overlap& overlap = overlap_of(series);
  return 2 * (overlap.listed + overlap.lacking_in(source)) >= overlap.size;
}

std::set<SeriesId> SeriesChoice::additions(SeriesId source) const {
  return all_that([&](const Overlap& it) {
    const bool is_alike =
        may_be_of_kind(it) || SeriesParts::of(it.series).kind == SeriesParts::of(source).kind;
    return !it.is_rolled && is_alike && it.first > 0 && it.lacking_in(it.series) == it.lacking_in(source) &&
           is_mostly_within(it.series, source);
  });
}

std::vector<SeriesId> SeriesChoice::rolled_alike() const {
  std::vector<SeriesId> found;
  std::ranges::copy_if(rolled_, std::back_inserter(found),
                       [&](SeriesId series) { return SeriesParts::of(series).kind == fresh_.kind; });
  return found;
}

std::set<SeriesId> SeriesChoice::forerunners() const {
  return all_that([&](const Overlap& it) {
    return !is_named(it.series) && !may_be_of_kind(it) && 2 * it.first >= it.size;
  });
}

SeriesId SeriesChoice::continued() const {
  if (is_named(fresh_.id())) return overlap_of(of_named_source()).series;
  return own() == nullptr || outgrown(true) != nullptr ? kNoSeries : own()->series;
}

const SeriesChoice::Overlap* SeriesChoice::own() const {
  // A short list that has other keys too is more likely another source's than what is left of this one.
  const Overlap* found = nullptr;
  for (const Overlap& it : overlaps_) {
    if (it.shared == 0 || !may_be_of_kind(it) || 2 * (it.shared + it.guessed) < keys_ ||
        (it.lacking > it.shared && it.shared < keys_))
      continue;
    // A longer list may have the same keys too.
    if (found == nullptr || it.shared + found->lacking > found->shared + it.lacking) found = &it;
  }
  return found;
}

const SeriesChoice::Overlap* SeriesChoice::outgrown(bool lacks_keys) const {
  constexpr std::size_t kOneKeyIn = 10;
  const Overlap* found = own();
  if (found == nullptr || found->is_rolled) return nullptr;
  return closest([&](const Overlap& it) {
    return it.is_rolled && may_be_of_kind(it) && (it.lacking > 0) == lacks_keys &&
           kOneKeyIn * it.shared >= keys_;
  });
}

const SeriesChoice::Overlap* SeriesChoice::included() const {
  // A file that has a whole series and as many keys again is a longer list from the same source.
  return closest([&](const Overlap& it) {
    return may_be_of_kind(it) && (has_most_keys(it) ? 2 * it.shared >= it.size : it.shared >= it.size);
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

SeriesId SeriesChoice::to_take_over() const {
  const auto has_other_name = [&](const Overlap& it) { return is_named(it.series) && !may_be_of_kind(it); };
  const Overlap* found = outgrown(true);
  if (found == nullptr) {
    found = closest([&](const Overlap& it) {
      return has_most_keys(it) || (!has_other_name(it) && (2 * it.shared >= it.size || is_doubtful(it)));
    });
  }
  if (found == nullptr) return kNoSeries;
  if (!has_other_name(*found)) return found->series;
  const auto other = std::ranges::find_if(
      overlaps_, [&](const Overlap& it) { return !has_other_name(it) && 2 * it.listed >= keys_; });
  return other == overlaps_.end() ? found->series : other->series;
}

SeriesId SeriesChoice::after_taking_over(bool named) const {
  if (named) return fresh_.id();
  const SeriesParts old = SeriesParts::of(to_take_over());
  // If the fresh series exists, these very keys and columns began it, as in a take-over that was cut short.
  return old.kind == fresh_.kind ? old.id() : fresh_.id();
}

std::set<SeriesId> SeriesChoice::superseded() const {
  return all_that([](const Overlap& it) { return !is_named(it.series) && 2 * it.listed >= it.size; });
}

}  // namespace kestrel::loader
