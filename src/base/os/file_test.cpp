#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "base/os/checked_file.h"
#include "base/os/scratch_folder.h"

namespace kestrel::os {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr FileFormat kFormat{"sample", 2};

class Files : public testing::Test {
 public:
  ScratchFolder folder;
  std::filesystem::path path = folder.path() / "file";
};

TEST_F(Files, PiecesComeBackWithTheirBounds) {
  const std::vector<Bytes> pieces{{1, 2}, {}, Bytes(200'000, 7), {3}};
  CheckedFileWriter writer(path, kFormat, kPrivateFile);
  for (const Bytes& piece : pieces) writer.write(piece);
  writer.commit();
  EXPECT_EQ(status(path).permissions(), static_cast<std::filesystem::perms>(kPrivateFile));

  CheckedFileReader reader(path, {"sample", 3});
  std::vector<Bytes> read;
  while (const auto piece = reader.next()) read.emplace_back(piece->begin(), piece->end());
  EXPECT_EQ(read, pieces);
  EXPECT_EQ(reader.version(), 2);
}

TEST_F(Files, AnyDamageIsNoticed) {
  write_checked_file(path, kFormat, as_bytes("content"));
  const Bytes good = read_file(path);
  std::vector<Bytes> bad;
  bad.emplace_back(good).push_back(0);
  for (std::size_t byte = 0; byte < good.size(); ++byte) {
    bad.emplace_back(good)[byte] ^= 0x40U;
    bad.emplace_back(good).resize(byte);
  }
  for (const Bytes& bytes : bad) {
    write_file(path, bytes);
    EXPECT_THROW(read_checked_file(path, kFormat), FormatError);
  }
}

TEST_F(Files, AnotherKindOrALaterVersionIsNamed) {
  write_checked_file(path, kFormat, {});
  EXPECT_THAT(
      [&] {
        read_checked_file(path, {"other", 2});
      },
      ThrowsMessage<FormatError>(HasSubstr("other file")));
  EXPECT_THAT(
      [&] {
        read_checked_file(path, {"sample", 1});
      },
      ThrowsMessage<FormatError>(HasSubstr("version 2")));
}

TEST_F(Files, AFailedWriteLeavesTheOldFile) {
  write_file(path, as_bytes("old"));
  rlimit before{};
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit small{.rlim_cur = 1000, .rlim_max = before.rlim_max};
  static_cast<void>(std::signal(SIGXFSZ, SIG_IGN));
  setrlimit(RLIMIT_FSIZE, &small);
  bool failed = false;
  try {
    write_file(path, Bytes(2000));
  } catch (const std::system_error&) {
    failed = true;
  }
  setrlimit(RLIMIT_FSIZE, &before);
  EXPECT_TRUE(failed);
  EXPECT_EQ(as_text(read_file(path)), "old");
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(folder.path())), 1);
}

TEST_F(Files, AFolderHasOneHolder) {
  make_folder(path / "inner/");
  {
    const Descriptor lock = lock_folder(path);
    EXPECT_THROW(static_cast<void>(lock_folder(path)), InputError);
  }
  EXPECT_NO_THROW(static_cast<void>(lock_folder(path)));
}

}  // namespace
}  // namespace kestrel::os
