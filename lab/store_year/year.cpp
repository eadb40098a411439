#include "lab/store_year/year.h"

#include <algorithm>

#include "checkpoint/checkpoint_codec.h"
#include "codec/page_codec.h"
#include "store/planner.h"

namespace kestrel::lab::store_year {
namespace {

constexpr std::size_t kCommandsPerVersion = 500;
constexpr std::size_t kSampledPages = 200;
constexpr std::size_t kModelBytes = 32 * 1024;

std::vector<PagePointer> live_pages(const Store& store) {
  std::vector<PagePointer> pages;
  for (PageNumber number = 0; number < store.page_count(); ++number) {
    if (auto page = store.page(number)) pages.push_back(std::move(page));
  }
  return pages;
}

std::size_t bytes_when_coded(const Schema& schema, const std::vector<PagePointer>& pages) {
  std::size_t bytes = 0;
  for (std::size_t group = 0; group < schema.groups.size(); ++group) {
    std::vector<ColumnRefs> all(pages.size());
    std::vector<ColumnRefs> sample;
    for (std::size_t index = 0; index < pages.size(); ++index) {
      for (const FieldIndex field : schema.groups[group])
        all[index].push_back(pages[index]->columns[field].get());
      if (index % (1 + pages.size() / kSampledPages) == 0) sample.push_back(all[index]);
    }
    const DecodeBudget budget = group <= kFirstGroup ? DecodeBudget::kInstant : DecodeBudget::kRelaxed;
    const PageCodec codec = PageCodec::train(schema.fields_of(group), sample, budget, kModelBytes);
    for (const ColumnRefs& columns : all) bytes += codec.encode(columns).size();
  }
  return bytes;
}

}  // namespace

Year::Year(std::size_t records, std::uint64_t seed) : market_(records, seed) {
  std::vector<Command> first_day = market_.next_day();
  std::ranges::stable_sort(first_day, {}, &Command::key);
  commit(first_day);
  listed_ = listings_ = 0;
}

void Year::pass_days(int count) {
  for (; count > 0; --count) commit(market_.next_day());
}

void Year::commit(std::span<const Command> commands) {
  while (!commands.empty()) {
    const auto batch = commands.first(std::min(commands.size(), kCommandsPerVersion));
    commands = commands.subspan(batch.size());
    Planner planner(store_);
    planner.add({.commands = {batch.begin(), batch.end()}});
    const Changes changes = planner.plan().changes;
    store_.apply(changes);
    listings_ += changes.listings.size();
    listed_ += std::ranges::count(batch, Command::Kind::kSet, &Command::kind);
    for (const Command& command : batch) dense_.apply(command);
  }
}

Footprint Year::footprint() const {
  const std::vector<PagePointer> pages = live_pages(store_);
  Footprint found{store_.record_count(), pages.size(), store_.page_count()};
  for (const PagePointer& page : pages) {
    for (const auto& column : page->columns) {
      found.memory_bytes += sizeof(Column) + column->present.capacity() + column->characters.capacity() +
                            column->numbers.capacity() * sizeof(std::int64_t);
    }
  }
  encode_checkpoint({.store = store_}, [&found](ByteView piece) { found.checkpoint_bytes += piece.size(); });
  found.listed = listed_;
  found.moved = listings_ - listed_;
  return found;
}

std::size_t Year::coded_bytes() const { return bytes_when_coded(store_.schema(), live_pages(store_)); }

std::size_t Year::coded_bytes_with_dense_ids() const {
  return bytes_when_coded(store_.schema(), dense_.pages(store_.schema()));
}

}  // namespace kestrel::lab::store_year
