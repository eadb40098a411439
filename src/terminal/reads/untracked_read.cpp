#include "terminal/reads/untracked_read.h"

#include "terminal/reads/key_order.h"

namespace kestrel::core {

// In key order, neighbours share pages.
UntrackedRead::UntrackedRead(Query asked) : Read(std::move(asked)), order_(key_order(query().keys)) {
  const std::vector<std::string>& keys = query().keys;
  keys_.reserve(keys.size());
  for (const std::uint32_t place : order_) keys_.emplace_back(keys[place]);
}

BySection<Version> UntrackedRead::wanted_versions(const LocalCache& cache) const {
  return {pinned_.value_or(cache.ring(kFirstSection).head()),
          pinned_.value_or(cache.ring(kOtherSection).head())};
}

void UntrackedRead::take(const LocalCache& cache, std::size_t batch) {
  const std::size_t first = batch * records_at_once();
  const std::span keys = std::span(keys_).subspan(first, std::min(records_at_once(), keys_.size() - first));
  std::vector<KeyPlace> hints(query().places.empty() ? 0 : keys.size());
  for (std::size_t at = 0; at < hints.size(); ++at) hints[at] = query().places[order_[first + at]];
  batches_[batch] = CopiedRecords::take(cache, keys, hints, choice()->groups, wanted_versions(cache));
  gave_up_ = !batches_[batch];
}

bool UntrackedRead::work(LocalCache& cache) {
  if (!refusal().empty() || gave_up_) return false;
  if (!has_fields() || choice()->schema != cache.schema()) {
    batches_.clear();
    if (!choose_fields(cache)) return false;
    batches_.resize((keys_.size() + records_at_once() - 1) / records_at_once());
  }
  const BySection<Version> versions = wanted_versions(cache);
  // While a gap is repaired, the other section may not have reached a snapshot's version.
  gave_up_ = choice()->needs_other_section() && versions[kOtherSection] > cache.ring(kOtherSection).head();
  if (gave_up_) return false;
  for (std::optional<CopiedRecords>& batch : batches_) {
    if (batch && !batch->is_at(versions) && !batch->move_to(cache, versions)) batch.reset();
  }
  const auto next = std::ranges::find(batches_, false, &std::optional<CopiedRecords>::has_value);
  if (next == batches_.end()) return false;
  take(cache, next - batches_.begin());
  // A caller who wants places beside values means to ask again, for less if this is not cached. But a page
  // that is only ahead of the reports is worth waiting for.
  const bool can_ask_for_less = query().wants_places && !query().pin && !choice()->fields.empty();
  if (gave_up_ && can_ask_for_less && cache.policy().lacks_pages(choice()->groups)) {
    gave_up_ = false;
    refuse(cache, "some of its records are not cached");
    return false;
  }
  return !gave_up_ && !in_hand(cache);
}

void UntrackedRead::detach(LocalCache* /*cache*/) {
  batches_.clear();
  forget_fields();
}

bool UntrackedRead::in_hand(LocalCache& cache) {
  const BySection<Version> versions = wanted_versions(cache);
  return has_fields() && refusal().empty() && !gave_up_ &&
         std::ranges::all_of(batches_, [&](const auto& batch) { return batch && batch->is_at(versions); });
}

Shortfall UntrackedRead::shortfall() const {
  const std::size_t taken = std::ranges::count(batches_, true, &std::optional<CopiedRecords>::has_value);
  return {.records_held = taken == 0 ? 0 : std::min(taken * records_at_once(), keys_.size()),
          .records_wanted = keys_.size()};
}

void UntrackedRead::write_records(const Layout& layout, AnswerRoom& room, CoreAnswer& answer) const {
  const std::size_t columns = choice()->fields.size();
  if (room.rows_of(keys_.size(), columns) < keys_.size()) return room.overflow();
  answer.table = {keys_.size(), columns};
  const std::size_t in_batch = records_at_once();
  for (std::size_t at = 0; at < order_.size() && !room.is_full(); ++at) {
    batches_[at / in_batch].value().write(layout, *choice(), at % in_batch, answer.table, order_[at]);
    room.take(answer.table, order_[at]);
  }
}

std::vector<std::optional<RecordId>> UntrackedRead::ids() const {
  std::vector<std::optional<RecordId>> ids(order_.size());
  for (std::size_t at = 0; at < order_.size(); ++at)
    ids[order_[at]] = batches_[at / records_at_once()].value().id_of(at % records_at_once());
  return ids;
}

std::size_t UntrackedRead::memory_bytes() const {
  std::size_t bytes = 0;
  for (const std::optional<CopiedRecords>& batch : batches_) bytes += batch ? batch->memory_bytes() : 0;
  return bytes;
}

}  // namespace kestrel::core
