#include "server/node/state_machine.h"

#include "format/report_codec/change_codec.h"

namespace kestrel::node {

void StateMachine::clear() {
  transmitter_.detach();
  const std::scoped_lock lock(store_mutex_);
  state_.reset();
}

void StateMachine::install(checkpoint::Checkpoint checkpoint) {
  clear();
  server_state_ = sequencer::decode_server_state(checkpoint.server_state);
  checkpoint.server_state = Bytes();
  {
    const std::scoped_lock lock(store_mutex_);
    state_ = std::make_unique<checkpoint::Checkpoint>(std::move(checkpoint));
  }
  base_ = version();
  publish_schema();
  transmitter_.attach(lineage(), store());
}

void StateMachine::apply(const sequencer::Entry& entry, Instant alive_at) {
  report_codec::decode_changes(entry.schema ? *entry.schema : store().schema(), entry.commit.changes,
                               changes_);
  Replaced replaced;
  {
    const std::scoped_lock lock(store_mutex_);
    transmitter_.with_broadcaster([&](broadcast::Broadcaster& broadcaster) {
      if (entry.schema) state_->store.extend_schema(*entry.schema);
      replaced = state_->store.apply(changes_, for_each_);
      broadcaster.committed(entry.commit, changes_, replaced, alive_at, for_each_);
    });
  }
  transmitter_.wake();
  if (entry.schema) publish_schema();
  state_->time = entry.commit.time;
  server_state_.apply(entry);
}

checkpoint::Checkpoint StateMachine::snapshot() const {
  checkpoint::Checkpoint checkpoint = *state_;
  checkpoint.server_state = sequencer::encode_server_state(server_state_);
  return checkpoint;
}

void StateMachine::read(const std::function<void(const store::Store*)>& reader) const {
  const std::shared_lock lock(store_mutex_);
  reader(state_ ? &state_->store : nullptr);
}

std::shared_ptr<const Schema> StateMachine::schema() const {
  const std::scoped_lock lock(schema_mutex_);
  return schema_;
}

void StateMachine::publish_schema() {
  const std::scoped_lock lock(schema_mutex_);
  schema_ = std::make_shared<const Schema>(store().schema());
}

}  // namespace kestrel::node
