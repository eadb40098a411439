#include "server/sequencer/retry_table.h"

#include <algorithm>
#include <functional>
#include <queue>

#include "base/record/assert.h"

namespace kestrel::sequencer {
namespace {

std::size_t cost_of(const KeptReceipt& receipt) {
  constexpr std::size_t kBookkeepingBytes = 48;
  return receipt.bytes.size() + kBookkeepingBytes + (receipt.digest == 0 ? 0 : sizeof receipt.digest);
}

/// A series' name starts with its publisher's, whose length takes one byte.
std::string_view publisher_in(std::string_view series) {
  const std::size_t size = series.empty() ? 0 : static_cast<std::uint8_t>(series.front());
  return size < series.size() ? series.substr(1, size) : "";
}

/// The series of the publisher that holds the most, as `measure` counts each.
auto greediest(auto& all_series, const auto& measure) {
  std::ranges::subrange most(all_series.begin(), all_series.begin());
  std::size_t most_held = 0;
  for (auto next = all_series.begin(); next != all_series.end();) {
    const auto first = next;
    std::size_t held = 0;
    for (; next != all_series.end() && publisher_in(next->first) == publisher_in(first->first); ++next)
      held += measure(next->second);
    if (held > most_held) most = {first, next};
    most_held = std::max(most_held, held);
  }
  return most;
}

}  // namespace

std::string series_of(const Batch& batch) {
  Bytes bytes;
  Writer out(bytes);
  out.text(batch.publisher);
  if (batch.sequence) out.raw(as_bytes(batch.sequence->first));
  return std::string(as_text(bytes));
}

std::optional<std::uint64_t> RetryTable::last(const std::string& series) const {
  const auto found = series_.find(series);
  if (found == series_.end()) return std::nullopt;
  return found->second.last;
}

bool RetryTable::committed(const RetryKey& key) const {
  const auto found = series_.find(key.series);
  return found != series_.end() && key.sequence >= found->second.first && key.sequence <= found->second.last;
}

bool RetryTable::conflicts(const RetryKey& key) const {
  if (!committed(key)) return false;
  if (const KeptReceipt* kept = find(key)) return known_to_differ(kept->digest, key.digest);
  const auto& opening = series_.at(key.series).opening_digests;
  return key.sequence < opening.size() && known_to_differ(opening.at(key.sequence), key.digest);
}

const Bytes* RetryTable::receipt(const RetryKey& key) const {
  const KeptReceipt* kept = find(key);
  return kept == nullptr ? nullptr : &kept->bytes;
}

const KeptReceipt* RetryTable::find(const RetryKey& key) const {
  const auto found = series_.find(key.series);
  if (found == series_.end() || key.sequence > found->second.last) return nullptr;
  const ReceiptQueue& receipts = found->second.receipts;
  const std::uint64_t back = found->second.last - key.sequence;
  return back < receipts.size() ? &receipts[receipts.size() - 1 - back] : nullptr;
}

void RetryTable::remember(const RetryKey& key, const Bytes& receipt) {
  const auto [at, added] = series_.try_emplace(key.series);
  Series& series = at->second;
  series.used_at = ++uses_;
  KeptReceipt kept{receipt, uses_, key.digest};
  if (key.sequence < series.opening_digests.size()) series.opening_digests.at(key.sequence) = key.digest;
  if (key.sequence == 0 && series.first == 1) {
    put_first(series, std::move(kept));
  } else {
    if (added || key.sequence != series.last + 1) series.first = key.sequence;
    // An entry of format 1 may start afresh a series that its writer had forgotten, and this table has not.
    while (!series.receipts.empty() && key.sequence != series.last + 1) drop_oldest(series);
    series.last = key.sequence;
    add(series, std::move(kept));
  }
  if (series.receipts.size() > kMostReceiptsInSeries) drop_oldest(series);
  if (series_.size() > kMostSeries) forget_idlest_series();
  while (bytes_ > kMostBytes) drop_oldest_of_greediest();
}

void RetryTable::forget(std::string_view publisher) {
  std::erase_if(series_, [&](const auto& named) {
    if (publisher_in(named.first) != publisher) return false;
    bytes_ -= named.second.bytes;
    return true;
  });
}

void RetryTable::add(Series& series, KeptReceipt receipt) {
  series.bytes += cost_of(receipt);
  bytes_ += cost_of(receipt);
  series.receipts.push_back(std::move(receipt));
}

void RetryTable::put_first(Series& series, KeptReceipt receipt) {
  series.first = 0;
  if (series.receipts.size() < series.last) return;  // Receipts are consecutive, and that of 1 is gone.
  const ReceiptQueue later = std::exchange(series.receipts, {});
  receipt.place = later[0].place;
  add(series, std::move(receipt));
  for (std::size_t at = 0; at < later.size(); ++at) series.receipts.push_back(later[at]);
}

void RetryTable::drop_oldest(Series& series) {
  KESTREL_ASSERT(!series.receipts.empty());
  series.bytes -= cost_of(series.receipts[0]);
  bytes_ -= cost_of(series.receipts[0]);
  series.receipts.pop_front();
}

void RetryTable::forget_idlest_series() {
  const auto owned = greediest(series_, [](const Series& /*series*/) { return std::size_t{1}; });
  const auto idlest = std::ranges::min_element(owned, {}, [](const auto& at) { return at.second.used_at; });
  bytes_ -= idlest->second.bytes;
  series_.erase(idlest);
}

void RetryTable::drop_oldest_of_greediest() {
  // Finding the oldest takes a pass over every series, so each pass frees this part of the publisher's bytes.
  constexpr std::size_t kParts = 32;
  const auto younger = [](const Series* left, const Series* right) {
    return left->receipts[0].place > right->receipts[0].place;
  };
  std::priority_queue<Series*, std::vector<Series*>, decltype(younger)> by_age(younger);
  std::size_t held = 0;
  for (auto& [name, series] : greediest(series_, std::mem_fn(&Series::bytes))) {
    held += series.bytes;
    if (!series.receipts.empty()) by_age.push(&series);
  }
  for (const std::size_t most = bytes_ - held / kParts; bytes_ >= most;) {
    Series* oldest = by_age.top();
    by_age.pop();
    drop_oldest(*oldest);
    if (!oldest->receipts.empty()) by_age.push(oldest);
  }
}

void RetryTable::write(Writer& out) const {
  out.varint(uses_);
  out.varint(series_.size());
  for (const auto& [name, series] : series_) {
    out.text(name);
    out.varint(series.last);
    out.varint(series.used_at);
    out.varint(series.receipts.size());
    for (std::size_t at = 0; at < series.receipts.size(); ++at) {
      out.varint(series.used_at - series.receipts[at].place);
      out.sized(series.receipts[at].bytes);
      out.fixed(series.receipts[at].digest);
    }
    out.varint(series.first);
    for (const BatchDigest digest : series.opening_digests) out.fixed(digest);
  }
}

RetryTable RetryTable::read(Reader& in, std::uint8_t format) {
  const bool with_places = format >= 3;
  const auto read_digest = [&] { return format >= 4 ? in.fixed<BatchDigest>() : 0; };
  RetryTable table;
  table.uses_ = in.varint();
  for (auto names = in.bounded(kMostSeries); names > 0; --names) {
    Series& series = table.series_[std::string(in.text())];
    series.last = in.varint();
    series.used_at = in.varint();
    for (auto left = in.bounded(kMostReceiptsInSeries); left > 0; --left) {
      const std::uint64_t back = with_places ? in.varint() : left - 1;
      const ByteView receipt = in.sized();
      table.add(series, {{receipt.begin(), receipt.end()}, series.used_at - back, read_digest()});
    }
    // Without its receipt, nothing in an older table shows that number 0 committed.
    series.first = with_places ? in.varint() : series.receipts.size() > series.last ? 0 : 1;
    for (BatchDigest& digest : series.opening_digests) digest = read_digest();
  }
  return table;
}

}  // namespace kestrel::sequencer
