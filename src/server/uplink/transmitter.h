// Shares the Multiplex between the thread that commits and the one that makes packets, and queues the
// packets for a third, which sends them. It owns no socket or thread.
//
// The first two hardly wait for each other. The thread that commits leaves each report in a tray, and then
// applies it to the store. The maker of packets airs it meanwhile, and leaves word of its progress in the
// tray. It locks the store only to plan and to pick pages, and skips both while a version is being applied,
// or has been written ahead of its commit.
#pragma once

#include "base/os/waits.h"
#include "server/broadcast/multiplex.h"
#include "server/uplink/commit_gate.h"
#include "server/uplink/send_queue.h"
#include "server/uplink/version_gap.h"

namespace kestrel::uplink {

/// What a server signs with, and how it uses the air.
struct AirSetup {
  wire::SigningKey key;
  broadcast::AirSettings settings;
};

/// Safe to call from any thread.
class Transmitter {
 public:
  using Send = std::function<void(std::vector<Bytes>)>;

  /// `slow_jobs` codes pages and trains models. `for_each` shares the work of a large version or a fast link.
  Transmitter(FeedId feed, AirSetup setup, Executor slow_jobs, std::function<Instant()> clock,
              ForEach for_each = nullptr);

  /// Fills the queue, and gives the time until it should be called again.
  Duration make_packets();
  /// Sends what is due from the queue, and gives the same. It is for one thread alone, and never waits for
  /// the Multiplex.
  Duration send_packets(const Send& send);
  /// These two are as SendQueue's.
  void leave_room(std::size_t bytes);
  bool take_news_of_drop();
  /// Notified when those are due sooner.
  os::Wakeup& making_wakeup() { return making_wakeup_; }
  os::Wakeup& sending_wakeup() { return sending_wakeup_; }

  /// Starts a new Multiplex on `stores`, which must outlive it.
  void attach(Lineage lineage, const store::ChannelStores& stores);
  void detach();

  /// Runs `action` while nothing else uses the Multiplex. Does nothing while none is attached. It
  /// waits while the stores are ahead of the log.
  void with_multiplex(const std::function<void(broadcast::Multiplex&)>& action);

  /// A version in the log, by channel.
  struct Committed {
    std::vector<Commit> commits;
    std::vector<ByteView> bookmarks;
    Instant alive_at;  ///< The lease runs from then.
  };
  /// Airs a version's reports at once, if they do not depend on its being applied. Call apply() next.
  void announce(const Committed& version);
  /// `write` moves the stores to that version.
  void apply(const Committed& version, std::span<const FlatChanges> changes,
             const std::function<void()>& write);
  /// `write` moves the stores to a version that has yet to commit. Nothing reads them for the air until
  /// release_stores(), which must follow apply() for that version, or take_back().
  void write_ahead(const std::function<void()>& write);
  /// `write` moves them to the last committed version again.
  void take_back(const std::function<void()>& write);
  void release_stores();
  /// Whoever else reads the stores needs a pass.
  CommitGate& gate() { return gate_; }
  /// What the next entry needs to know of the air.
  struct Room {
    ByChannel<Bytes> bookmarks;
    broadcast::LinkRoom reports;
  };
  /// For the thread that commits. It passes on what has been heard, as Broadcaster::heard takes it, and does
  /// not wait for packets to be made.
  Room room_for_entry(const ByChannel<Version>& heard, const ByChannel<Version>& newest = {});
  /// As the Multiplex's. A sender stops at once and its successor starts without a burst, so that the two
  /// together keep to the rate.
  /// A channel for which `heard` has no version goes on undisturbed.
  void take_over(Epoch epoch, const ByChannel<std::optional<Version>>& heard);
  void stand_down();
  /// Keeps a block for its channel's Broadcaster::overheard. It never waits for a version to be applied.
  void overhear(const wire::Block& block);
  /// Likewise keeps one monitor's word for Broadcaster::heard_rows.
  void heard_rows(std::vector<repair::HeardRows> streams);

  /// Takes the rate and the other air settings, and offers the signing key for use_offered_key.
  void reload(AirSetup setup);
  [[nodiscard]] broadcast::AirSettings settings() const;
  [[nodiscard]] wire::SigningKey offered_key() const;
  [[nodiscard]] std::uint32_t offered_key_serial() const { return offered_key().serial; }
  [[nodiscard]] wire::SigningKey key() const;
  [[nodiscard]] std::uint32_t key_serial() const { return key().serial; }
  /// Does nothing if another has been offered since `serial` was.
  void use_offered_key(std::uint32_t serial);

