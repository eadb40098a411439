// A saved floor of either format, behind its checksum, and then the true air.
#include "base/os/scratch_folder.h"
#include "terminal/runtime/state_folder.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/sample_feed.h"

namespace kestrel::fuzz {
namespace {

constexpr os::FileFormat kFormat{"version floor", 2};

struct Folder {
  os::ScratchFolder scratch{"/dev/shm"};  // Each input is synced.
  runtime::StateFolder state{scratch.path() / "state", Rig::kFeed};
  std::filesystem::path floor_file = scratch.path() / fmt::format("state/{:016x}.floor", Rig::kFeed);
};

Folder& folder() {
  static Folder only_one;
  return only_one;
}

}  // namespace

std::vector<Bytes> seeds() {
  insist(
      folder().state.save_floor({1, sample_air().wall, std::chrono::seconds(1), 1, std::chrono::seconds(2)}),
      "the floor was not saved");
  std::vector<Bytes> inputs = {{0}, {1}};
  for (Bytes& input : inputs) Writer(input).raw(os::read_checked_file(folder().floor_file, kFormat));
  return inputs;
}

void try_input(ByteView input) {
  Reader in(input);
  const std::uint32_t version = 1 + in.fixed<std::uint8_t>() % kFormat.version;
  os::write_checked_file(folder().floor_file, {kFormat.name, version}, in.rest());
  Listener(folder().state.load_floor()).hear_sample_air(sample_store().version() + 2);
}

}  // namespace kestrel::fuzz
