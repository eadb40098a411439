#include "tools/importer/record_set.h"

#include <algorithm>
#include <array>

#include "tools/importer/row_lots.h"

namespace kestrel::importer {
namespace {

constexpr std::size_t kBlockBytes = 1 << 14;
constexpr std::size_t kUsualFields = 40;
constexpr std::size_t kSortedAlone = 100'000;

/// As std::inplace_merge by key, for the `first` entries and the rest.
template <typename Entry>
void merge_on_all_cores(std::span<Entry> entries, std::size_t first) {
  const auto middle = entries.subspan(first).begin();
  if (first == 0 || middle == entries.end() || middle[-1].key() <= middle->key()) return;
  if (std::min(first, entries.size() - first) <= kSortedAlone) {
    std::ranges::inplace_merge(entries, middle, {}, &Entry::key);
    return;
  }
  const auto pivot = entries.subspan(first / 2).begin();
  const auto below = std::ranges::lower_bound(middle, entries.end(), pivot->key(), {}, &Entry::key);
  const auto cut = std::rotate(pivot, middle, below);
  on_all_cores()(2, [&](std::size_t half) {
    half == 0 ? merge_on_all_cores<Entry>({entries.begin(), cut}, first / 2)
              : merge_on_all_cores<Entry>({cut, entries.end()}, first - first / 2);
  });
}

}  // namespace

Row RecordSet::row(std::size_t index) const {
  const Entry& entry = entries_[index];
  Row values;
  values.reserve(kUsualFields);
  values.emplace_back(std::string(entry.key()));
  for (Reader in(ByteView(entry.start, entry.size).subspan(entry.key_size)); !in.done();) {
    values.push_back(read_value(in));
  }
  return values;
}

void RecordSet::add(const Row& row, std::uint64_t line) {
  const auto& key = std::get<std::string>(row.front());
  packed_.clear();
  Writer out(packed_);
  out.raw(as_bytes(key));
  for (const Value& value : std::span(row).subspan(1)) write_value(out, value);
  if (blocks_.empty() || blocks_.back()->capacity() - blocks_.back()->size() < packed_.size()) {
    blocks_.emplace_back(std::make_shared<Bytes>())->reserve(std::max(kBlockBytes, packed_.size()));
  }
  Bytes& block = *blocks_.back();
  entries_.push_back({block.data() + block.size(), line, static_cast<std::uint32_t>(key.size()),
                      static_cast<std::uint32_t>(packed_.size())});
  Writer(block).raw(packed_);
}

void RecordSet::append(const RecordSet& later) {
  blocks_.insert(blocks_.end(), later.blocks_.begin(), later.blocks_.end());
  entries_.insert(entries_.end(), later.entries_.begin(), later.entries_.end());
}

void RecordSet::sort() {
  const std::function<void(std::span<Entry>)> sort_part = [&](std::span<Entry> part) {
    if (part.size() <= kSortedAlone) {
      if (!std::ranges::is_sorted(part, {}, &Entry::key)) std::ranges::stable_sort(part, {}, &Entry::key);
      return;
    }
    const std::array halves{part.first(part.size() / 2), part.subspan(part.size() / 2)};
    on_all_cores()(halves.size(), [&](std::size_t half) { sort_part(halves.at(half)); });
    merge_on_all_cores(part, halves[0].size());
  };
  sort_part(entries_);
}

void RecordSet::drop_repeats(RepeatedKeys kept) {
  if (kept == RepeatedKeys::kKeepLast) std::ranges::reverse(entries_);
  entries_.erase(std::ranges::unique(entries_, {}, &Entry::key).begin(), entries_.end());
  if (kept == RepeatedKeys::kKeepLast) std::ranges::reverse(entries_);
}

std::vector<std::string> RecordSet::take_lines(std::span<const std::uint64_t> lines) {
  const auto is_taken = [&](const Entry& entry) { return std::ranges::binary_search(lines, entry.line); };
  std::vector<std::string> keys;
  for (const Entry& entry : entries_) {
    if (is_taken(entry)) keys.emplace_back(entry.key());
  }
  std::erase_if(entries_, is_taken);
  return keys;
}

}  // namespace kestrel::importer
