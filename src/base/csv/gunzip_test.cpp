#include <gtest/gtest.h>

#include <fstream>

#include "base/csv/text_source.h"
#include "base/os/scratch_folder.h"
#include "base/record/basics.h"

namespace kestrel::csv {
namespace {

using namespace std::string_literals;

std::string unpacked(const std::string& bytes) {
  const os::ScratchFolder folder;
  std::ofstream(folder.path() / "file", std::ios::binary) << bytes;
  const TextSource source = unpacked_file(folder.path() / "file");
  std::string text;
  for (std::string_view piece = source(); !piece.empty(); piece = source()) text += piece;
  return text;
}

/// The compressed letter a, with its checksum and its length.
std::string body() { return "\x4B\x04\0\x43\xBE\xB7\xE8\x01\0\0\0"s; }

TEST(Gunzip, EveryByteMustBelongToASoundMember) {
  const std::string member = "\x1F\x8B\x08\0\0\0\0\0\0\x03"s + body();
  EXPECT_EQ(unpacked(member + member), "aa");
  for (const std::string& rest :
       {"\x1E" + member.substr(1), member.substr(0, 1), member.substr(0, 15), "\0\0"s + member, "b,2\n"s})
    EXPECT_THROW(unpacked(member + rest), InputError);
}

TEST(Gunzip, BgzipMustEndWithItsEmptyMember) {
  const std::string header = "\x1F\x8B\x08\x04\0\0\0\0\0\xFF\x06\0BC\x02\0\x1B\0"s;
  EXPECT_EQ(unpacked(header + body() + header + "\x03" + std::string(9, '\0')), "a");
  EXPECT_THROW(unpacked(header + body()), InputError);
}

}  // namespace
}  // namespace kestrel::csv
