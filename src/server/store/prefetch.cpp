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
  fetch(&page.columns[field]->characters);
}

void fetch_value(const Page& page, std::size_t field, std::size_t slot) {
  if (field >= page.columns.size() || slot >= page.columns[field]->size()) return;
  fetch(&page.columns[field]->present[slot]);
  fetch(&page.columns[field]->numbers[slot]);
}

/// The steps from one command to its values.
struct Path {
  const CommandView* command = nullptr;
  const Page* page = nullptr;
  std::size_t likely_slot = 0;

  /// It takes a field past the first 64 for another, which only wastes a hint.
  void for_each_written(const auto& visit) const {
    for (FieldMask left = command->written; left != 0; left &= left - 1)
      visit(static_cast<std::size_t>(std::countr_zero(left)));
  }

  void fetch_command() const {
    fetch(command->key.data());
    fetch(command->packed_fields.data());
  }
  void fetch_page() const {
    for (std::size_t offset = 0; offset < sizeof(Page); offset += kCacheLineBytes) {
      fetch(reinterpret_cast<const char*>(page) + offset);
    }
  }
  void fetch_pointers() const {
    fetch_pointer(*page, kKeyField);
    for_each_written([&](std::size_t field) { fetch_pointer(*page, field); });
  }
  void fetch_columns() const {
    fetch_column(*page, kKeyField);
    for_each_written([&](std::size_t field) { fetch_column(*page, field); });
  }
  void fetch_values() {
    likely_slot = as_text(page->key_tags).find(static_cast<char>(key_tag(command->key)));
    fetch_value(*page, kKeyField, likely_slot);
    for_each_written([&](std::size_t field) { fetch_value(*page, field, likely_slot); });
  }
  void fetch_key() const {
    if (likely_slot < page->slot_count()) fetch(page->key(likely_slot).data());
  }
};

}  // namespace

void locate_commands(const Store& store, std::span<LocatedCommand> commands) {
  constexpr std::size_t kTogether = Directory::kKeysSoughtTogether;
  for (; !commands.empty(); commands = commands.subspan(std::min(kTogether, commands.size()))) {
    const std::size_t count = std::min(kTogether, commands.size());
    std::array<std::string_view, kTogether> keys;
    for (std::size_t index = 0; index < count; ++index) {
      keys[index] = commands[index].command.key;
      fetch(keys[index].data());
    }
    const auto pages = store.pages_for(std::span(keys).first(count));
    for (std::size_t index = 0; index < count; ++index) commands[index].page = pages[index];
  }
}

void prefetch_commands(const Store& store, std::span<const LocatedCommand* const> commands) {
  std::array<Path, kCommandsFetchedTogether> room;
  const auto paths = std::span(room).first(std::min(room.size(), commands.size()));
  for (std::size_t index = 0; index < paths.size(); ++index) {
    paths[index] = {&commands[index]->command, store.peek(commands[index]->page)};
    paths[index].fetch_page();
  }
  for (const Path& path : paths) path.fetch_command();
  for (const Path& path : paths) path.fetch_pointers();
  for (const Path& path : paths) path.fetch_columns();
  for (Path& path : paths) path.fetch_values();
  for (const Path& path : paths) path.fetch_key();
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
  for (std::size_t field = 0; field < page.columns.size(); ++field) fetch_value(page, field, slot);
}

}  // namespace kestrel::store
