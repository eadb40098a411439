#include "tools/loader/absences.h"

#include <algorithm>

namespace kestrel::loader {
namespace {

std::span<const std::string_view> keys_under(std::string_view prefix,
                                             std::span<const std::string_view> keys) {
  const auto found = std::ranges::equal_range(
      keys, prefix, {}, [&](std::string_view key) { return key.substr(0, prefix.size()); });
  return {found.begin(), found.end()};
}

}  // namespace

Absences::Absences(loads::SourceNumber source, std::span<const std::string_view> in_file,
                   std::span<const std::string_view> of_source, const FeedView& feed)
    : source_(source), feed_(feed) {
  for (const std::string_view prefix : feed.prefixes) prefixes_.try_emplace(prefix);
  const auto is_used = [&](std::string_view prefix) { return !keys_under(prefix, in_file).empty(); };
  const auto was_used = [&](std::string_view prefix) {
    return std::ranges::any_of(keys_under(prefix, of_source), [&](std::string_view key) {
      return feed.membership(key, source).value_or(loads::Membership()).is_loaded;
    });
  };
  for (const loads::PublisherRange& other : feed.others) {
    // A publisher that shares any keys with the source's files may be just a stream of their prices.
    const bool is_provider = other.may_list && !in_file.empty() &&
                             std::ranges::none_of(other.prefixes, is_used) &&
                             std::ranges::none_of(other.prefixes, was_used);
    for (const std::string_view prefix : other.prefixes) {
      if (is_used(prefix)) prefixes_.try_emplace(prefix);
      if (is_used(prefix) || (!other.may_list && was_used(prefix))) continue;
      const auto is_used_around = [&](const std::string& own) {
        return !own.empty() && prefix.starts_with(own) && is_used(own);
      };
      const bool is_own_range = is_provider && std::ranges::none_of(feed.prefixes, is_used_around) &&
                                !std::ranges::binary_search(of_source, prefix);
      Absence& absence = prefixes_[prefix];
      absence = std::max(absence, is_own_range ? Absence::kForeign : Absence::kDoubtful);
    }
  }
}

Absence Absences::of(std::string_view key) const {
  std::optional<Absence> absence;
  for (std::string_view prefix = key; !prefix.empty(); prefix.remove_suffix(1)) {
    if (const auto found = prefixes_.find(prefix); found != prefixes_.end())
      absence = std::max(absence, std::optional(found->second));
  }
  const loads::Membership member = feed_.membership(key, source_).value_or(loads::Membership());
  if (!member.is_spared)
    return std::max(absence.value_or(Absence::kDelisted),
                    member.is_rebuilt ? Absence::kDoubtful : Absence::kDelisted);
  return absence == Absence::kDelisted ? Absence::kDoubtful : Absence::kForeign;
}

std::vector<std::string_view> first_keys_under_prefixes(std::span<const std::string_view> in_file,
                                                        const FeedView& feed) {
  std::vector<std::string_view> first;
  for (const loads::PublisherRange& other : feed.others) {
    for (const std::string_view prefix : other.prefixes) {
      if (const auto keys = keys_under(prefix, in_file); !keys.empty()) first.push_back(keys.front());
    }
  }
  std::ranges::sort(first);
  return first;
}

}  // namespace kestrel::loader
