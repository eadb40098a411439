#include "format/page_codec/page_writing.h"

#include "format/page_codec/page_layout.h"
#include "format/page_codec/plain_page.h"
#include "format/page_codec/segment_jobs.h"

namespace kestrel::page_codec {
namespace {

/// One way to code a page.
struct Attempt {
  std::size_t page = 0;
  RowOrder order;
  std::vector<Bytes> segments;
};

/// A model that does worse than this does not suit the page, which may be shorter in its plain form.
std::size_t modest_size(const ColumnRefs& columns) {
  std::size_t size = 0;
  for (const Column* column : columns) {
    size += column->textual ? column->characters.size() + column->size() : 3 * column->size();
  }
  return size;
}

RowOrder likely_order(const PageToCode& page) {
  if (page.earlier.empty()) return order_rows(page.columns, page.keys);
  PageLayout layout;
  layout.read_head(page.earlier);
  return layout.form == PageForm::kReordered ? order_rows_like(page.columns, layout.order())
                                             : order_rows(page.columns, nullptr);
}

Bytes join(const ColumnRefs& columns, const Attempt& attempt) {
  const RowOrder& order = attempt.order;
  const Column& first = *columns.front();
  const bool in_order = order.size() == first.size() && std::ranges::is_sorted(order);
  const bool ascending =
      columns.size() == 1 && first.textual &&
      std::ranges::is_sorted(order, {}, [&](std::uint8_t slot) { return first.text(slot); });
  Bytes page;
  Writer out(page);
  write_page_head(out, first.size(), in_order ? PageForm::kInOrder : PageForm::kReordered, ascending);
  if (!in_order) {
    bits::BitWriter spelled;
    write_row_order(spelled, order, first.size());
    out.raw(spelled.bytes());
  }
  write_segments(out, attempt.segments);
  return page;
}

/// Keeps each result that is the first for its page, or shorter.
void make(const PageModel& model, std::span<const PageToCode> pages, std::span<Attempt> attempts,
          Vectors vectors, std::span<Bytes> coded) {
  std::vector<EncodingJob> jobs;
  for (Attempt& attempt : attempts) {
    const std::vector<RowSlots> segments = segments_of(attempt.order, model.segment_rows);
    attempt.segments.resize(segments.size());
    for (std::size_t at = 0; at < segments.size(); ++at)
      jobs.push_back({&pages[attempt.page].columns, segments[at], &attempt.segments[at]});
  }
  encode_jobs(model, jobs, vectors);
  for (const Attempt& attempt : attempts) {
    Bytes page = join(pages[attempt.page].columns, attempt);
    Bytes& best = coded[attempt.page];
    if (best.empty() || page.size() <= best.size()) best = std::move(page);
  }
}

void keep_plain_if_shorter(const ColumnRefs& columns, Bytes& coded) {
  if (!coded.empty() && coded.size() <= modest_size(columns)) return;
  Bytes plain;
  Writer out(plain);
  write_page_head(out, columns.empty() ? 0 : columns.front()->size(), PageForm::kPlain);
  write_plain_rows(out, columns);
  if (coded.empty() || plain.size() <= coded.size()) coded = std::move(plain);
}

}  // namespace

std::vector<Bytes> write_pages(const PageModel& model, std::span<const PageToCode> pages, Vectors vectors) {
  std::vector<Bytes> coded(pages.size());
  std::vector<Attempt> attempts;
  for (std::size_t at = 0; at < pages.size() && !model.columns.empty(); ++at)
    attempts.push_back({at, likely_order(pages[at])});
  make(model, pages, attempts, vectors, coded);
  std::vector<Attempt> by_slot;
  for (const Attempt& attempt : attempts) {
    const PageToCode& page = pages[attempt.page];
    if (!page.earlier.empty() && page.rows_moved && !std::ranges::is_sorted(attempt.order))
      by_slot.push_back({attempt.page, order_rows(page.columns, nullptr)});
  }
  make(model, pages, by_slot, vectors, coded);
  for (std::size_t at = 0; at < pages.size(); ++at) keep_plain_if_shorter(pages[at].columns, coded[at]);
  return coded;
}

}  // namespace kestrel::page_codec
