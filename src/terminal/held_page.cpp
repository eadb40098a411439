#include "terminal/held_page.h"

namespace kestrel {

HeldPage::HeldPage(ModelId model, const KeyRange* range, ByteView coded, FeedTime now)
    : model_(model), anchor_(static_cast<std::int32_t>(now.time_since_epoch().count() >> kAnchorShift)) {
  set_body(range, coded);
}

void HeldPage::set_body(ByteView body) {
  body_.splice(0, body_size_, body);
  body_size_ = static_cast<std::uint32_t>(body.size());
}

void HeldPage::set_body(const KeyRange* range, ByteView coded) {
  Bytes body;
  body.reserve(coded.size() + 2);
  Writer out(body);
  out.text(range != nullptr ? range->lower : "");
  write_value(out, range != nullptr && range->upper ? Value(*range->upper) : Value());
  out.raw(coded);
  set_body(body);
}

ByteView HeldPage::coded() const {
  Reader in(body());
  in.sized();
  read_value(in);
  return in.rest();
}

KeyRange HeldPage::range() const {
  Reader in(body());
  KeyRange range{std::string(in.text())};
  Value upper = read_value(in);
  if (auto* text = std::get_if<std::string>(&upper)) range.upper = std::move(*text);
  return range;
}

HeldPage HeldPage::with_range(const KeyRange& range) const {
  HeldPage page(model_, &range, coded(), FeedTime(Duration(anchor())));
  page.append_log(log());
  return page;
}

void HeldPage::append_log(ByteView entries) {
  log_.splice(log_size_, log_size_, entries);
  log_size_ += static_cast<std::uint32_t>(entries.size());
}

void HeldPage::save(Writer& out) const {
  out.fixed(good_until_);
  out.fixed(model_);
  out.fixed(anchor_);
  out.sized(body());
  out.sized(log());
}

HeldPage HeldPage::restore(Reader& in) {
  HeldPage page;
  page.good_until_ = in.fixed<Version>();
  page.model_ = in.fixed<ModelId>();
  page.anchor_ = in.fixed<std::int32_t>();
  page.set_body(in.sized());
  page.append_log(in.sized());
  std::ignore = page.coded();  // Checks the bounds that precede it.
  return page;
}

}  // namespace kestrel
