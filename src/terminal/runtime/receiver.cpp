#include "terminal/runtime/receiver.h"

#include <future>

#include "base/os/udp_receiver.h"

namespace kestrel::runtime {

Receiver::Receiver(SharedState& state, FloorPersister& floor_persister, std::unique_ptr<PacketSource> source,
                   const CoreMaker& make_core) {
  std::packaged_task<void()> open([&] {
    state.core.open(make_core());
    state.intake.open(std::move(source),
                      [&floor_persister](const core::Remembered& floor) { floor_persister.offer(floor); });
  });
  std::future<void> opened = open.get_future();
  thread_ = std::jthread([&state, open = std::move(open)](const std::stop_token& stop) mutable {
    pthread_setname_np(pthread_self(), "kestrel-receive");
    open();
    for (std::optional<Intake::NextTurn> next; !stop.stop_requested() && (next = state.intake.take_turn());) {
      state.notifier.demand().sleep(next->earliest - os::local_now(), stop);
      const Instant now = os::local_now();
      if (next->earliest < next->latest && now < next->latest)
        os::wait_for_any(next->descriptors, next->latest - now);
    }
    state.intake.close();
  });
  opened.get();
}

}  // namespace kestrel::runtime