  /// How soon a version may follow another, if batches are waiting.
  [[nodiscard]] Duration least_gap() const { return std::min<Duration>(least_gap_, report_interval_); }
  [[nodiscard]] std::uint64_t rate_bits_per_second() const { return rate_; }
  /// The most bits a second that one channel may have.
  [[nodiscard]] std::uint64_t cap(ChannelIndex channel) const { return caps_[channel]; }
  [[nodiscard]] Duration report_interval() const { return report_interval_; }
  /// As Deliveries::owed_after. These three never wait.
  void owe_after(const ByChannel<std::optional<Version>>& versions);
  /// It is sending such reports again, and has yet to come to any that the monitors lack.
  [[nodiscard]] ChannelSet replaying() const { return replaying_; }
  /// No earlier ones can be sent again.
  [[nodiscard]] ByChannel<Version> oldest_reports() const;
  /// As KeyPlan::turn_of_any_key, for whoever judges the destinations.
  void set_turn_of_keys(Duration turn) { turn_of_keys_ = turn; }
  [[nodiscard]] Duration turn_of_keys() const { return turn_of_keys_; }
  /// A channel with a low cap gathers its reports for longer.
  [[nodiscard]] Duration slowest_interval() const { return slowest_interval_; }

 private:
  /// Queues pages until `ahead` of air is waiting, and whatever reports are due. It does only a slice of
  /// much work, and then says that there is more.
  bool poll(broadcast::Multiplex& multiplex, Duration ahead);
  /// Gives the Multiplex what is in the tray, and leaves word of its progress there.
  void exchange_news(broadcast::Multiplex& multiplex);
  void pass_on_heard(broadcast::Broadcaster& broadcaster, ChannelIndex channel);
  /// with_multiplex(), whatever the gate says.
  void lock_multiplex(const std::function<void(broadcast::Multiplex&)>& action);
  /// As Threading::with_store, or with `ahead` as Threading::beside_store.
  bool with_store(const std::function<void()>& use, bool ahead = false);
  /// For the thread that commits, which goes first.
  std::unique_lock<std::mutex> claim_store();
  void review_plans(const broadcast::Multiplex& multiplex);
  void pass_on_overheard(broadcast::Multiplex& multiplex);

  FeedId feed_;
  Executor slow_jobs_;
  std::function<Instant()> clock_;
  ForEach for_each_;
  ByChannel<std::atomic<std::uint64_t>> caps_{};
  std::atomic<Duration> least_gap_ = kTakeoverTimeout;
  std::atomic<std::uint64_t> rate_ = 0;
  std::atomic<Duration> report_interval_{};
  std::atomic<Duration> slowest_interval_{};
  std::atomic<Duration> turn_of_keys_{};
  ByChannel<std::atomic<Version>> first_owed_{};  ///< Or zero.
  ByChannel<std::atomic<Version>> oldest_reports_{};
  std::atomic<ChannelSet> replaying_;

  mutable std::mutex key_mutex_;
  wire::SigningKey key_;
  wire::SigningKey offered_key_;

  /// Held while waiting for `mutex_`. Without it, a maker of packets that is behind would take that again at
  /// once, and keep the others out.
  std::mutex turnstile_;
  std::mutex mutex_;
  broadcast::AirSettings settings_;
  VersionGap version_gap_;
  Instant plans_reviewed_;
  std::unique_ptr<broadcast::Multiplex> multiplex_;

  /// Guards the stores, and the Multiplex's side of them. It may be taken while `mutex_` is held.
  std::mutex store_mutex_;
  std::atomic<bool> store_wanted_ = false;  ///< The thread that commits is waiting for it.
  std::atomic<bool> store_missed_ = false;  ///< The maker of packets has found it taken.
  CommitGate gate_;
  std::atomic<bool> was_ahead_ = false;  ///< Since the channels last stocked up with pages.

  /// These belong to the thread that commits.
  std::optional<std::uint32_t> schema_version_;          ///< The last that the Multiplex has been given.
  std::vector<BySection<std::size_t>> announced_sizes_;  ///< By channel, until that version is applied.

  struct Tray {
    std::vector<std::pair<Instant, std::vector<broadcast::Report>>> versions;
    std::optional<ByChannel<Version>> heard;
    ByChannel<Version> newest_heard{};
    std::vector<std::pair<Instant, repair::HeardRows>> heard_rows;
    broadcast::LinkRoom room;  ///< Before those versions.
    ByChannel<broadcast::Progress> progress;
  };
  std::mutex tray_mutex_;
  Tray tray_;

  mutable std::mutex queue_mutex_;
  SendQueue queue_;

  struct Overheard {
    wire::BlockLabel label;
    Bytes payload;
    Instant arrival;
  };
  std::mutex overheard_mutex_;
  std::vector<Overheard> overheard_;

  os::Wakeup making_wakeup_;
  os::Wakeup sending_wakeup_;
};

}  // namespace kestrel::uplink
