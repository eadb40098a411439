// Turns held pages back into values, with the models that the air has supplied.
#pragma once

#include <functional>
#include <map>

#include "format/page_codec/page_codec.h"
#include "terminal/core/held_page.h"

namespace kestrel::core {

/// A page, and what has changed in it since it was coded.
struct LoggedPage {
  const HeldPage& held;
  page_logs::PageLog log;
};

class PageReader {
 public:
  /// `layout` must outlive the reader, and may grow.
  explicit PageReader(const Layout& layout) : layout_(layout) {}

  /// Returns whether the model is new. Throws FormatError.
  bool learn(const Schema& schema, const wire::ModelFrame& frame);
  /// Forgets the models that `used` does not claim, apart from each group's newest.
  void forget_models(const std::function<bool(GroupIndex, wire::ModelId)>& used);
  void each_model(const std::function<void(const wire::ModelFrame&)>& visit) const;

  [[nodiscard]] bool knows(wire::ModelId model) const { return models_.contains(model); }
  [[nodiscard]] bool can_read(const HeldPage& page) const {
    return knows(page.model()) || page.coded().empty();
  }
  [[nodiscard]] std::size_t memory_bytes() const { return memory_bytes_; }

  // These may run on several threads at once. Columns are good until the same thread's next call.

  /// Decodes coded rows, without any log.
  std::vector<Column>& decode(GroupIndex group, wire::ModelId model, ByteView coded,
                              std::size_t rows = kSlotsPerPage, std::size_t first = 0) const;
  /// Every row of a page, with its log applied.
  std::vector<Column>& columns(GroupIndex group, const LoggedPage& page) const;
  /// The slot of each key in a page of keys, or nothing where it is absent.
  [[nodiscard]] std::vector<std::optional<std::size_t>> slots_of(
      const LoggedPage& page, const std::vector<std::string_view>& keys) const;
  /// The group's values for each of some ascending slots, one item after another.
  [[nodiscard]] std::vector<Value> items_at(GroupIndex group, const LoggedPage& page,
                                            const std::vector<std::size_t>& slots) const;

  /// The page with its log folded in. Nothing if its group has no model yet.
  std::optional<HeldPage> folded(GroupIndex group, const LoggedPage& page);

  /// Copies a row of decoded columns into a record.
  void take_row(GroupIndex group, const std::vector<Column>& columns, std::size_t at, Row& row) const;

 private:
  struct Model {
    GroupIndex group = 0;
    page_codec::PageCodec codec;
  };

  [[nodiscard]] std::optional<std::size_t> find(const LoggedPage& page, std::string_view key) const;
  [[nodiscard]] const page_codec::PageCodec& codec(GroupIndex group, wire::ModelId model) const;

  const Layout& layout_;
  std::map<wire::ModelId, Model> models_;
  std::map<GroupIndex, wire::ModelId> newest_;
  std::size_t memory_bytes_ = 0;
};

}  // namespace kestrel::core
