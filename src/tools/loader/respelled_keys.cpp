#include "tools/loader/respelled_keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "base/csv/row_reader.h"
#include "base/record/text.h"
#include "tools/loader/load_plan.h"

namespace kestrel::loader {
namespace {

constexpr std::size_t kLongestPaddedCode = 12;

std::vector<std::string> earlier_spellings(std::string_view key) {
  const std::string bare(csv::trimmed(key));
  std::vector<std::string> spellings = {bare, boost::to_upper_copy(bare), boost::to_lower_copy(bare)};
  const std::size_t digits = std::min(bare.find_first_not_of("0123456789"), bare.size());
  if (digits == 0) return spellings;
  const std::size_t zeros = std::min(bare.find_first_not_of('0'), digits - 1);
  for (std::size_t count = 0; count + digits - zeros <= kLongestPaddedCode; ++count)
    spellings.push_back(std::string(count, '0') + bare.substr(zeros));
  return spellings;
}

}  // namespace

void check_not_respelled(std::string_view key, std::span<const std::string_view> in_file,
                         loads::SourceNumber source, const FeedView& feed) {
  for (const std::string& earlier : earlier_spellings(key)) {
    const std::optional<loads::Membership> member = feed.membership(earlier, source);
    const bool is_listed = member ? !member->dropped : feed.is_exported(earlier);
    if (!is_listed || std::ranges::binary_search(in_file, std::string_view(earlier))) continue;
    throw LoadRefused(Objection::kRespelledKey,
                      fmt::format("the file has the new key {} and lacks {}, so a spreadsheet may have "
                                  "respelled it. If it is another key, give --trust-file",
                                  in_quotes(key), in_quotes(earlier)));
  }
}

}  // namespace kestrel::loader
