#include "format/report_codec/report_lanes.h"

#include "base/record/section.h"

namespace kestrel::report_codec {

Bytes join_reports(std::vector<Bytes> reports) {
  std::erase(reports, Bytes());
  if (reports.size() <= 1) return reports.empty() ? Bytes() : std::move(reports.front());
  ByteView heading;
  BySection<Bytes> pieces;
  for (const Bytes& report : reports) {
    Reader in(report);
    in.fixed<std::uint8_t>();
    in.varint();
    heading = ByteView(report).first(report.size() - in.remaining());
    Writer(pieces[kFirstSection]).raw(in.sized());
    Writer(pieces[kOtherSection]).raw(in.rest());
  }
  Bytes joined(heading.begin(), heading.end());
  Writer out(joined);
  out.sized(pieces[kFirstSection]);
  out.raw(pieces[kOtherSection]);
  return joined;
}

}  // namespace kestrel::report_codec
