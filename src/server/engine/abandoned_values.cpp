#include "server/engine/abandoned_values.h"

#include <algorithm>
#include <bitset>
#include <set>
#include <utility>

#include "base/record/limits.h"

namespace kestrel::engine {
namespace {

using FieldSet = std::bitset<kMaxFields>;
/// The fields that may be written in the keys with each prefix.
using Claims = std::map<std::string_view, FieldSet>;

void add_claims(Claims& claims, const publishers::Rights& rights, const Schema& schema) {
  FieldSet fields;
  for (std::size_t field = 0; field < schema.fields.size(); ++field) {
    fields[field] = field != kKeyField && (rights.fields.empty() ||
                                           std::ranges::count(rights.fields, schema.fields[field].name) > 0);
  }
  if (rights.key_prefixes.empty()) claims[""] |= fields;
  for (const std::string& prefix : rights.key_prefixes) claims[prefix] |= fields;
}

/// Its own and its heirs'. That another may write a value does not show that it ever will.
Claims present_claims(const publishers::Publisher& publisher, const publishers::PublisherTable& table,
                      const Schema& schema) {
  Claims claims;
  add_claims(claims, publisher.rights, schema);
  for (const PublisherId id : publisher.heirs) {
    if (const auto heir = table.rows.find(id); heir != table.rows.end() && !heir->second.removed())
      add_claims(claims, heir->second.rights, schema);
  }
  return claims;
}

/// Walks the keys that a publisher could once write, in runs that the present claims treat alike.
class Search {
 public:
  Search(const Claims& present, const store::ChannelStores& store) : present_(present), store_(store) {}

  void look_under(std::string_view prefix, const FieldSet& written) {
    for (std::string from(prefix); (written & ~claimed(prefix)).any();) {
      if (pages_left_ == 0) return add(prefix, written & ~claimed(prefix));
      const std::optional<std::string_view> key = first_key_from(from);
      if (!key || !key->starts_with(prefix)) return;
      const std::size_t length = std::max(prefix.size(), longest_shared(*key) + 1);
      add(key->substr(0, length), written & ~claimed(*key));
      // No key has this byte, since keys are UTF-8.
      from = std::string(key->substr(0, length)) + (length > key->size() ? '\0' : '\xff');
    }
  }

  [[nodiscard]] std::optional<WriteScope> found() const {
    if (fields_.none()) return std::nullopt;
    WriteScope scope;
    if (!prefixes_.contains("")) scope.key_prefixes.assign(prefixes_.begin(), prefixes_.end());
    for (std::size_t field = 0; field < fields_.size(); ++field) {
      if (fields_[field]) scope.fields.push_back(static_cast<FieldIndex>(field));
    }
    return compact_scope(std::move(scope));
  }

 private:
  void add(std::string_view prefix, const FieldSet& fields) {
    if (fields.any()) prefixes_.emplace(prefix);
    fields_ |= fields;
  }

  [[nodiscard]] FieldSet claimed(std::string_view key) const {
    FieldSet fields;
    for (std::size_t length = 0; length <= key.size(); ++length) {
      if (const auto claim = present_.find(key.substr(0, length)); claim != present_.end())
        fields |= claim->second;
    }
    return fields;
  }

  /// With any prefix that is claimed.
  [[nodiscard]] std::size_t longest_shared(std::string_view key) const {
    const auto shared = [&](std::string_view other) {
      return static_cast<std::size_t>(std::ranges::mismatch(key, other).in1 - key.begin());
    };
    const auto next = present_.lower_bound(key);
    return std::max(next == present_.end() ? 0 : shared(next->first),
                    next == present_.begin() ? 0 : shared(std::prev(next)->first));
  }

  std::optional<std::string_view> first_key_from(std::optional<std::string> from) {
    std::optional<std::string_view> first;
    while (from && !first) {
      const auto [channel, number, range] = store_.stretch_from(*from);
      const store::Page& page = *store_[channel].peek(number);
      for (std::size_t slot = 0; slot < page.slot_count(); ++slot) {
        if (page.holds(slot) && (!first || page.key(slot) < *first) && range.contains(page.key(slot)))
          first = page.key(slot);
      }
      from = range.upper;
      pages_left_ -= std::min<std::size_t>(pages_left_, 1);
    }
    return first;
  }

  const Claims& present_;
  const store::ChannelStores& store_;
  std::size_t pages_left_ = 2000;  ///< Past these, a prefix is taken to have keys.
  std::set<std::string> prefixes_;
  FieldSet fields_;
};

}  // namespace

const WriteScopes& AbandonedValues::scopes(const publishers::Silence& silence,
                                           const publishers::PublisherTable& table,
                                           const store::ChannelStores& store) {
  constexpr Version kVersionsBetweenLooks = 200;
  if (std::exchange(revision_, table.revision) == table.revision &&
      (scopes_.empty() || store.version() < due_))
    return scopes_;
  due_ = store.version() + kVersionsBetweenLooks;
  scopes_.clear();
  for (const auto& [id, publisher] : table.rows) {
    const std::optional<publishers::Rights> written = silence.conduct_of(id).written;
    if (publisher.removed() || publisher.occasional || !written || *written == publisher.rights) continue;
    const Claims present = present_claims(publisher, table, store.schema());
    Claims past;
    add_claims(past, *written, store.schema());
    Search search(present, store);
    for (const auto& [prefix, fields] : past) search.look_under(prefix, fields);
    if (std::optional<WriteScope> scope = search.found()) scopes_[publisher.name] = std::move(*scope);
  }
  return scopes_;
}

}  // namespace kestrel::engine
