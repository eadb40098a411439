#include "terminal/cache/page_recoding.h"

#include <map>

namespace kestrel::core {
namespace {

/// Each batch takes a pass over the ring, and keeps the receiver waiting.
constexpr std::size_t kRecodedBytesAtOnce = 640 * 1024;
constexpr std::size_t kRecodedPagesAtOnce = 512;

bool bears_on(const Layout& layout, const Edit& edit, GroupIndex group) {
  return edit.field == kEveryField || layout.group_of(edit.field) == group;
}

struct Recoding {
  CachedPage cached;
  EditLog log;
  std::optional<std::pair<ModelNumber, Bytes>> recoded;
};

/// By the id of the first slot.
std::map<RecordId, Recoding> choose_oldest(const PageCache& pages, GroupIndex group, Version before) {
  std::vector<std::pair<PageNumber, CachedPage>> old;
  pages.table(group).each([&](PageNumber page, const CachedPage& cached) {
    if (!cached.suspect && cached.version < before) old.emplace_back(page, cached);
  });
  std::ranges::stable_sort(old, {}, [](const auto& page) -> Version { return page.second.version; });
  std::map<RecordId, Recoding> chosen;
  std::size_t bytes = 0;
  for (const auto& [page, cached] : old) {
    if (bytes >= kRecodedBytesAtOnce || chosen.size() == kRecodedPagesAtOnce) break;
    bytes += cached.size;
    chosen.emplace(record_id(page, cached.first_slot),
                   Recoding{cached, pages.table(group).log_of(page, cached)});
  }
  return chosen;
}

}  // namespace

void log_report(const Layout& layout, const ReportRing& ring, const ReportRing::Entry& entry, GroupSet late,
                PageCache& pages) {
  const Version version = entry.record.version;
  const auto late_at = [&](RecordId id, GroupSet groups) {
    GroupSet found = 0;
    for (groups &= late; groups != 0;) {
      const GroupIndex group = take_lowest(groups);
      if (pages.table(group).oldest_near(id) < version) found |= only(group);
    }
    return found;
  };
  std::vector<Edit> edits;
  std::vector<Edit> in_group;
  ring.each_piece(entry, late, late_at, [&](const Changes& changes) {
    edits.clear();
    report_codec::each_slot_edit(changes, [&](const Edit& edit) { edits.push_back(edit); });
    for (std::span<const Edit> rest = edits; !rest.empty();) {
      const std::span<const Edit> record = take_record(rest);
      for (GroupSet groups = late_at(record.front().id, layout.touched_by(record)); groups != 0;) {
        const GroupIndex group = take_lowest(groups);
        in_group.clear();
        std::ranges::copy_if(record, std::back_inserter(in_group),
                             [&](const Edit& edit) { return bears_on(layout, edit, group); });
        pages.log(group, version, in_group);
      }
    }
  });
}

std::size_t recode_oldest(const Layout& layout, const PageReader& reader, const ReportRing& ring,
                          GroupIndex group, Version before, Version target, const ForEach& for_each,
                          PageCache& pages) {
  if (pages.table(group).oldest() >= before) return 0;
  std::map<RecordId, Recoding> chosen = choose_oldest(pages, group, before);
  std::vector<bool> shelves(kMaxPages / PageTable::kPagesOnShelf);
  std::vector<std::pair<const RecordId, Recoding>*> all;
  for (auto& page : chosen) {
    shelves[page_of(page.first) / PageTable::kPagesOnShelf] = true;
    all.push_back(&page);
  }
  const auto older = [&](RecordId id, Version version) -> Recoding* {
    if (!shelves[page_of(id) / PageTable::kPagesOnShelf]) return nullptr;
    auto found = chosen.upper_bound(id);
    if (found == chosen.begin() || page_of((--found)->first) != page_of(id)) return nullptr;
    const CachedPage& cached = found->second.cached;
    return slot_of(id) <= cached.last_slot && cached.version < version ? &found->second : nullptr;
  };
  EditQuery query{std::vector(layout.group_count(), kNever), target,
                  [&](RecordId id, Version version, GroupSet) { return older(id, version) != nullptr; }};
  query.after[group] = pages.table(group).oldest();
  ring.each_edit(query, [&](Version version, const Edit& edit) {
    if (bears_on(layout, edit, group)) older(edit.id, version)->log.append({&edit, 1});
  });
  for_each(all.size(), [&](std::size_t at) {
    auto& [first, page] = *all[at];
    Bytes scratch;
    PageImage image = pages.image(group, page_of(first), page.cached, scratch);
    image.log = std::move(page.log);
    page.recoded = reader.recoded(image);
  });
  for (const auto& [first, page] : chosen) {
    if (!page.recoded) pages.erase(group, page_of(first));
    if (page.recoded && pages.table(group).find(first) != nullptr)
      pages.replace(group, page_of(first), page.cached, target, page.recoded->first, page.recoded->second);
  }
  return chosen.size();
}

}  // namespace kestrel::core
