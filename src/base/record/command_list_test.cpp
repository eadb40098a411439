#include "base/record/command_list.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(CommandList, CarriesValuesOfEverySizeAndRefusesThemCutShort) {
  std::vector<Value> values{Value(), "", "text", std::string(300, 'x'), INT64_MIN, INT64_MAX};
  for (unsigned bits = 0; bits < 63; ++bits) {
    for (const std::int64_t near : {-1, 0}) {
      values.emplace_back(near + (std::int64_t{1} << bits));
      values.emplace_back(near - (std::int64_t{1} << bits));
    }
  }
  for (const Value& value : values) {
    const Command command{.key = "K", .fields = {{1, value}, {200, INT64_MIN}, {3, value}}};
    Bytes bytes;
    Writer out(bytes);
    CommandList{command}.write(out);
    Reader in(bytes);
    const CommandList arrived = CommandList::read(in);
    EXPECT_EQ(Command(arrived.front()).fields, command.fields);
    EXPECT_EQ(arrived.front().key_hash, quick_hash("K"));

    const ByteView packed = Reader(bytes).sized();
    Bytes cut;
    Writer(cut).sized(packed.first(packed.size() - 1));
    Reader short_in(cut);
    EXPECT_THROW(CommandList::read(short_in), FormatError);
  }
}

}  // namespace
}  // namespace kestrel
