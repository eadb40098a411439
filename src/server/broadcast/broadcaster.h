// The sending core: commits and the time go in, and paced datagrams come out. It owns no socket or clock.
#pragma once

#include <functional>

#include "base/record/commit.h"
#include "base/record/executor.h"
#include "format/repair/heard_rows.h"
#include "format/report_codec/forms.h"
#include "format/wire/block.h"
#include "format/wire/frames.h"
#include "server/broadcast/air_plan.h"
#include "server/broadcast/link_sharing.h"
#include "server/broadcast/threading.h"
#include "server/store/store.h"

namespace kestrel::broadcast {

class ModelShelf;

struct RepairStatus {
  Duration window{};
  double speed = 0;  ///< The seconds of a gap that are repaired in one second.
};

struct AirStatus {
  bool sending = false;
  Duration cycle{};
  Duration backlog{};  ///< How long the reports still queued will take to send.
  std::vector<wire::DiskPlan> disks;
  PageNumber page_count = 0;
  Outlook outlook;
  BySection<RepairStatus> repair;
  Version history_versions = 0;  ///< How far back the old values on air reach. Zero if some do not air.
  std::vector<std::pair<std::string, std::uint64_t>> bytes_sent;  ///< By use, since start.

  /// Every record once, as it is coded on air.
  [[nodiscard]] std::uint64_t market_bytes() const {
    std::uint64_t bytes = 0;
    for (const wire::DiskPlan& disk : disks) bytes += disk.bytes;
    return bytes;
  }
};

/// The reports that are still to be sent.
struct Backlog {
  std::size_t bytes = 0;
  Instant since = Instant::max();  ///< When the oldest was committed.
  Instant last_news;               ///< When it last began a block of reports.
};

/// One channel's part of a version, as it airs.
struct Report {
  Report(const Commit& commit, BySection<Bytes> bodies)
      : version(commit.version),
        reading(commit.reading()),
        set_back(commit.set_back),
        logged(commit.changes.size()),
        sections(std::move(bodies)) {}

  /// About what each section takes in its stream.
  [[nodiscard]] BySection<std::size_t> sizes() const;

  Version version;
  FeedTime reading;
  SetBack set_back;
  std::size_t logged;  ///< The bytes of its changes in the log.
  BySection<Bytes> sections;
};

/// How far a sender has got.
struct Progress {
  std::optional<Instant> unsure_from;  ///< Frames given since then may not have arrived. A standby has none.
  bool behind = false;                 ///< Its reports are queueing.
};

/// It airs one channel. Every server runs one and feeds it every commit, so that a standby can take over at
/// once. Calls must not overlap each other or a change to the store, with one exception. While
/// Threading::with_store refuses, another thread may change the store and make the calls "on the store's
/// side".
class Broadcaster {
 public:
  /// `store` must outlive the broadcaster. Make a new one when the store is replaced from a checkpoint. The
  /// channels of a feed share a `shelf`.
  Broadcaster(FeedId feed, Lineage lineage, const wire::SigningKey& key, AirSettings settings,
              const store::Store& store, const Executor& executor, Threading threading = {},
              std::shared_ptr<ModelShelf> shelf = nullptr);
  ~Broadcaster();

  /// Goes on as a lineage that is the store's, or has inherited it. Call it on a standby only.
  void continue_as(const Descent& descent);

  /// Call straight after each Store::apply, during replay too.
  void committed(const Commit& commit, const FlatChanges& changes, Instant now,
                 const ForEach& for_each = nullptr);
  void committed(const Commit& commit, const Changes& changes, const Replaced& replaced, Instant now) {
    committed(commit, FlatChanges(changes, replaced), now);
  }
  /// These two do the same, so that a report can air while its version is being applied. That version must
  /// follow a call of committed(), and keep the schema. The second is on the store's side.
  void announce(const Report& report, Instant now);
  void applied(const FlatChanges& changes, const BySection<std::size_t>& report_sizes, Instant now,
               const ForEach& for_each);

  /// Call on a standby with each block that its monitor hears. It learns the sender's models and streams, and
  /// the sizes of pages, so that a takeover disturbs neither repair nor the plan.
  void overheard(const wire::Block& block);

