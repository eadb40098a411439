#include "tools/loader/new_keys.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "base/csv/row_reader.h"
#include "base/record/text.h"

namespace kestrel::loader {
namespace {

constexpr std::size_t kLongestPaddedCode = 12;

std::vector<std::string> earlier_spellings(std::string_view key) {
  const std::string bare(csv::trimmed(key));
  std::vector<std::string> spellings = {bare, boost::to_upper_copy(bare), boost::to_lower_copy(bare)};
  constexpr std::string_view kClassSigns = "./-_ ";
  for (const char sign : kClassSigns) {
    if (bare.find_first_of(kClassSigns) == std::string::npos) break;
    std::ranges::replace_if(
        spellings.emplace_back(bare), [&](char it) { return kClassSigns.find(it) != std::string::npos; },
        sign);
  }
  const std::size_t digits = std::min(bare.find_first_not_of("0123456789"), bare.size());
  if (digits == 0) return spellings;
  const std::size_t zeros = std::min(bare.find_first_not_of('0'), digits - 1);
  for (std::size_t count = 0; count + digits - zeros <= kLongestPaddedCode; ++count)
    spellings.push_back(std::string(count, '0') + bare.substr(zeros));
  return spellings;
}

}  // namespace

void check_not_respelled(std::string_view key, std::span<const std::string_view> in_file,
                         loads::SourceNumber source, const FeedView& feed, const Checks& overruled) {
  for (const std::string& earlier : earlier_spellings(key)) {
    const std::optional<loads::Membership> member = feed.membership(earlier, source);
    const bool is_listed = member ? !member->dropped : feed.is_exported(earlier);
    if (!is_listed || std::ranges::binary_search(in_file, std::string_view(earlier))) continue;
    object_unless(overruled, Check::kRespelled, Objection::kRespelledKey,
                  fmt::format("the file has the new key {} and lacks {}, so a spreadsheet may have "
                              "respelled it. If it is another key",
                              in_quotes(key), in_quotes(earlier)));
  }
}

void check_no_remarks(const importer::FileRecords& file, std::span<const std::size_t> new_keys,
                      const Checks& overruled) {
  static const RE2 kRemark(
      R"((?i)((grand|sub)[ _-]?)?(totals?|summe|gesamt|average|checksum):?|end([ _-]?of[ _-]?\w+)?|eof|trailer|footer|)"
      R"(((record|row)[ _-]?)?count:?|(records|rows):?|n/a|null|error|true|false|[.=_-]+)");
  static const RE2 kDateOrZero(R"(0|\d{1,4}[-/.]\d\d?[-/.]\d{1,4})");
  const importer::RecordSet& records = file.records;
  std::size_t figures = 0;
  for (std::size_t index = 0; index < records.size(); ++index)
    figures += std::isdigit(static_cast<unsigned char>(records.key(index).front())) != 0 ? 1 : 0;
  for (const std::size_t index : new_keys) {
    const std::string key(records.key(index));
    if (!RE2::FullMatch(key, kRemark) && (2 * figures >= records.size() || !RE2::FullMatch(key, kDateOrZero)))
      continue;
    object_unless(overruled, Check::kRemark, Objection::kRemark,
                  fmt::format("line {} would list the new key {}, but it may be a remark or a spoilt "
                              "key. If it is a record",
                              records.line(index), in_quotes(key)));
  }
}

}  // namespace kestrel::loader
