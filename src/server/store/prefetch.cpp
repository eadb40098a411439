#include "server/store/prefetch.h"

#include <algorithm>
#include <bit>

namespace kestrel::store {
namespace {

constexpr std::size_t kCacheLineBytes = 64;

void fetch(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");  // Without this, GCC drops calls to functions that do nothing but prefetch.
}

void fetch_pointer(const Page& page, std::size_t field) {
  if (field < page.columns.size()) fetch(&page.columns[field]);
}

void fetch_column(const Page& page, std::size_t field) {
  if (field >= page.columns.size()) return;
  fetch(&page.columns[field]->textual);
  fetch(&page.columns[field]->numbers);
}

[[gnu::always_inline]] inline void fetch_value(const Page& page, std::size_t field, std::size_t slot) {
  if (field >= page.columns.size() || slot >= page.columns[field]->size()) return;
  const Column& column = *page.columns[field];
  fetch(&column.numbers[slot]);
  if (column.textual) fetch(&column.present[slot]);
}

/// The search for one key within its page.
struct Search {
  const Page* page = nullptr;
  /// The first slots that have its tag. A third of the keys are not in the very first.
  std::array<std::size_t, 3> slots{};
  std::size_t count = 0;

  void fetch_tags() const {
    fetch(&page->columns);
    for (std::size_t slot = 0; slot < kSlotsPerPage; slot += kCacheLineBytes) fetch(&page->key_tags[slot]);
    fetch(&page->key_tags.back());
  }
  void find_slots(std::uint8_t tag) {
    fetch_pointer(*page, kKeyField);
    for (std::size_t slot = 0; count < slots.size() && (slot = page->next_tagged(tag, slot)) < kSlotsPerPage;)
      slots[count++] = slot++;
  }
  void fetch_key_column() const {
    fetch(&page->keys()->numbers);
    fetch(&page->keys()->characters);
  }
  void fetch_bounds() const {
    for (const std::size_t slot : likely()) {
      fetch(&page->keys()->numbers[slot - std::min<std::size_t>(slot, 1)]);
      fetch(&page->keys()->numbers[slot]);
    }
  }
  void fetch_keys() const {
    for (const std::size_t slot : likely()) {
      fetch(page->key(slot).data());
      fetch(page->key(slot).data() + page->key(slot).size());
    }
  }
  [[nodiscard]] std::optional<std::size_t> slot_with(std::string_view key) const {
    for (const std::size_t slot : likely()) {
      if (page->key(slot) == key) return slot;
    }
    return count < slots.size() ? std::nullopt : page->find(key);
  }
  [[nodiscard]] std::span<const std::size_t> likely() const { return std::span(slots).first(count); }
};

void locate_together(const Store& store, std::span<LocatedCommand> commands) {
  std::array<std::string_view, Directory::kKeysSoughtTogether> keys;
  for (std::size_t at = 0; at < commands.size(); ++at) {
    keys[at] = commands[at].command.key;
    fetch(keys[at].data());
  }
  const Directory::Found pages = store.pages_for(std::span(keys).first(commands.size()));
  std::array<Search, Directory::kKeysSoughtTogether> room;
  const auto searches = std::span(room).first(commands.size());
  for (std::size_t at = 0; at < commands.size(); ++at) searches[at].page = store.peek(pages[at]);
  for (const Search& search : searches) search.fetch_tags();
  for (std::size_t at = 0; at < commands.size(); ++at)
    searches[at].find_slots(key_tag(commands[at].command.key_hash));
  for (const Search& search : searches) search.fetch_key_column();
  for (const Search& search : searches) search.fetch_bounds();
  for (const Search& search : searches) search.fetch_keys();
  for (std::size_t at = 0; at < commands.size(); ++at) {
    commands[at].page = pages[at];
    if (const auto slot = searches[at].slot_with(keys[at])) commands[at].id = record_id(pages[at], *slot);
  }
}

/// Calls `visit(page, field)` for each stored field that it writes. It takes a field past the first 64 for
/// another, which only wastes a hint.
void for_each_written(const Store& store, const LocatedCommand& located, const auto& visit) {
  if (located.id == LocatedCommand::kUnstored) return;
  const Page& page = *store.peek(located.page);
  for (FieldMask left = located.command.written; left != 0; left &= left - 1)
    visit(page, static_cast<std::size_t>(std::countr_zero(left)));
}

}  // namespace

void locate_commands(const Store& store, std::span<LocatedCommand> commands) {
  constexpr std::size_t kTogether = Directory::kKeysSoughtTogether;
  for (std::size_t at = 0; at < commands.size(); at += kTogether)
    locate_together(store, commands.subspan(at, std::min(kTogether, commands.size() - at)));
}

void prefetch_commands(const Store& store, std::span<const LocatedCommand* const> commands) {
  constexpr std::size_t kStep = 3;
  if (commands.size() <= 5 * kStep) return;
  fetch(commands[5 * kStep]);
  fetch(&commands[5 * kStep]->id);
  fetch(&store.peek(commands[4 * kStep]->page)->columns);
  const ByteView fields = commands[4 * kStep]->command.packed_fields;
  fetch(fields.data());
  fetch(fields.data() + std::min(fields.size(), kCacheLineBytes));
  for_each_written(store, *commands[3 * kStep], fetch_pointer);
  for_each_written(store, *commands[2 * kStep], fetch_column);
  for_each_written(store, *commands[kStep], [&](const Page& page, std::size_t field) {
    fetch_value(page, field, slot_of(commands[kStep]->id));
  });
}

void prefetch_edits(const Store& store, std::span<const Edit> edits) {
  constexpr std::size_t kStep = 8;
  if (edits.size() <= 4 * kStep) return;
  const auto page_at = [&](std::size_t index) { return store.peek(page_of(edits[index].id)); };
  if (const Page* page = page_at(4 * kStep)) {
    fetch(&page->columns);
    fetch(&page->key_tags[slot_of(edits[4 * kStep].id)]);
  }
  if (const Page* page = page_at(3 * kStep)) fetch_pointer(*page, edits[3 * kStep].field);
  if (const Page* page = page_at(2 * kStep)) fetch_column(*page, edits[2 * kStep].field);
  if (const Page* page = page_at(kStep)) fetch_value(*page, edits[kStep].field, slot_of(edits[kStep].id));
}

void prefetch_row(const Page& page, std::size_t slot) {
  for (std::size_t field = 0; field < page.columns.size(); ++field) fetch_column(page, field);
  for (std::size_t field = 0; field < page.columns.size(); ++field) {
    fetch_value(page, field, slot);
    fetch(&page.columns[field]->present[slot]);
  }
}

}  // namespace kestrel::store
