// One open query. It is read either at the newest version or at a snapshot's.
#pragma once

#include "terminal/cache/local_cache.h"
#include "terminal/reads/answer_room.h"
#include "terminal/reads/collection_pace.h"
#include "terminal/reads/field_choice.h"

namespace kestrel::core {

/// What a read still lacks.
struct Shortfall {
  static constexpr std::size_t kSampled = 64;

  std::size_t records_held = 0;
  std::size_t records_wanted = 0;
  std::vector<ItemPlace> sample;  ///< A few of the items. A key that is not known stands for every page.
  bool keys_unknown = false;
  bool needs_history = false;
  bool lacks_only_history = false;
  bool keeps_growing = false;  ///< Changes have given a search more records to read while it waits.
};

/// The pages of keys that a scan has read, and the key whose page it needs next.
struct ScanNeeds {
  std::set<PageNumber> pages;
  std::optional<std::string> key;

  bool operator==(const ScanNeeds&) const = default;
};

/// How many keys a prefix gives, and whether it has more past the read's limit.
struct KeyCount {
  std::size_t keys = 0;
  bool more = false;
  /// For a watch: how many more its range has, if a reserve would reach past the end of that.
  std::optional<std::size_t> past;
};

class Read {
 public:
  explicit Read(Query query) : query_(std::move(query)) {}
  Read(const Read&) = delete;
  Read& operator=(const Read&) = delete;
  virtual ~Read() = default;

  [[nodiscard]] const Query& query() const { return query_; }
  /// Nothing until it has met a schema.
  [[nodiscard]] const std::optional<FieldChoice>& choice() const { return choice_; }
  [[nodiscard]] const ScanNeeds& scan_needs() const { return scan_needs_; }
  /// Why it can never be answered, if so.
  [[nodiscard]] const std::string& refusal() const { return refusal_; }
  void refuse(LocalCache& cache, std::string reason) {
    detach(&cache);
    refusal_ = std::move(reason);
  }

  /// Does a few milliseconds of what can be done now, and returns whether more is left.
  virtual bool work(LocalCache& cache) = 0;
  /// For a run of a prefix: the earlier runs have so many keys, which count towards its limit and its
  /// reserve.
  virtual void come_after(std::size_t /*keys*/) {}
  /// Lets go of all that it holds in the cache. That is null if it is being replaced.
  virtual void detach(LocalCache* cache) = 0;
  /// Has the next work() let go of some records that it holds only in case. Returns whether there are any.
  virtual bool give_up_spare(const LocalCache& /*cache*/) { return false; }
  /// The same for half of all that it holds past its limit, even if it may then have to wait for them.
  virtual bool halve_reserve() { return false; }
  /// Has the next work() undo both. Returns whether there is anything to undo.
  virtual bool regain_reserve() { return false; }
  /// Has a piece of a scan go on with fewer keys. Returns whether it could.
  virtual bool shorten(LocalCache& /*cache*/) { return false; }
  /// Whether it has all its records.
  [[nodiscard]] virtual bool in_hand(LocalCache& cache) = 0;
  /// Whether it has come to be in hand since the last call.
  bool newly_in_hand(LocalCache& cache) {
    const bool newly = std::exchange(awaited_, !in_hand(cache)) && !awaited_;
    if (newly) pace_ = {};
    return newly;
  }

  /// For a prefix, once its keys are known. That is so at the latest when it is in hand.
  [[nodiscard]] virtual std::optional<KeyCount> key_count() const { return std::nullopt; }
  [[nodiscard]] virtual Shortfall shortfall() const = 0;
  /// For whoever reports its progress. No answer depends on it.
  [[nodiscard]] CollectionPace& pace() const { return pace_; }
  /// Fills in the keys and the records, and stops once the room is full.
  virtual void write_records(const Layout& layout, AnswerRoom& room, CoreAnswer& answer) const = 0;
  /// Gives an answer at the newest version the places of its keys, if the query asks for them.
  void write_places(LocalCache& cache, CoreAnswer& answer) const {
    if (!query_.wants_places || query_.pin || query_.prefix) return;
    for (const std::optional<RecordId> id : ids()) {
      const std::string& key = query_.keys[answer.places.size()];
      answer.places.push_back(id ? cache.key_places().make(key, *id, cache.head()) : KeyPlace());
    }
  }
  /// How many keys or items it has the cache track.
  [[nodiscard]] virtual std::size_t tracked() const = 0;
  /// About what those take, if no other read shares them.
  [[nodiscard]] virtual std::size_t record_bytes() const { return tracked() * TrackedKeys::kRecordBytes; }
  /// Says what it wants of the keys that it holds, if it may hold them for long.
  virtual void add_needs(TrackedKeys::Needs& /*needs*/) const {}
  /// What it holds besides those.
  [[nodiscard]] virtual std::size_t memory_bytes() const = 0;

 protected:
  /// The slot of each key, for a read of the newest version that is in hand.
  [[nodiscard]] virtual std::vector<std::optional<RecordId>> ids() const { return {}; }
  /// Chooses them by the cache's schema. Returns false if that lacks one, which a later schema may have.
  bool choose_fields(const LocalCache& cache) {
    return choice_.emplace(query_, cache.schema(), cache.layout()).refusal.empty();
  }
  /// Whether it has chosen them, and the schema had them all.
  [[nodiscard]] bool has_fields() const { return choice_ && choice_->refusal.empty(); }
  /// Returns false, and does nothing, unless it is a piece of a scan and would still have a key.
  bool lower_limit(std::size_t limit) {
    if (!query_.piece || limit == 0) return false;
    query_.limit = limit;
    return true;
  }
  void forget_fields() { choice_.reset(); }
  void set_scan_needs(ScanNeeds needs) { scan_needs_ = std::move(needs); }
  /// A few milliseconds, so that a large read does not keep the receiver or a watch waiting.
  [[nodiscard]] std::size_t records_at_once() const { return choice_->needs_other_section() ? 512 : 2048; }

 private:
  Query query_;
  std::optional<FieldChoice> choice_;
  ScanNeeds scan_needs_;
  std::string refusal_;
  mutable CollectionPace pace_;
  bool awaited_ = true;
};

}  // namespace kestrel::core
