#include "tools/loader/feed_view.h"

#include <algorithm>

#include "base/record/text.h"

namespace kestrel::loader {

bool FeedView::may_roll(std::string_view key) const {
  return std::ranges::any_of(prefixes, [&](const std::string& prefix) { return key.starts_with(prefix); });
}

Listers FeedView::listers_of(std::string_view key) const {
  return state.sources.resolve(state.ledger.listers_of(loads::key_hash(key)));
}

std::optional<loads::Membership> FeedView::membership(std::string_view key,
                                                      loads::SourceNumber source) const {
  for (const SeriesId id : listers_of(key)) {
    const std::optional<loads::Membership> found = loads::Membership::of(id);
    if (found && found->source == source) return found;
  }
  return std::nullopt;
}

bool FeedView::is_exported(std::string_view key) const {
  return std::ranges::count(listers_of(key), loads::kExportSeries) > 0;
}

importer::Source FeedView::source(loads::SourceNumber number) const {
  const loads::DeclaredSource& declared = state.sources[number];
  importer::Source source = importer::parse_source(declared.text, "the source " + in_quotes(declared.name));
  source.name = declared.name;
  return source;
}

std::optional<importer::Source> FeedView::readable_source(loads::SourceNumber number) const {
  try {
    return source(number);
  } catch (const InputError&) {
    return std::nullopt;
  }
}

std::vector<FeedView::Counts> FeedView::counts() const {
  std::vector<Counts> counts(state.sources.size());
  state.ledger.for_each([&](std::span<const SeriesId> stored) {
    for (const SeriesId id : state.sources.resolve(stored)) {
      const std::optional<loads::Membership> member = loads::Membership::of(id);
      if (member && member->source < counts.size())
        ++(member->dropped ? counts[member->source].marked : counts[member->source].listed);
    }
  });
  return counts;
}

}  // namespace kestrel::loader
