#include "terminal/valuation/confirmed_encoding.h"

#include <algorithm>

#include "base/record/basics.h"
#include "base/record/text.h"

namespace kestrel::valuation {
namespace {

Sheet sheet_if_readable(const std::string& text, const std::string& encoding) try {
  return read_holdings(csv::whole_text(text), encoding);
} catch (const InputError&) {
  return {};
}

bool has_a_header_of(const Layout& layout, const Sheet& sheet) {
  return std::ranges::any_of(layout.tables, [&](const Table& table) {
    return table.has_header() &&
           std::ranges::any_of(sheet.rows, [&](const Row& row) { return table.is_headed_by(row); });
  });
}

}  // namespace

std::string confirmed_encoding(const std::string& text, const std::function<SavedLayouts()>& layouts) {
  if (is_utf8(text)) return {};
  std::map<std::string, std::vector<Layout>> by_encoding;
  for (SavedLayout& saved : layouts()) {
    if (std::string encoding = saved.layout.encoding; !encoding.empty())
      by_encoding[std::move(encoding)].push_back(std::move(saved.layout));
  }
  std::erase_if(by_encoding, [&](const auto& entry) {
    const Sheet sheet = sheet_if_readable(text, entry.first);
    return std::ranges::none_of(entry.second, [&](const Layout& one) { return has_a_header_of(one, sheet); });
  });
  return by_encoding.size() == 1 ? by_encoding.begin()->first : "";
}

}  // namespace kestrel::valuation
