#include "terminal/held_page.h"

#include <tuple>

namespace kestrel {

HeldPage::HeldPage(ModelId model, const KeyRange* range, ByteView coded) : model_(model) {
  set_body(range, coded);
}

void HeldPage::refill(ModelId model, const KeyRange* range, ByteView coded, PageLog log) {
  set_body(range, coded);
  log_ = std::move(log);
  model_ = model;
  gap_ = 0;
}

void HeldPage::set_body(const KeyRange* range, ByteView coded) {
  thread_local Bytes body;
  body.clear();
  Writer out(body);
  out.text(range != nullptr ? range->lower : "");
  write_value(out, range != nullptr && range->upper ? Value(*range->upper) : Value());
  out.raw(coded);
  body_.splice(0, body);
}

ByteView HeldPage::coded() const {
  Reader in(body_.view());
  in.sized();
  read_value(in);
  return in.rest();
}

KeyRange HeldPage::range() const {
  Reader in(body_.view());
  KeyRange range{std::string(in.text())};
  Value upper = read_value(in);
  if (auto* text = std::get_if<std::string>(&upper)) range.upper = std::move(*text);
  return range;
}

void HeldPage::set_range(const KeyRange& range) { set_body(&range, coded()); }

void HeldPage::save(Writer& out) const {
  out.fixed(model_);
  out.sized(body_.view());
  log_.save(out);
}

HeldPage HeldPage::restore(Reader& in) {
  HeldPage page;
  page.model_ = in.fixed<ModelId>();
  page.body_.splice(0, in.sized());
  page.log_ = PageLog::restore(in);
  std::ignore = page.coded();  // Checks the bounds that precede it.
  return page;
}

}  // namespace kestrel
