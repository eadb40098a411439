#include "terminal/core/held_page.h"

#include <tuple>

namespace kestrel::core {

HeldPage::HeldPage(wire::ModelId model, const KeyRange* range, ByteView coded) : model_(model) {
  set_body(range, coded);
}

void HeldPage::refill(wire::ModelId model, const KeyRange* range, ByteView coded) {
  set_body(range, coded);
  model_ = model;
  gap_ = 0;
}

void HeldPage::set_body(const KeyRange* range, ByteView coded) {
  thread_local Bytes bounds;
  bounds.clear();
  Writer out(bounds);
  out.text(range != nullptr ? range->lower : "");
  write_value(out, range != nullptr && range->upper ? Value(*range->upper) : Value());
  body_.assign(bounds, coded);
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

void HeldPage::set_range(const KeyRange& range) {
  body_ = std::move(HeldPage(model_, &range, coded()).body_);
}

void HeldPage::save(Writer& out) const {
  out.fixed(model_);
  out.sized(body_.view());
}

HeldPage HeldPage::restore(Reader& in) {
  HeldPage page;
  page.model_ = in.fixed<wire::ModelId>();
  page.body_.assign(in.sized());
  std::ignore = page.coded();  // Checks the bounds that precede it.
  return page;
}

}  // namespace kestrel::core
