// A broadcaster for each of several channels, and a terminal that hears each over a carrier of its own.
#pragma once

#include "server/seats/air_cipher.h"
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {

/// Channel 1 has the keys under "B:", channel 2 those under "D:", and channel 0 the rest, under "A:", "C:"
/// and "E:". Every version sets the bid of each letter's first keys to its own number, so any mix shows.
class ChannelRig {
 public:
  static constexpr std::string_view kLetters = "ABCDE";
  static constexpr std::size_t kTicking = 3;

  struct Carrier {
    Duration delay{};
    double loss = 0.01;
    std::multimap<Instant, Bytes> in_flight;
  };

  static std::string key(char letter, std::size_t number) { return fmt::format("{}:{:05}", letter, number); }

  explicit ChannelRig(std::size_t records_of_letter = 300, std::size_t name_bytes = 8) {
    schema_.channels = {{"rest", "bonds", "derivatives"}, {{"B:", 1}, {"D:", 2}}};
    std::array builders{store::StoreBuilder(schema_), store::StoreBuilder(schema_),
                        store::StoreBuilder(schema_)};
    for (const char letter : kLetters) {
      const ChannelIndex channel = KeyRouter(schema_.channels).channel_of(key(letter, 0));
      for (std::size_t number = 0; number < records_of_letter; ++number) {
        const Row row{key(letter, number), std::int64_t{0}, Value(), noise(random_, name_bytes)};
        builders[channel].add(rows_[key(letter, number)][0] = row);
      }
    }
    for (store::StoreBuilder& builder : builders) stores_.push_back(builder.finish());
    start_broadcasters();
    power_on();
  }

  void hear_only(std::initializer_list<ChannelIndex> channels) {
    settings.channels = {};
    for (const ChannelIndex channel : channels) settings.channels.add(channel);
    settings.hears_all = false;
    power_on();
  }

  void power_on() { terminal = std::make_unique<core::TerminalCore>(settings, remembered_, now, wall()); }
  [[nodiscard]] FeedTime wall() const { return FeedTime(now.time_since_epoch() + 500'000h); }
  [[nodiscard]] Version version() const { return stores_.front().version(); }
  [[nodiscard]] core::CoreStatus status() const { return terminal->status(now); }
  [[nodiscard]] core::CoreChannelStatus status(ChannelIndex channel) const {
    return terminal->channel_statuses(now).at(channel);
  }

  /// As after a takeover by a server that has overheard nothing, so that every stream is a new one.
  void start_broadcasters() {
    broadcasters_.clear();
    ++epoch_;
    for (const ChannelIndex channel : schema_.channels.all()) {
      broadcast::AirSettings air{.rate_bits_per_second = 2'000'000,
                                 .terminal_cache_bytes = settings.cache_bytes};
      air.channel = channel;
      auto& broadcaster =
          broadcasters_.emplace_back(Rig::kFeed, 1, signing_key(1), air, stores_[channel], at_once);
      broadcaster.continue_as({.rank = {1, 1}, .name = Rig::kLineageName});
      broadcaster.take_over(epoch_, version(), now);
    }
  }

  void change_key(ChannelIndex channel, std::uint32_t serial) {
    broadcasters_[channel].change_key(signing_key(serial));
  }

  void run(Duration span) {
    for (const Instant end = now + span; now < end;) {
      now += 5ms;
      if (now - last_commit_ >= broadcasters_.front().report_interval() && commits) tick();
      for (const ChannelIndex channel : schema_.channels.all()) carry(channel);
      terminal->advance(now);
      if (const auto due = terminal->to_remember(now, wall())) terminal->saved(remembered_ = *due);
    }
  }

  /// Waits for an answer, and checks every value against the model.
  std::optional<core::CoreAnswer> await(core::ReadId read, Duration most = 20s) {
    std::optional<core::CoreAnswer> answer = run_until_answered(*this, read, most, 5ms);
    if (answer) check(*answer);
    return answer;
  }

  std::optional<core::CoreAnswer> read(const core::Query& query, Duration most = 20s) {
    const core::ReadId id = terminal->open(query);
    std::optional<core::CoreAnswer> answer = await(id, most);
    terminal->close(id);
    return answer;
  }

  void commit(const std::vector<Command>& commands) {
    const KeyRouter router(schema_.channels);
    const KeyRouter filled(schema_.channels, KeyRoute::kFilling);
    for (const Command& command : commands) note(command);
    for (const ChannelIndex channel : schema_.channels.all()) {
      Batch batch;
      std::ranges::copy_if(commands, std::back_inserter(batch.commands), [&](const Command& command) {
        return router.channel_of(command.key) == channel || filled.channel_of(command.key) == channel;
      });
      commit_to(stores_[channel], broadcasters_[channel], batch, now, wall());
    }
    last_commit_ = now;
  }

  /// Gives a channel the keys under a prefix from the next version on. The old one keeps outdated copies.
  void move(const std::string& prefix, ChannelIndex channel) {
    route({prefix, channel, schema_.version + 1});
    copy(prefix);
  }

  /// The same as a split does it: for that long, both channels carry the keys.
  void split(const std::string& prefix, ChannelIndex channel, Duration filling) {
    route({prefix, channel, KeyRoute::kFilling});
    copy(prefix);
    run(filling);
    schema_.channels.routes.pop_back();
    route({prefix, channel, schema_.version + 1});
  }

  void route(const KeyRoute& added) {
    schema_.channels.routes.push_back(added);
    ++schema_.version;
    for (store::Store& store : stores_) store.extend_schema(schema_);
  }

  void copy(const std::string& prefix) {
    std::vector<Command> copies;
    for (const auto& [name, rows] : rows_) {
      const Row& row = rows.rbegin()->second;
      if (name.starts_with(prefix))
        copies.push_back({Command::Kind::kSet, name, {{kBid, row[kBid]}, {kName, row[kName]}}});
    }
    commit(copies);
  }

  const wire::KeySeed root{1};
  Instant now{1000s};
  core::CoreSettings settings{
      .feed = Rig::kFeed, .root_key = wire::public_key_of(root), .cache_bytes = 4'000'000};
  std::unique_ptr<core::TerminalCore> terminal;
  std::array<Carrier, 3> carriers;
  std::optional<seats::AirCipher> cipher;
  bool commits = true;
  core::Pending pending;

  [[nodiscard]] wire::SigningKey signing_key(std::uint32_t serial) const {
    return wire::certify(root, Rig::kFeed, wire::KeySeed{2, static_cast<std::uint8_t>(serial)}, serial);
  }

 private:
  void tick() {
    std::vector<Command> commands;
    for (const char letter : kLetters) {
      for (std::size_t number = 0; number < kTicking; ++number)
        commands.push_back(set_bid(key(letter, number), static_cast<std::int64_t>(version() + 1)));
    }
    commit(commands);
  }

  void note(const Command& command) {
    Row row = row_at(command.key, version());
    if (row.empty()) row = {command.key, Value(), Value(), Value()};
    for (const auto& [field, value] : command.fields) row[field] = value;
    rows_[command.key][version() + 1] = command.kind == Command::Kind::kDelete ? Row() : row;
  }

  void carry(ChannelIndex channel) {
    Carrier& carrier = carriers[channel];
    std::vector<Bytes> datagrams;
    broadcasters_[channel].poll(now, datagrams);
    if (cipher) cipher->encipher(datagrams);
    if (cipher) cipher->add_keys({.epoch = epoch_, .lineage = 1}, {channel, 2'000'000}, now, datagrams);
    for (Bytes& datagram : datagrams) {
      if (!std::bernoulli_distribution(carrier.loss)(random_))
        carrier.in_flight.emplace(now + carrier.delay, std::move(datagram));
    }
    while (!carrier.in_flight.empty() && carrier.in_flight.begin()->first <= now)
      terminal->receive(carrier.in_flight.extract(carrier.in_flight.begin()).mapped(), now);
  }

  /// Empty if the key was absent.
  [[nodiscard]] Row row_at(const std::string& name, Version at) const {
    const auto rows = rows_.find(name);
    if (rows == rows_.end() || rows->second.begin()->first > at) return {};
    return std::prev(rows->second.upper_bound(at))->second;
  }

  void check(const core::CoreAnswer& answer) const {
    ASSERT_EQ(status().contradictions, 0U);
    for (std::size_t at = 0; at < answer.table.rows(); ++at) {
      if (answer.table.status(at) == KeyStatus::kNotHeard) continue;
      if (cipher && answer.table.status(at) == KeyStatus::kNotEntitled) continue;
      const std::string name(answer.table.key(at));
      const Row row = row_at(name, answer.version);
      ASSERT_EQ(!row.empty(), answer.table.present(at)) << name;
      for (std::size_t column = 0; column < answer.fields.size() && !row.empty(); ++column)
        ASSERT_EQ(row[answer.fields[column]], core::value_of(answer.table, at, column)) << name;
    }
  }

  Schema schema_ = quote_schema();
  std::deque<store::Store> stores_;
  std::deque<broadcast::Broadcaster> broadcasters_;
  Epoch epoch_ = 0;
  core::Remembered remembered_;
  std::mt19937_64 random_{1};  // NOLINT(cert-*): tests must repeat
  Instant last_commit_;
  std::map<std::string, std::map<Version, Row>> rows_;  ///< From each version that named the key on.
};

}  // namespace kestrel::terminal_testing
