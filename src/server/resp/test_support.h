// A feed for tests, which commits only when told to.
#pragma once

#include <algorithm>
#include <deque>

#include "server/publishers/access.h"
#include "server/resp/session.h"
#include "server/store/planner.h"

namespace kestrel::resp {

inline PublisherAccount account(const std::string& name, std::string_view credential,
                                publishers::Rights rights = {}) {
  return publishers::account_of(first_id_of(name), {.name = name, .rights = std::move(rights)},
                                publishers::hash_of(0, credential));
}

class ManualFeed : public FeedService {
 public:
  [[nodiscard]] std::shared_ptr<const Schema> schema() const override { return starting ? nullptr : schema_; }
  [[nodiscard]] std::uint64_t air_bits_per_second() const override { return 1'000'000; }
  [[nodiscard]] std::uint64_t lapses() const override { return lapse_count; }
  [[nodiscard]] Instant last_lapse() const override { return lapsed_at; }
  [[nodiscard]] publishers::Pace pace() const override { return recent_pace; }
  [[nodiscard]] Duration commit_time() const override { return recent_commit_time; }
  std::unique_ptr<PublishStream> open_stream(ClosedTest /*closed*/) override {
    return std::make_unique<Stream>(*this);
  }
  void read(std::function<void(const store::ChannelStores*)> reader) override {
    readers.push_back(std::move(reader));
  }
  [[nodiscard]] const loads::LoadState& loads() const override { return load_state; }
  void show_life(Batch ping) override { pings.push_back(std::move(ping)); }

  /// Makes one version of the waiting batches. Any in `outcomes` meet those instead, oldest first.
  void commit() {
    store::Planner planner(store);
    std::uint32_t position = 0;
    waiting_commands = 0;
    for (auto& [batch, done] : std::exchange(waiting, {})) {
      if (outcomes.empty()) {
        done(planned(planner, batch, position++));
      } else {
        done({outcomes.front(), "as arranged"});
        outcomes.pop_front();
      }
    }
    store.apply(kRestChannel, planner.plan().changes);
  }

  /// As when this server applies a later schema.
  void add_field(const std::string& name, FieldType type, const std::string& import = {}) {
    Schema later = store.schema();
    ++later.version;
    later.groups.push_back({static_cast<FieldIndex>(later.fields.size())});
    later.fields.push_back({.name = name, .type = type});
    later.import = import;
    store.extend_schema(later);
    schema_ = std::make_shared<Schema>(store.schema());
  }

  void serve_reads() {
    for (const auto& reader : std::exchange(readers, {})) reader(vouches ? &store : nullptr);
  }

  store::ChannelStores store{
      store::Store(schema_from_json(R"({"key": "symbol", "fields": [{"name": "symbol", "type": "text"},
      {"name": "bid", "type": "decimal", "scale": 2}, {"name": "name", "type": "text"},
      {"name": "blob", "type": "bytes"}]})"))};
  std::vector<std::pair<Batch, std::function<void(Receipt)>>> waiting;
  std::vector<std::function<void(const store::ChannelStores*)>> readers;
  std::deque<Receipt::Status> outcomes;
  std::vector<Batch> pings;
  std::size_t waiting_commands = 0;
  std::size_t reads_in_batches = 0;
  std::uint64_t lapse_count = 0;
  Instant lapsed_at;
  publishers::Pace recent_pace;
  Duration recent_commit_time{};
  bool hurried = false;
  bool starting = false;
  bool vouches = true;
  loads::LoadState load_state;

 private:
  class Stream : public PublishStream {
   public:
    explicit Stream(ManualFeed& feed) : feed_(feed) {}
    void submit(Batch batch, std::function<void(Receipt)> done) override {
      feed_.reads_in_batches += batch.commands.reads();
      feed_.waiting_commands += batch.commands.size();
      feed_.waiting.emplace_back(std::move(batch), std::move(done));
    }
    void hurry() override { feed_.hurried = true; }

   private:
    ManualFeed& feed_;
  };

  Receipt planned(store::Planner& planner, const Batch& batch, std::uint32_t position) const {
    try {
      Receipt receipt{Receipt::Status::kAcknowledged, "", store.version() + 1, position, planner.add(batch)};
      if (batch.opens_run) receipt.run = std::to_string(receipt.version) + "-" + std::to_string(position);
      return receipt;
    } catch (const InputError& error) {
      return {Receipt::Status::kRejected, error.what()};
    }
  }

  std::shared_ptr<const Schema> schema_ = std::make_shared<Schema>(store.schema());
};

/// Everything that the session says to `input` once the feed has done all its work, with spaces for line
/// ends.
inline std::string converse(ManualFeed& feed, Session& session, std::string_view input) {
  std::string output;
  if (session.wants_input()) session.receive(input);
  for (bool busy = true; busy;) {
    session.advance();
    const std::string said = session.take_output();
    output += said;
    busy = !said.empty() || !feed.waiting.empty() || !feed.readers.empty();
    if (!feed.waiting.empty()) feed.commit();
    feed.serve_reads();
  }
  std::erase(output, '\r');
  std::ranges::replace(output, '\n', ' ');
  return output;
}

}  // namespace kestrel::resp
