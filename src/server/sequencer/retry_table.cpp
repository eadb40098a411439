#include "server/sequencer/retry_table.h"

#include <algorithm>

#include "base/record/assert.h"

namespace kestrel::sequencer {
namespace {

/// At a limit, one such part of the largest holding goes at once.
constexpr std::size_t kShedParts = 32;

std::size_t cost_of(const KeptReceipt& receipt) {
  constexpr std::size_t kBookkeepingBytes = 48;
  return receipt.bytes.size() + kBookkeepingBytes + (receipt.digest == 0 ? 0 : sizeof receipt.digest);
}

/// Changes how much a publisher holds, and its place in the ranking. One that holds nothing has none.
void set_held(auto& ranking, PublisherId publisher, std::size_t& held, std::size_t amount) {
  ranking.erase({held, publisher});
  held = amount;
  if (held > 0) ranking.emplace(held, publisher);
}

}  // namespace

std::optional<std::uint64_t> RetryTable::last(const RunName& run) const {
  const auto found = runs_.find(run);
  if (found == runs_.end()) return std::nullopt;
  return found->second.last;
}

bool RetryTable::is_self_chosen(const RunName& run) const {
  const auto found = runs_.find(run);
  return found != runs_.end() && found->second.self_chosen;
}

bool RetryTable::committed(const RetryKey& key) const {
  return key.sequence > 0 && key.sequence <= last(key.run).value_or(0);
}

bool RetryTable::conflicts(const RetryKey& key) const {
  return known_to_differ(digest(key).value_or(0), key.digest);
}

std::optional<BatchDigest> RetryTable::digest(const RetryKey& key) const {
  if (const KeptReceipt* kept = find(key)) return kept->digest;
  if (!committed(key)) return std::nullopt;
  const Run& run = runs_.at(key.run);
  const std::uint64_t back = run.last - key.sequence - run.receipts.size();
  return back < run.digests.size() ? std::optional(run.digests[run.digests.size() - 1 - back]) : std::nullopt;
}

const Bytes* RetryTable::receipt(const RetryKey& key) const {
  const KeptReceipt* kept = find(key);
  return kept == nullptr ? nullptr : &kept->bytes;
}

const KeptReceipt* RetryTable::find(const RetryKey& key) const {
  const auto found = runs_.find(key.run);
  if (found == runs_.end() || key.sequence > found->second.last) return nullptr;
  const ReceiptQueue& receipts = found->second.receipts;
  const std::uint64_t back = found->second.last - key.sequence;
  return back < receipts.size() ? &receipts[receipts.size() - 1 - back] : nullptr;
}

void RetryTable::remember(const RetryKey& key, const Bytes& receipt) {
  ++uses_;
  auto run = runs_.find(key.run);
  if (run == runs_.end()) run = insert(key.run, {.self_chosen = key.self_chosen, .used_at = uses_});
  if (key.sequence > 0) {
    advance(*run, key.sequence);
    add_receipt(*run, {receipt, uses_, key.digest});
  }
  if (run->second.receipts.size() > kMostReceiptsInRun) drop_oldest_receipt(*run);
  if (runs_.size() > kMostRuns) forget_idlest_run();
  while (bytes_ > kMostBytes) shed_receipts();
  while (digests_ > kMostDigests) {
    const auto& [count, name] = *by_digests_.rbegin();
    drop_digests(*runs_.find(name), 1 + count / kShedParts);
  }
}

RetryTable::ByAge& RetryTable::kind_of(const Runs::value_type& run) {
  auto& kinds = holdings_[run.first.publisher].by_last_use;
  // Self-chosen names are of one kind, so that an older release's entries drop what they dropped there.
  return run.second.self_chosen || run.second.last >= kinds.size() ? kinds.back() : kinds.at(run.second.last);
}

RetryTable::Runs::iterator RetryTable::insert(RunName name, Run run) {
  const auto [added, is_new] = runs_.emplace(std::move(name), std::move(run));
  KESTREL_ASSERT(is_new);
  kind_of(*added).emplace(added->second.used_at, added->first.id);
  Holding& holding = holdings_.at(added->first.publisher);
  set_held(by_runs_, added->first.publisher, holding.runs, holding.runs + 1);
  return added;
}

void RetryTable::advance(Runs::value_type& run, std::uint64_t sequence) {
  // In an older release's entries, a name that was forgotten may start again.
  if (sequence != run.second.last + 1) drop_batches(run);
  ByAge::node_type node = kind_of(run).extract({run.second.used_at, run.first.id});
  run.second.last = sequence;
  node.value().first = run.second.used_at = uses_;
  kind_of(run).insert(std::move(node));
}

void RetryTable::add_receipt(Runs::value_type& run, KeptReceipt receipt) {
  Holding& holding = holdings_.at(run.first.publisher);
  if (run.second.receipts.empty()) holding.by_oldest_receipt.emplace(receipt.place, run.first.id);
  set_held(by_bytes_, run.first.publisher, holding.bytes, holding.bytes + cost_of(receipt));
  bytes_ += cost_of(receipt);
  run.second.receipts.push_back(std::move(receipt));
}

void RetryTable::drop_oldest_receipt(Runs::value_type& run) {
  ReceiptQueue& receipts = run.second.receipts;
  KESTREL_ASSERT(!receipts.empty());
  Holding& holding = holdings_.at(run.first.publisher);
  set_held(by_bytes_, run.first.publisher, holding.bytes, holding.bytes - cost_of(receipts[0]));
  bytes_ -= cost_of(receipts[0]);
  ByAge::node_type node = holding.by_oldest_receipt.extract({receipts[0].place, run.first.id});
  add_digest(run, receipts[0].digest);
  receipts.pop_front();
  if (receipts.empty()) return;
  node.value().first = receipts[0].place;
  holding.by_oldest_receipt.insert(std::move(node));
}

void RetryTable::add_digest(Runs::value_type& run, BatchDigest digest) {
  by_digests_.erase({run.second.digests.size(), run.first});
  run.second.digests.push_back(digest);
  ++digests_;
  by_digests_.emplace(run.second.digests.size(), run.first);
}

void RetryTable::drop_digests(Runs::value_type& run, std::size_t count) {
  auto& digests = run.second.digests;
  by_digests_.erase({digests.size(), run.first});
  for (digests_ -= count; count > 0; --count) digests.pop_front();
  if (!digests.empty()) by_digests_.emplace(digests.size(), run.first);
}

void RetryTable::drop_batches(Runs::value_type& run) {
  while (!run.second.receipts.empty()) drop_oldest_receipt(run);
  drop_digests(run, run.second.digests.size());
}

void RetryTable::forget(const RunName& name) {
  const auto run = runs_.find(name);
  if (run == runs_.end()) return;
  drop_batches(*run);
  kind_of(*run).erase({run->second.used_at, name.id});
  runs_.erase(run);
  Holding& holding = holdings_.at(name.publisher);
  set_held(by_runs_, name.publisher, holding.runs, holding.runs - 1);
  if (holding.runs == 0) holdings_.erase(name.publisher);
}

void RetryTable::forget_idlest_run() {
  const PublisherId publisher = by_runs_.rbegin()->second;
  const ByAge& kind = *std::ranges::max_element(holdings_.at(publisher).by_last_use, {}, &ByAge::size);
  forget({publisher, kind.begin()->second});
}

void RetryTable::shed_receipts() {
  const PublisherId publisher = by_bytes_.rbegin()->second;
  const Holding& holding = holdings_.at(publisher);
  for (const std::size_t most = bytes_ - holding.bytes / kShedParts; bytes_ >= most;)
    drop_oldest_receipt(*runs_.find({publisher, holding.by_oldest_receipt.begin()->second}));
}

void RetryTable::write(Writer& out) const {
  out.varint(uses_);
  out.varint(runs_.size());
  for (const auto& [name, run] : runs_) {
    write_run_name(out, name);
    out.varint(run.self_chosen ? 1 : 0);
    out.varint(run.last);
    out.varint(run.used_at);
    out.varint(run.receipts.size());
    for (std::size_t at = 0; at < run.receipts.size(); ++at) {
      out.varint(run.used_at - run.receipts[at].place);
      out.sized(run.receipts[at].bytes);
      out.fixed(run.receipts[at].digest);
    }
    out.varint(run.digests.size());
    for (std::size_t at = 0; at < run.digests.size(); ++at) out.fixed(run.digests[at]);
  }
}

RetryTable RetryTable::read(Reader& in, std::uint8_t format) {
  RetryTable table;
  table.uses_ = in.varint();
  for (auto left = in.bounded(kMostRuns); left > 0; --left) table.read_run(in, format);
  return table;
}

void RetryTable::read_run(Reader& in, std::uint8_t format) {
  const bool has_runs = format >= 5;
  const bool has_digests = format >= 4;
  const bool has_places = format >= 3;
  RunName name = has_runs ? read_run_name(in) : read_self_chosen_name(in);
  if (runs_.contains(name)) throw FormatError("a run is stored twice");
  Runs::value_type& run =
      *insert(std::move(name),
              {.self_chosen = !has_runs || in.bounded(1) == 1, .last = in.varint(), .used_at = in.varint()});
  for (auto left = in.bounded(kMostReceiptsInRun); left > 0; --left) {
    const std::uint64_t back = has_places ? in.varint() : left - 1;
    const ByteView receipt = in.sized();
    const BatchDigest digest = has_digests ? in.fixed<BatchDigest>() : 0;
    const bool of_number_zero = left > run.second.last;
    if (!of_number_zero)
      add_receipt(run, {{receipt.begin(), receipt.end()}, run.second.used_at - back, digest});
  }
  for (auto left = format >= 6 ? in.bounded(kMostDigests) : 0; left > 0; --left)
    add_digest(run, in.fixed<BatchDigest>());
  if (has_runs) return;
  // The name's first number, and the digests of its numbers 0 and 1.
  if (has_places) in.varint();
  if (has_digests) in.raw(2 * sizeof(BatchDigest));
}

}  // namespace kestrel::sequencer
