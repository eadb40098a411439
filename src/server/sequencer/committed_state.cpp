#include "server/sequencer/committed_state.h"

#include <set>

#include "base/record/assert.h"
#include "format/report_codec/flat_report.h"
#include "server/store/sharing.h"

namespace kestrel::sequencer {
namespace {

std::size_t updates_in(const Entry& entry) { return entry.change_bytes() / store::kUsualBytesInUpdate; }

/// A spare copy, or a record that only moves to another page, is among the removals too, and is still listed.
void forget_delisted(const FlatChanges& changes, const store::ChannelStores& store,
                     loads::KeyLedger& ledger) {
  for (const Row& row : changes.removed) {
    const auto& key = std::get<std::string>(row[kKeyField]);
    if (!store.has(key)) ledger.forget(loads::key_hash(key));
  }
}

void identify_owners(loads::Sources& sources, const ServerState& state) {
  sources.identify_owners([&](std::string_view name) { return state.controls.publishers.find(name); });
}

std::set<PublisherId> all_heirs_of(PublisherId forebear, const publishers::PublisherTable& table) {
  std::set<PublisherId> heirs;
  for (std::vector<PublisherId> waiting{forebear}; !waiting.empty();) {
    const auto row = table.rows.find(waiting.back());
    waiting.pop_back();
    if (row == table.rows.end()) continue;
    std::ranges::copy_if(row->second.heirs, std::back_inserter(waiting),
                         [&](PublisherId heir) { return heirs.insert(heir).second; });
  }
  return heirs;
}

void take_terms(loads::Streams& streams, const publishers::PublisherTable& table,
                const publishers::Silence& silence) {
  std::map<PublisherId, loads::StreamTerms> next;
  // Nothing is known of what the writer of a feed without publishers has done.
  if (table.is_open()) next[kAnonymous] = {.has_streamed = true};
  for (const auto& [id, row] : table.rows) {
    if (!row.removed())
      next[id] = {row.name, row.rights.key_prefixes, row.rights.fields, row.occasional,
                  silence.conduct_of(id).streams};
  }
  for (const auto& [id, row] : table.rows) {
    for (const PublisherId heir : all_heirs_of(id, table)) {
      if (const auto terms = next.find(heir); terms != next.end()) {
        terms->second.forebears.push_back(id);
        terms->second.has_streamed |= silence.conduct_of(id).streams;
      }
    }
  }
  streams.change_terms(std::move(next), [&](PublisherId id) { return table.rows.contains(id); });
}

/// `silence` is as the entry before leaves it.
void follow_publishers(loads::Streams& streams, const Entry& entry, const publishers::Silence& silence) {
  if (entry.controls) take_terms(streams, entry.controls->publishers, silence);
  for (const auto& [id, sign] : entry.signs_of_life) {
    if (sign.live && streams.terms.contains(id)) streams.terms[id].has_streamed = true;
  }
}

}  // namespace

CommittedState::CommittedState(checkpoint::Checkpoint checkpoint, ForEach for_each)
    : checkpoint_(std::move(checkpoint)),
      server_state_(decode_server_state(std::exchange(checkpoint_.server_state, {}))),
      for_each_(std::move(for_each)) {
  checkpoint_.loads.set_time(checkpoint_.time);
  take_terms(checkpoint_.loads.streams, server_state_.controls.publishers, server_state_.silence);
  identify_owners(checkpoint_.loads.sources, server_state_);
}

void CommittedState::apply(const Entry& entry, const AroundWrite& around, std::vector<FlatChanges> decoded) {
  stage(entry, std::move(decoded));
  if (around) {
    around(changes_, [&] { write(entry); });
  } else {
    write(entry);
  }
  server_state_.take_receipts(entry);
  conclude(entry);
}

void CommittedState::write_ahead(const Entry& entry, std::vector<FlatChanges> decoded) {
  KESTREL_ASSERT(!entry.schema);
  stage(entry, std::move(decoded));
  before_ = Before{.loads = checkpoint_.loads, .retries = server_state_.retries};
  for (const ChannelIndex channel : store().channels())
    before_->stores.emplace_back(store()[channel], changes_[channel]);
  write(entry);
  server_state_.take_receipts(entry);
}

void CommittedState::confirm(const Entry& entry,
                             const std::function<void(std::span<const FlatChanges>)>& tell) {
  KESTREL_ASSERT(before_);
  tell(changes_);
  before_.reset();
  conclude(entry);
}

void CommittedState::take_back() {
  Before before = std::exchange(before_, std::nullopt).value();
  for (const ChannelIndex channel : store().channels()) {
    before.stores[channel].take_back(checkpoint_.store, channel, changes_[channel], for_each_,
                                     past_of(channel));
  }
  checkpoint_.loads = std::move(before.loads);
  server_state_.retries = std::move(before.retries);
  changes_.clear();
}

void CommittedState::stage(const Entry& entry, std::vector<FlatChanges> decoded) {
  KESTREL_ASSERT(!before_);
  if (entry.commit.version != store().version() + 1) throw FormatError("a log entry is out of order");
  const Schema& schema = entry.schema ? *entry.schema : store().schema();
  if (entry.channels.size() != schema.channels.count())
    throw FormatError("a log entry has other channels than its schema");
  if (decoded.size() == entry.channels.size()) {
    changes_ = std::move(decoded);
    return;
  }
  changes_.resize(entry.channels.size());
  store::share_channels(for_each_, updates_in(entry), schema.channels.all(), [&](ChannelIndex channel) {
    report_codec::decode_report(schema, entry.channels[channel].changes, changes_[channel], for_each_);
  });
}

void CommittedState::write(const Entry& entry) {
  store::ChannelStores& store = checkpoint_.store;
  if (entry.schema) {
    part_from_snapshot();
    store.extend_schema(*entry.schema);
  }
  store::share_channels(for_each_, updates_in(entry), store.channels(), [&](ChannelIndex channel) {
    store.apply(channel, changes_[channel], for_each_, past_of(channel));
  });
  checkpoint_.loads.apply(entry.loads);
  follow_publishers(checkpoint_.loads.streams, entry, server_state_.silence);
  if (!entry.loads.ledger.sources.empty()) identify_owners(checkpoint_.loads.sources, server_state_);
  checkpoint_.loads.set_time(entry.commit.reading());
  for (const FlatChanges& each : changes_) forget_delisted(each, store, checkpoint_.loads.ledger);
}

void CommittedState::conclude(const Entry& entry) {
  KESTREL_ASSERT(store().version() == entry.commit.version);
  // The next version is decoded into the memory of the cells.
  for (FlatChanges& each : changes_)
    std::tie(each.keys, each.removed) = std::pair<Changes, std::vector<Row>>();
  checkpoint_.time = entry.commit.time;
  server_state_.apply_but_receipts(entry);
}

checkpoint::Checkpoint CommittedState::copy() const {
  KESTREL_ASSERT(!before_);
  checkpoint::Checkpoint copy = checkpoint_;
  copy.server_state = encode_server_state(server_state_);
  return copy;
}

checkpoint::Snapshot CommittedState::snapshot() {
  KESTREL_ASSERT(!before_);
  part_from_snapshot();
  checkpoint::Snapshot snapshot(checkpoint_);
  snapshot.encode_server_state = [state = server_state_] { return encode_server_state(state); };
  std::ranges::copy(snapshot.pages, snapshot_.begin());
  return snapshot;
}

store::PastVersion* CommittedState::past_of(ChannelIndex channel) {
  // Letting go last orders the reader's looks at the store before our changes. A weak pointer that has
  // expired does not.
  if (snapshot_[channel].use_count() == 1) snapshot_[channel].reset();
  return snapshot_[channel].get();
}

void CommittedState::part_from_snapshot() {
  for (std::shared_ptr<store::PastVersion>& pages : snapshot_) {
    if (const auto past = std::exchange(pages, nullptr)) past->part();
  }
}

}  // namespace kestrel::sequencer
