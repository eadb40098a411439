// Applies edits to coded pages of one group, and codes afresh those that had any.
#pragma once

#include "base/record/changes.h"
#include "terminal/cache/page_reader.h"

namespace kestrel::core {

/// Edits wait in a packed log for each page, so that few pages are decoded at any time.
///
/// A page's coded size says little of what it takes once it is decoded. So the editor counts the text that it
/// holds, and leaves out the pages that would take too much, but never the first. Its calls throw
/// FormatError.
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
  /// Whether a page has had edits that were not applied. It then stands only for its old version.
  [[nodiscard]] bool left_out(std::size_t page) const { return pages_[page].left_out; }

 private:
  struct Page {
    std::vector<Column> columns;  ///< None until it has been decoded.
    Bytes log;                    ///< Its edits until then.
    std::size_t text_bytes = 0;
    bool edited = false;
    bool opened = false;
    bool left_out = false;
    bool rows_moved = false;
  };

  /// Decodes some pages, and applies their logs. Throws TooMuchText for several that have, and does nothing.
  void decode(std::span<const std::size_t> places);
  /// Does that for those that still need it, after the first page that was edited.
  void open(std::span<const std::size_t> places);
  /// Codes some pages that are open, and frees them.
  void encode(std::span<const std::size_t> places, std::vector<Recoded>& recoded);
  /// Counts a decoded page's text afresh, and leaves the page out if there is no room for it.
  void weigh(std::size_t place);
  void apply_now(std::size_t place, const Edit& edit);

  const Layout& layout_;
  const PageReader& reader_;
  std::span<const PageImage> images_;
  GroupIndex group_;
  std::vector<Page> pages_;
  std::optional<std::size_t> first_edited_;
  std::size_t text_bytes_ = 0;
  std::size_t pages_at_once_ = SIZE_MAX;  ///< As far as their text has been found to allow.
  bool full_ = false;                     ///< A page has been left out, so no more are decoded.
};

}  // namespace kestrel::core
