// What a window proves about a page, from the server's frame to the terminal's rule.
#include "server/broadcast/page_frames.h"
#include "terminal/cache/suspicion.h"
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

TEST(Window, NeverClearsAPageFromTheVersionBeforeItChanged) {
  Rig rig(store_testing::loaded_store(10));
  rig.run_until([&] { return rig.store.version() >= 500; });
  rig.commit_now({set_name(numbered_key(0), "Renamed")});
  const Version changed_at = rig.store.version();
  const GroupIndex group = rig.store.schema().group_by_field()[kName];
  repair::ReportStream stream;
  const std::shared_ptr<const Schema> no_schema;
  const core::ReportRing empty_ring(kOtherSection, stream, no_schema, one_by_one);

  // An error of one shows only when a span starts right at the change, so every later version is tried.
  std::size_t cleared = 0;
  for (; rig.store.version() < changed_at + 500;
       rig.commit_now({store_testing::set_bid(numbered_key(0), 1)})) {
    const Bytes bytes = broadcast::write_window(rig.store, group, 0, 1);
    Reader in(bytes);
    const auto window = std::get<wire::WindowFrame>(wire::read_frame(in).value());
    ASSERT_FALSE(core::window_clears(window, empty_ring, 0, changed_at - 1)) << window.version - changed_at;
    cleared += core::window_clears(window, empty_ring, 0, changed_at) ? 1 : 0;
  }
  EXPECT_GT(cleared, 1) << "no span but the present version's started at the change";
}

}  // namespace
}  // namespace kestrel::terminal_testing