  /// Its models, by group.
  [[nodiscard]] std::vector<Bytes> models() const;
  /// Takes those that an earlier process had, unless it has its own by now. Throws FormatError.
  void restore_models(std::span<const ByteView> models);

  /// The sender's place in the schedule, to be committed with the next version. It is empty on a standby.
  [[nodiscard]] Bytes bookmark() const { return bookmark(progress()); }
  [[nodiscard]] Progress progress() const;
  /// This and the next are on the store's side.
  [[nodiscard]] Bytes bookmark(const Progress& sent) const;
  /// Call after committed() with that version's bookmark. It tells a successor which pages are next.
  void keep_bookmark(ByteView bookmark);

  /// Starts sending, with the reports after `heard`, as far back as limits.h says that they are kept.
  void take_over(Epoch epoch, Version heard, Instant now);
  void stand_down();
  /// Says up to where monitors have heard every report, and the `newest` of which they have heard a part. If
  /// they have a hole or fall far behind, a replay is to come, and the beacon tells terminals to wait for it
  /// rather than give up their caches.
  void heard(Version version, Version newest = 0);
  /// Says what one monitor has of a bulk stream. The rows that none has are sent again.
  void heard_rows(const repair::HeardRows& rows, Instant now);
  /// What the reports up to `given_up` changed reaches terminals only with its pages. Says whether this
  /// server has sent every item since it was first asked about that version, while the air was heard.
  bool has_reaired(Version given_up, Instant now);

  /// Appends the datagrams that are due. Call at next_poll() and after a commit, on standbys too. It never
  /// makes up for lost time. A caller that queues the datagrams may let reports run `lead` ahead of the rate.
  void poll(Instant now, std::vector<Bytes>& datagrams, Duration lead = {});
  [[nodiscard]] Instant next_poll() const;
  /// Nothing may be sent after this, unless another commit follows.
  [[nodiscard]] Instant lease_end() const;
  /// Says when the last poll's datagrams had left, so that a sender which was held up does not then burst.
  void left_at(Instant time);
  /// Other packets have taken this much of the link, which is no sign that the sender is short of time.
  void lend_air(std::size_t bytes);

  /// Picks as many pages as it may, for when the store is seldom free. Call it where a poll could have that.
  void stock_up(Instant now);

  // A Multiplex calls these in place of poll(), for a channel that shares its link.
  /// Does all of a poll but giving packets, and says whether it may give any.
  bool attend(Instant now);
  /// The next packet that is due. Without `with_pages`, those get only the floor that its reports owe them.
  std::optional<Bytes> take_packet(Instant now, bool with_pages);
  [[nodiscard]] AirNeed need() const;
  [[nodiscard]] Backlog backlog() const;
  void share_link(const LinkShare& share);
  /// What its changes have taken in the log from that version on, as far back as it keeps their reports.
  [[nodiscard]] std::uint64_t logged_from(Version version) const;
  /// The first version whose report it could send again.
  [[nodiscard]] Version oldest_report() const;
  /// While it is the sender, the last version of which nothing is still to be sent.
  [[nodiscard]] std::optional<Version> last_sent() const;
  /// No report before that version will be replayed, so it keeps only those that repair may need.
  void replays_only_from(Version version, Instant now);

  /// How often to commit an entry, empty or not.
  [[nodiscard]] Duration report_interval() const;
  /// The most bytes of changes that one commit may ever have on this link.
  [[nodiscard]] std::size_t largest_report() const;
  /// The most that the next commit may have without risk to the on-air deadline or the disks' share.
  [[nodiscard]] std::size_t report_room() const;
  /// What the next version's changes are to be coded with.
  [[nodiscard]] report_codec::Forms report_forms() const { return report_forms(progress()); }
  /// The same, on the store's side.
  [[nodiscard]] report_codec::Forms report_forms(const Progress& sent) const;

  void change_settings(AirSettings settings);
  void change_key(const wire::SigningKey& key);
  [[nodiscard]] AirStatus status() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace kestrel::broadcast
