// The committed records at one version, in pages that each own a range of keys.
#pragma once

#include <map>

#include "base/record/for_each.h"
#include "base/record/schema.h"
#include "server/store/directory.h"
#include "server/store/key_index.h"

namespace kestrel::store {

/// Const calls may run together. A copy shares its pages with the original, so it is a cheap snapshot
/// that another thread may read.
class Store {
 public:
  static constexpr RecordId kUnstored = UINT32_MAX;

  /// One empty page that owns every key.
  explicit Store(Schema schema, Version version = 0);
  /// From pages by number, null where closed. Throws FormatError if they break the rules of a store.
  Store(Schema schema, Version version, std::vector<std::shared_ptr<Page>> pages);

  [[nodiscard]] const Schema& schema() const { return *schema_; }
  [[nodiscard]] Version version() const { return version_; }
  [[nodiscard]] std::size_t record_count() const { return record_count_; }

  /// One more than the highest page number in use. Closed numbers are reused, lowest first.
  [[nodiscard]] PageNumber page_count() const { return static_cast<PageNumber>(pages_.size()); }
  [[nodiscard]] PageNumber closed_pages() const {
    return page_count() - static_cast<PageNumber>(directory_->size());
  }
  /// Null if the page is closed.
  [[nodiscard]] PagePointer page(PageNumber number) const;
  /// The same without sharing it, so it is good only until the store changes.
  [[nodiscard]] const Page* peek(PageNumber number) const {
    return number < pages_.size() ? pages_[number].get() : nullptr;
  }
  /// The live page whose range holds `key`.
  [[nodiscard]] PageNumber page_for(std::string_view key) const;
  /// The live page whose range holds the keys just below `key`, which must not be empty.
  [[nodiscard]] PageNumber page_below(std::string_view key) const;

  [[nodiscard]] std::optional<RecordId> find(std::string_view key) const;
  /// The key's id, if it is stored. Otherwise it is kUnstored, or seldom another key's id, which is then
  /// always the same one. It usually reads no page. `hash` is the key's quick_hash.
  [[nodiscard]] RecordId likely_id(std::string_view key, std::uint64_t hash) const {
    const std::span<const KeyIndex::Entry> found = index_.candidates(hash);
    return found.size() == 1 && !index_.may_lack(hash) ? found.front().id
                                                       : find(key, hash).value_or(kUnstored);
  }
  [[nodiscard]] const KeyIndex& index() const { return index_; }
  /// Empty if the slot is.
  [[nodiscard]] Row row(RecordId id) const;

  /// Moves to the next version. Changes that do not fit this one are a FormatError, and ruin the store.
  /// It notes in them what they replace.
  void apply(FlatChanges& changes, const ForEach& for_each = nullptr);
  /// The same for those who hold the changes as edits.
  Replaced apply(const Changes& changes);
  /// Makes the next apply() lead to the version before this one. It is for a Retreat alone.
  void turn_back() { version_ -= 2; }
  /// Takes a later version of the schema. Its new groups count as changed at the next version.
  void extend_schema(Schema schema);

 private:
  [[nodiscard]] std::optional<RecordId> find(std::string_view key, std::uint64_t hash) const;
  void adopt(PageNumber number);
  void index_key(RecordId id, std::string_view key, std::uint64_t hash);
  Page& writable_page(PageNumber number);
  /// The same, for a change that every group feels.
  Page& reshaped_page(PageNumber number);
  void move_bounds(const std::vector<RangeChange>& range_changes);
  void open_page(PageNumber number);
  void close_page(PageNumber number);
  void check_bounds(std::size_t position) const;
  Row remove(RecordId id);
  void list(const Listing& listing);
  void prefetch(std::span<const EditCell> cells) const;
  void edit_all(CellList& run);

  std::shared_ptr<const Schema> schema_;
  std::vector<GroupIndex> group_by_field_;
  Version version_ = 0;
  std::size_t record_count_ = 0;
  std::vector<std::shared_ptr<Page>> pages_;
  std::shared_ptr<const Directory> directory_;
  KeyIndex index_;
};

}  // namespace kestrel::store
