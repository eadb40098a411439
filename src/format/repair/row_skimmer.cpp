#include "format/repair/row_skimmer.h"

#include "format/wire/page_heading.h"

namespace kestrel::repair {

RowSkimmer::Verdict RowSkimmer::judge(std::uint64_t row, ByteView bytes) const {
  if (bytes.size() < sizeof(wire::FirstFrame)) return Verdict::kWanted;
  Reader in(bytes);
  std::size_t at = in.fixed<wire::FirstFrame>();
  const ByteView frames = in.rest();
  bool wants_last = at > 0 && row == next_wanted_;
  bool wants_any = wants_last;
  while (at < frames.size() && frames[at] != wire::kPadding) {
    const std::optional<wire::PageHeading> heading = wire::peek_page(frames.subspan(at));
    if (!heading) return Verdict::kWantedWithNext;
    wants_last = wants_(heading->page);
    wants_any = wants_any || wants_last;
    at += heading->frame_bytes;
  }
  return wants_last ? Verdict::kWantedWithNext : wants_any ? Verdict::kWanted : Verdict::kUnwanted;
}

}  // namespace kestrel::repair
