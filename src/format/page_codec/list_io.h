// Lists in a model's binary form: a count, then the items.
#pragma once

#include "base/record/bytes.h"

namespace kestrel::page_codec {

template <typename Item, typename WriteItem>
void write_list(Writer& out, const std::vector<Item>& items, const WriteItem& write_item) {
  out.varint(items.size());
  for (const Item& item : items) write_item(item);
}

template <typename ReadItem>
auto read_list(Reader& in, std::size_t most, const ReadItem& read_item) {
  std::vector<decltype(read_item())> items(in.bounded(most));
  for (auto& item : items) item = read_item();
  return items;
}

/// An enumerator or a small count, up to and including `most`.
template <typename Small>
Small read_up_to(Reader& in, Small most) {
  return static_cast<Small>(in.bounded(static_cast<std::uint64_t>(most)));
}

}  // namespace kestrel::page_codec
