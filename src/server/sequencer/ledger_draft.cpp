#include "server/sequencer/ledger_draft.h"

#include <algorithm>

namespace kestrel::sequencer {
namespace {

SeriesId series_of_batch(const Batch& batch) {
  const auto claim = std::ranges::find_if(batch.claims, &KeyClaim::is_for_batch);
  return claim == batch.claims.end() ? kNoSeries : claim->series;
}

}  // namespace

LedgerDraft::Standing LedgerDraft::standing_of(std::string_view key) const {
  const std::uint64_t hash = loads::key_hash(key);
  const auto found = changed_.find(hash);
  return found != changed_.end() ? found->second
                                 : Standing{store_.find(key).has_value(), ledger_.series_of(hash)};
}

std::optional<Batch> LedgerDraft::without_foreign_deletes(const Batch& batch) const {
  const SeriesId series = series_of_batch(batch);
  const auto is_foreign = [&](const Command& command) {
    return command.kind == Command::Kind::kDelete && standing_of(command.key).series != series;
  };
  if (series == kNoSeries || std::ranges::none_of(batch.commands, is_foreign)) return std::nullopt;
  Batch narrowed = batch;
  for (Command& command : narrowed.commands) {
    if (is_foreign(command)) command.kind = Command::Kind::kClear;  // It names no field.
  }
  return narrowed;
}

void LedgerDraft::take(const Batch& batch, std::span<const CommandResult> results) {
  const SeriesId series = series_of_batch(batch);
  for (std::size_t at = 0; at < results.size(); ++at) {
    if (const std::optional<bool> listed = results[at].listed)
      changed_[loads::key_hash(batch.commands[at].key)] = {*listed, *listed ? series : kNoSeries};
  }
  for (const KeyClaim& claim : batch.claims) {
    has_claims_ = true;
    for (const std::string& key : claim.keys) {
      const Standing now = standing_of(key);
      if (now.listed && claim.from.value_or(now.series) == now.series)
        changed_[loads::key_hash(key)] = {true, claim.series};
    }
  }
}

std::vector<LedgerChange> LedgerDraft::changes() const {
  std::map<SeriesId, std::vector<std::uint64_t>> by_series;
  for (const auto& [hash, now] : changed_) {
    if (now.listed && now.series != ledger_.series_of(hash)) by_series[now.series].push_back(hash);
  }
  // A claim starts the ledger, even if it gets no key.
  if (has_claims_ && !ledger_.started()) by_series.try_emplace(kNoSeries);
  std::vector<LedgerChange> changes;
  changes.reserve(by_series.size());
  for (auto& [series, hashes] : by_series) changes.push_back({series, std::move(hashes)});
  return changes;
}

}  // namespace kestrel::sequencer
