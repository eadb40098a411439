// Applies edits to coded pages of one group, and codes afresh those that had any.
#pragma once

#include "base/record/changes.h"
#include "terminal/cache/page_reader.h"

namespace kestrel::core {

/// Its calls throw FormatError.
class PageEditor {
 public:
  struct Recoded {
    std::size_t page = 0;
    wire::ModelId model = 0;
    Bytes coded;
  };

  /// There is at least one page. The arguments must outlive it.
  PageEditor(const Layout& layout, const PageReader& reader, std::span<const PageImage> pages)
      : layout_(layout), reader_(reader), images_(pages), group_(pages.front().group), pages_(pages.size()) {}

  /// `page` is a place among those given. An edit to another group's field is ignored.
  void apply(std::size_t page, const Edit& edit);
  [[nodiscard]] std::vector<Recoded> finish();

 private:
  struct Page {
    std::vector<Column> columns;  ///< None until it has been decoded.
    bool edited = false;
    bool rows_moved = false;
  };

  void apply_waiting();
  void apply_now(std::size_t place, const Edit& edit);

  const Layout& layout_;
  const PageReader& reader_;
  std::span<const PageImage> images_;
  GroupIndex group_;
  std::vector<Page> pages_;
  std::vector<std::size_t> to_decode_;
  std::vector<std::pair<std::size_t, Edit>> waiting_;  ///< For those pages.
};

}  // namespace kestrel::core
