// A small schema, and shorthands for tests that need a store.
#pragma once

#include <fmt/core.h>

#include "server/store/planner.h"
#include "server/store/store_builder.h"

namespace kestrel::store_testing {

inline constexpr FieldIndex kBid = 1;
inline constexpr FieldIndex kAsk = 2;
inline constexpr FieldIndex kName = 3;
inline constexpr GroupIndex kNames = 2;

inline Schema quote_schema() {
  return {.fields = {{"symbol", FieldType::kText},
                     {"bid", FieldType::kInt},
                     {"ask", FieldType::kInt},
                     {"name", FieldType::kText}},
          .groups = {{kKeyField}, {kBid, kAsk}, {kName}}};
}

inline std::string numbered_key(std::size_t number) { return fmt::format("K{:08}", number); }

inline Command set_bid(std::string key, std::int64_t bid) {
  return {Command::Kind::kSet, std::move(key), {{kBid, bid}}};
}

inline Command delete_key(std::string key) { return {Command::Kind::kDelete, std::move(key)}; }

/// The keys 0, `step`, 2 * `step` and so on.
inline store::Store loaded_store(std::size_t records, std::size_t step = 1) {
  store::StoreBuilder builder(quote_schema());
  for (std::size_t number = 0; number < records; ++number) {
    builder.add({numbered_key(number * step), static_cast<std::int64_t>(number), Value(),
                 fmt::format("Name {}", number)});
  }
  return builder.finish();
}

inline Changes commit(store::Store& store, std::vector<Command> commands) {
  store::Planner planner(store);
  planner.add({.commands = commands});
  Changes changes = planner.plan().changes;
  store.apply(changes);
  return changes;
}

inline std::size_t live_pages(const store::Store& store) {
  std::size_t count = 0;
  for (PageNumber number = 0; number < store.page_count(); ++number)
    count += store.peek(number) != nullptr ? 1 : 0;
  return count;
}

}  // namespace kestrel::store_testing
