#include "server/replica.h"

#include "codec/change_codec.h"

namespace kestrel::server {
namespace {

constexpr std::uint8_t kServerStateFormat = 1;

}  // namespace

void Replica::clear() {
  transmitter_.detach();
  const std::scoped_lock lock(store_mutex_);
  state_.reset();
}

void Replica::install(Checkpoint checkpoint) {
  clear();
  retries_ = {};
  silent_publishers_.clear();
  if (Reader in(checkpoint.server_state); !in.done()) {
    if (in.fixed<std::uint8_t>() != kServerStateFormat) throw FormatError("a later release wrote it");
    retries_ = RetryTable::read(in);
    for (auto left = in.bounded(in.remaining()); left > 0; --left) silent_publishers_.emplace_back(in.text());
  }
  checkpoint.server_state = Bytes();
  {
    const std::scoped_lock lock(store_mutex_);
    state_ = std::make_unique<Checkpoint>(std::move(checkpoint));
  }
  base_ = version();
  publish_schema();
  transmitter_.attach(lineage(), store());
}

void Replica::apply(const Entry& entry, Instant alive_at) {
  decode_changes(entry.schema ? *entry.schema : store().schema(), entry.commit.changes, changes_);
  Replaced replaced;
  {
    const std::scoped_lock lock(store_mutex_);
    transmitter_.with_broadcaster([&](Broadcaster& broadcaster) {
      if (entry.schema) state_->store.extend_schema(*entry.schema);
      replaced = state_->store.apply(changes_, for_each_);
      broadcaster.committed(entry.commit, changes_, replaced, alive_at, for_each_);
    });
  }
  transmitter_.wake();
  if (entry.schema) publish_schema();
  state_->time = entry.commit.time;
  silent_publishers_ = entry.commit.silent_publishers;
  for (const Outcome& outcome : entry.outcomes) {
    if (outcome.remember) retries_.remember(*outcome.remember, outcome.receipt);
  }
}

Checkpoint Replica::snapshot() const {
  Checkpoint checkpoint = *state_;
  Writer out(checkpoint.server_state);
  out.fixed(kServerStateFormat);
  retries_.write(out);
  out.varint(silent_publishers_.size());
  for (const std::string& name : silent_publishers_) out.text(name);
  return checkpoint;
}

void Replica::read(const std::function<void(const Store*)>& reader) const {
  const std::shared_lock lock(store_mutex_);
  reader(state_ ? &state_->store : nullptr);
}

std::shared_ptr<const Schema> Replica::schema() const {
  const std::scoped_lock lock(schema_mutex_);
  return schema_;
}

void Replica::publish_schema() {
  const std::scoped_lock lock(schema_mutex_);
  schema_ = std::make_shared<const Schema>(store().schema());
}

}  // namespace kestrel::server
