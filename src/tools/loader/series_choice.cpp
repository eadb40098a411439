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
  std::map<SeriesId, Overlap> by_series;
  for (const std::string_view key : keys) ++by_series[ledger.series_of(key)].shared;
  for (const std::string& key : lacking) ++by_series[ledger.series_of(key)].lacking;
  for (const auto& [series, size] : ledger.sizes())
    overlaps_.push_back({series, size, by_series[series].shared, by_series[series].lacking});
  std::ranges::stable_sort(overlaps_, std::greater(), &Overlap::shared);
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
  SeriesParts parts = fresh_;
  while (std::ranges::count(overlaps_, parts.id(), &Overlap::series) > 0) ++parts.number;
  return parts.id();
}

SeriesId SeriesChoice::of_named_source() const {
  const auto found = std::ranges::find(overlaps_, fresh_.kind,
                                       [](const Overlap& it) { return SeriesParts::of(it.series).kind; });
  return found == overlaps_.end() ? fresh_.id() : found->series;
}

SeriesId SeriesChoice::for_load() const {
  // A file that has a whole series and as many keys again is a longer list from the same source.
  const Overlap* found = closest([&](const Overlap& it) {
    return may_be_of_kind(it) && (has_most_keys(it) ? 2 * it.shared >= it.size : it.shared == it.size);
  });
  return found == nullptr ? new_series() : found->series;
}

SeriesId SeriesChoice::for_roll() const {
  // A short list that has other keys too is more likely another source's than what is left of this one.
  const auto is_own = [&](const Overlap& it) {
    return may_be_of_kind(it) && has_most_keys(it) && (it.lacking <= it.shared || it.shared == keys_);
  };
  if (const Overlap* own = closest(is_own)) return own->series;
  const Overlap* doubtful =
      closest([&](const Overlap& it) { return it.lacking > 0 && (may_be_of_kind(it) || has_most_keys(it)); });
  if (doubtful == nullptr) return for_load();
  refuse_unknown_source(fmt::format(
      "{} of the file's {} keys were listed by {}, which also listed {} that it lacks", doubtful->shared,
      keys_, may_be_of_kind(*doubtful) ? "one series of files" : "files with other columns or a named source",
      doubtful->lacking));
}

SeriesId SeriesChoice::to_take_over() const {
  const Overlap* found =
      closest([&](const Overlap& it) { return has_most_keys(it) || 2 * it.shared >= it.size; });
  return found == nullptr ? kNoSeries : found->series;
}

SeriesId SeriesChoice::after_taking_over(bool named) const {
  if (named) return fresh_.id();
  const SeriesParts old = SeriesParts::of(to_take_over());
  // If the fresh series exists, these very keys and columns began it, as in a take-over that was cut short.
  return old.kind == fresh_.kind && old.trailer == fresh_.trailer ? old.id() : fresh_.id();
}

}  // namespace kestrel::loader
