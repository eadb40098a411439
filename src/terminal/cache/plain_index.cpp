#include "terminal/cache/plain_index.h"

#include <map>

namespace kestrel::core {
namespace {

/// Two or three milliseconds of work, for which a read may have to wait, and the least rest after it.
constexpr std::size_t kColumnsAddedAtOnce = 384;
constexpr Duration kGrowthInterval = std::chrono::milliseconds(50);
constexpr Duration kLongestUnread = std::chrono::minutes(10);
/// Rows that must keep being packed afresh more often than this are left to their cached page.
constexpr std::uint32_t kWritesPerPacking = 32;
constexpr std::uint32_t kMostDebt = 64 * kWritesPerPacking;

}  // namespace

std::size_t PlainIndex::Page::heap_bytes() const {
  constexpr std::size_t kBlockBytes = 16;
  return (keys ? keys->heap_bytes() + kBlockBytes : 0) + (rows ? rows->heap_bytes() + kBlockBytes : 0);
}

const PlainKeys* PlainIndex::keys_of(PageNumber page) const {
  if (page >= plain_.size()) return nullptr;
  const std::optional<PlainKeys>& keys = plain_[page].keys;
  return keys ? &*keys : nullptr;
}

const PlainRows* PlainIndex::rows_of(RecordId id, Version version) const {
  if (page_of(id) >= plain_.size() || version != ring().head()) return nullptr;
  const std::optional<PlainRows>& rows = plain_[page_of(id)].rows;
  return rows ? &*rows : nullptr;
}

template <typename Change>
void PlainIndex::change(PageNumber page, const Change& make) {
  Page& plain = plain_[page];
  const std::size_t bytes = plain.heap_bytes();
  const std::size_t count = plain.keys ? 1 : 0;
  make(plain);
  heap_bytes_ = heap_bytes_ - bytes + plain.heap_bytes();
  page_count_ = page_count_ - count + (plain.keys ? 1 : 0);
}

void PlainIndex::clear() {
  plain_ = std::vector<Page>();
  page_count_ = heap_bytes_ = 0;
}

void PlainIndex::give_up(std::size_t bytes) {
  if (bytes >= heap_bytes_) return clear();
  for (const std::size_t most = heap_bytes_ - bytes; heap_bytes_ > most; plain_.pop_back())
    change(plain_.size() - 1, [](Page& plain) { plain = {}; });
}

bool PlainIndex::can_add(PageNumber page) const {
  const auto is_ready = [&](GroupIndex group) {
    const CachedPage* cached = pages_.usable(group, record_id(page, 0));
    return cached != nullptr && cached->version <= ring().head();
  };
  return is_ready(kKeyGroup) && is_ready(kFirstGroup);
}

void PlainIndex::add(std::span<const PageNumber> pages) {
  constexpr std::size_t kListGrowth = 64;
  if (pages.back() >= plain_.size()) {
    plain_.reserve(std::max(pages_.table(kKeyGroup).pages(), (pages.back() / kListGrowth + 1) * kListGrowth));
    plain_.resize(pages.back() + 1);
  }
  std::vector<PageNumber> whole;
  std::ranges::copy_if(pages, std::back_inserter(whole), [&](PageNumber page) {
    return pages_.usable(kFirstGroup, record_id(page, 0))->is_whole();
  });
  const std::vector<Column> keys = lookup_.keys_at(pages, ring().head());
  const std::vector<std::vector<Column>> values = lookup_.columns_at(kFirstGroup, whole, ring().head());
  for (std::size_t at = 0, next = 0; at < pages.size(); ++at) {
    Page made{PlainKeys(keys[at])};
    if (next < whole.size() && whole[next] == pages[at]) made.rows = PlainRows::pack(values[next++]);
    change(pages[at], [&](Page& plain) { plain = std::move(made); });
  }
}

void PlainIndex::grow(std::size_t bytes, Instant now) {
  if (std::exchange(is_read_, false)) last_read_ = now;
  if (now - last_read_ > kLongestUnread) return clear();
  const PageTable& table = pages_.table(kKeyGroup);
  // What fitted while the rings were still short would only make each key be sought twice.
  if (bytes == 0 && page_count_ < table.pages() / 2) return clear();
  if (memory_bytes() >= bytes || page_count_ >= table.pages() || layout_.group_count() <= kFirstGroup ||
      now - grown_ < kGrowthInterval)
    return;
  grown_ = now;
  // The pages so far tell how many more will fit.
  const std::size_t fitting = page_count_ * (bytes - memory_bytes()) / std::max<std::size_t>(heap_bytes_, 1);
  const std::size_t most =
      std::min(fitting + 1, kColumnsAddedAtOnce / (1 + layout_.fields(kFirstGroup).size()));
  std::vector<PageNumber> pages;
  for (PageNumber page = 0; page < kMaxPages && pages.size() < most; ++page) {
    if (page >= plain_.size()) page = table.first_between(page, kMaxPages);
    if (page < kMaxPages && keys_of(page) == nullptr && can_add(page)) pages.push_back(page);
  }
  if (!pages.empty()) add(pages);
}

void PlainIndex::apply_to_keys(const Changes& changes) {
  for (const RangeChange& range : changes.range_changes) {
    if (range.kind != RangeChange::Kind::kResized && keys_of(range.page) != nullptr)
      change(range.page, [](Page& plain) { plain = {}; });
  }
  auto removal = changes.removals.begin();
  auto listing = changes.listings.begin();
  const auto next_removed = [&] { return removal != changes.removals.end() ? page_of(*removal) : kMaxPages; };
  const auto next_listed = [&] {
    return listing != changes.listings.end() ? page_of(listing->id) : kMaxPages;
  };
  for (std::size_t page = 0; (page = std::min(next_removed(), next_listed())) < kMaxPages;) {
    const PlainKeys* keys = keys_of(page);
    Column slots = keys != nullptr ? keys->slots() : Column(true);
    for (; next_removed() == page; ++removal) slots.set(slot_of(*removal), {});
    for (; next_listed() == page; ++listing) slots.set(slot_of(listing->id), listing->row[kKeyField]);
    if (keys != nullptr) change(page, [&](Page& plain) { plain.keys = PlainKeys(slots); });
  }
}

void PlainIndex::apply_to_row(std::span<const Edit> edits) {
  const RecordId id = edits.front().id;
  if (page_of(id) >= plain_.size()) return;
  auto& [keys, rows, debt] = plain_[page_of(id)];
  if (!rows) return;
  rows->read(slot_of(id), row_);
  for (const Edit& edit : edits) {
    if (edit.field == kEveryField) {
      std::ranges::fill(row_, Value());
    } else if (layout_.group_of(edit.field) == kFirstGroup) {
      edit.apply_to(row_[layout_.place_of(edit.field)]);
    }
  }
  debt -= std::min(debt, 1U);
  if (rows->write(slot_of(id), row_)) return;
  debt += kWritesPerPacking;
  if (debt > kMostDebt) return change(page_of(id), [](Page& plain) { plain.rows.reset(); });
  std::vector<Column> columns = rows->unpack();
  for (std::size_t place = 0; place < row_.size(); ++place) columns[place].set(slot_of(id), row_[place]);
  change(page_of(id), [&](Page& plain) { plain.rows = PlainRows::pack(columns); });
}

void PlainIndex::apply_to_rows(const Changes& changes) {
  for (std::span<const Edit> left = changes.edits; !left.empty();) {
    const RecordId id = take_record(left).front().id;
    if (const PlainRows* rows = rows_of(id, ring().head())) rows->prefetch(slot_of(id));
  }
  std::vector<Edit> of_slots;
  report_codec::each_slot_edit({.removals = changes.removals, .listings = changes.listings},
                               [&](const Edit& edit) { of_slots.push_back(edit); });
  for (std::span<const Edit> left : {std::span<const Edit>(of_slots), std::span(changes.edits)}) {
    while (!left.empty()) apply_to_row(take_record(left));
  }
}

void PlainIndex::apply(const ReportRing::Entry& entry) {
  if (page_count_ == 0) return;
  row_.resize(layout_.fields(kFirstGroup).size());
  ring().each_piece(
      entry, groups_of(kFirstSection), [&](RecordId id, GroupSet) { return page_of(id) < plain_.size(); },
      [&](const Changes& changes) {
        apply_to_keys(changes);
        apply_to_rows(changes);
      });
}

std::vector<FoundKey> PlainIndex::find_keys(std::span<const std::string_view> keys, Version version) const {
  std::vector<FoundKey> found(keys.size());
  if (page_count_ == 0 || ring().head() != version) return found;
  const std::vector<PageNumber> guesses = pages_.guess_pages(keys);
  for (const PageNumber page : guesses) {
    if (const PlainKeys* plain = keys_of(page)) plain->prefetch();
  }
  std::vector<PlainKeys::Search> searches(guesses.size());
  for (std::size_t at = 0; at < guesses.size(); ++at) {
    if (const PlainKeys* plain = keys_of(guesses[at])) searches[at] = plain->begin_search(keys[at]);
  }
  for (std::size_t at = 0; at < guesses.size(); ++at) {
    PageNumber page = guesses[at];
    std::optional<std::size_t> slot = PlainKeys::finish_search(searches[at], keys[at]);
    if (!slot) {
      // Only the page whose range holds a key can say that it is absent.
      page = lookup_.page_at(keys[at], version).value_or(kMaxPages);
      const PlainKeys* plain = keys_of(page);
      if (plain == nullptr) continue;
      slot = PlainKeys::finish_search(plain->begin_search(keys[at]), keys[at]);
    }
    found[at] = {version, slot ? std::optional(record_id(page, *slot)) : std::nullopt};
  }
  return found;
}

}  // namespace kestrel::core
