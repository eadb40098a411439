#include "server/engine/state_machine.h"

#include "base/record/assert.h"
#include "server/store/sharing.h"

namespace kestrel::engine {

void StateMachine::clear() {
  transmitter_.detach();
  const std::scoped_lock lock(store_mutex_);
  state_.reset();
}

void StateMachine::install(checkpoint::Checkpoint checkpoint) {
  clear();
  auto state = std::make_unique<sequencer::CommittedState>(std::move(checkpoint), for_each_);
  {
    const std::scoped_lock lock(store_mutex_);
    state_ = std::move(state);
  }
  base_ = version();
  publish_schema();
  transmitter_.attach(lineage(), store());
}

void StateMachine::continue_as(const Descent& descent) {
  state_->continue_as(descent.rank.lineage);
  transmitter_.with_multiplex([&](broadcast::Multiplex& multiplex) { multiplex.continue_as(descent); });
}

void StateMachine::apply(const sequencer::Entry& entry, Instant alive_at, std::vector<Changes> decoded) {
  KESTREL_ASSERT(entry.lineage == lineage());
  state_->apply(
      entry,
      [&](std::span<const Changes> changes, const auto& write) {
        std::vector<Replaced> replaced;  // Freed outside the locks.
        const std::scoped_lock lock(store_mutex_);
        transmitter_.commit(entry.change_bytes(), [&](broadcast::Multiplex& multiplex) {
          replaced = write();
          // A version that adds a channel tells them in order.
          const std::size_t updates = entry.schema ? 0 : entry.change_bytes() / store::kUsualBytesInUpdate;
          store::share_channels(for_each_, updates, store().channels(), [&](ChannelIndex channel) {
            multiplex.committed(channel, entry.commit_of(channel), changes[channel], replaced[channel],
                                alive_at, for_each_);
            multiplex[channel].keep_bookmark(entry.channels[channel].bookmark);
          });
        });
      },
      std::move(decoded));
  if (entry.schema) publish_schema();
}

void StateMachine::read(const std::function<void(const store::ChannelStores*)>& reader) const {
  const std::shared_lock lock(store_mutex_);
  reader(state_ ? &store() : nullptr);
}

std::shared_ptr<const Schema> StateMachine::schema() const {
  const std::scoped_lock lock(schema_mutex_);
  return schema_;
}

void StateMachine::publish_schema() {
  const std::scoped_lock lock(schema_mutex_);
  schema_ = std::make_shared<const Schema>(store().schema());
}

}  // namespace kestrel::engine
