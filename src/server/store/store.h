// The committed records at one version, in pages that each own a range of keys.
#pragma once

#include <map>

#include "base/record/for_each.h"
#include "base/record/schema.h"
#include "server/store/directory.h"

namespace kestrel::store {

/// Const calls may run together. A copy shares its pages with the original, so it is a cheap snapshot
/// that another thread may read.
class Store {
 public:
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
  [[nodiscard]] Directory::Found pages_for(std::span<const std::string_view> keys) const {
    return directory_->pages_for(pages_, keys);
  }
  /// The live page whose range holds the keys just below `key`, which must not be empty.
  [[nodiscard]] PageNumber page_below(std::string_view key) const;

  [[nodiscard]] std::optional<RecordId> find(std::string_view key) const;
  /// Empty if the slot is.
  [[nodiscard]] Row row(RecordId id) const;

  /// Moves to the next version. Changes that do not fit this one are a FormatError, and ruin the store.
  /// The result takes over the memory of `spent`.
  Replaced apply(const Changes& changes, const ForEach& for_each = nullptr, Replaced spent = {});
  /// Takes a later version of the schema. Its new groups count as changed at the next version.
  void extend_schema(Schema schema);

 private:
  void adopt(PageNumber number);
  Page& writable_page(PageNumber number);
  /// The same, for a change that every group feels.
  Page& reshaped_page(PageNumber number);
  void move_bounds(const std::vector<RangeChange>& range_changes);
  void open_page(PageNumber number);
  void close_page(PageNumber number);
  void check_bounds(std::size_t position) const;
  Row remove(RecordId id);
  void list(const Listing& listing);
  void edit_all(std::span<const Edit> edits, std::span<Value> replaced, const ForEach& for_each);
  void edit(const Edit& edit, Value& replaced);

  std::shared_ptr<const Schema> schema_;
  std::vector<GroupIndex> group_by_field_;
  Version version_ = 0;
  std::size_t record_count_ = 0;
  std::vector<std::shared_ptr<Page>> pages_;
  std::shared_ptr<const Directory> directory_;
};

}  // namespace kestrel::store
