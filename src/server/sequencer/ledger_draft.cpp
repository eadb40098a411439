#include "server/sequencer/ledger_draft.h"

#include <algorithm>

namespace kestrel::sequencer {
namespace {

/// The batch's series alone, or none.
Listers listers_for(const Batch& batch) {
  const auto claim = std::ranges::find(batch.claims, KeyClaim::Kind::kFor, &KeyClaim::kind);
  return claim == batch.claims.end() ? Listers() : Listers{claim->series};
}

}  // namespace

LedgerDraft::Standing LedgerDraft::standing_of(std::string_view key) const {
  const std::uint64_t hash = loads::key_hash(key);
  const auto found = changed_.find(hash);
  if (found != changed_.end()) return found->second;
  const std::span<const SeriesId> listers = ledger_.listers_of(hash);
  return {store_.find(key).has_value(), {listers.begin(), listers.end()}};
}

std::optional<Batch> LedgerDraft::without_foreign_deletes(const Batch& batch) const {
  const Listers own = listers_for(batch);
  const auto is_foreign = [&](const Command& command) {
    return command.kind == Command::Kind::kDelete && standing_of(command.key).listers != own;
  };
  if (own.empty() || std::ranges::none_of(batch.commands, is_foreign)) return std::nullopt;
  Batch narrowed = batch;
  for (Command& command : narrowed.commands) {
    if (is_foreign(command)) command.kind = Command::Kind::kClear;  // It names no field.
  }
  return narrowed;
}

void LedgerDraft::take(const Batch& batch, std::span<const CommandResult> results) {
  const Listers own = listers_for(batch);
  for (std::size_t at = 0; at < results.size(); ++at) {
    if (const std::optional<bool> listed = results[at].listed)
      changed_[loads::key_hash(batch.commands[at].key)] = {*listed, *listed ? own : Listers()};
  }
  for (const KeyClaim& claim : batch.claims) {
    if (claim.kind == KeyClaim::Kind::kNote) {
      for (const std::string& prefix : claim.keys) notes_.push_back({claim.series, prefix, claim.note});
      continue;
    }
    has_claims_ = true;
    for (const std::string& key : claim.keys) {
      const Standing now = standing_of(key);
      if (now.listed) changed_[loads::key_hash(key)] = {true, loads::after_claim(now.listers, claim)};
    }
  }
}

loads::LedgerChanges LedgerDraft::changes() const {
  std::map<Listers, std::vector<std::uint64_t>> by_series;
  for (const auto& [hash, now] : changed_) {
    if (now.listed && !std::ranges::equal(now.listers, ledger_.listers_of(hash)))
      by_series[now.listers].push_back(hash);
  }
  // A claim starts the ledger, even if it gets no key.
  if (has_claims_ && !ledger_.started()) by_series.try_emplace(Listers());
  std::vector<LedgerChange> changes;
  changes.reserve(by_series.size());
  for (auto& [listers, hashes] : by_series) changes.push_back({listers, std::move(hashes)});
  return {std::move(changes), notes_};
}

}  // namespace kestrel::sequencer
