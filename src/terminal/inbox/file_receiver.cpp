#include "terminal/inbox/file_receiver.h"

#include <pthread.h>

#include "format/files/flow.h"

namespace kestrel::inbox {
namespace {

using namespace std::chrono_literals;

/// More packets than this are lost, as on the link.
constexpr std::size_t kMostArrivedBytes = std::size_t{4} << 20U;
constexpr std::size_t kBytesBesidePacket = 64;
constexpr Duration kGatheringOfPieces = 50ms;
constexpr Duration kPauseAfterFailure = 5s;

class FileTap final : public PacketSource {
 public:
  FileTap(std::unique_ptr<PacketSource> source, std::function<void(ByteView)> take)
      : source_(std::move(source)), take_(std::move(take)) {}

  void drain(const PacketSink& sink) override { source_->drain(before(sink)); }
  void drain_reports(const PacketSink& sink) override { source_->drain_reports(before(sink)); }
  void drain_until(const PacketSink& sink, const std::function<bool()>& stop) override {
    source_->drain_until(before(sink), stop);
  }
  [[nodiscard]] std::uint64_t overflows() const override { return source_->overflows(); }
  [[nodiscard]] std::size_t capacity() const override { return source_->capacity(); }
  [[nodiscard]] std::vector<int> report_descriptors() const override { return source_->report_descriptors(); }

 private:
  [[nodiscard]] PacketSink before(const PacketSink& sink) const {
    return [this, &sink](const Packet& packet) {
      files::is_file_packet(packet.bytes) ? take_(packet.bytes) : sink(packet);
    };
  }

  std::unique_ptr<PacketSource> source_;
  std::function<void(ByteView)> take_;
};

}  // namespace

std::unique_ptr<PacketSource> FileReceiver::tap(std::unique_ptr<PacketSource> source) {
  return std::make_unique<FileTap>(std::move(source), std::bind_front(&FileReceiver::offer, this));
}

void FileReceiver::offer(ByteView datagram) {
  std::unique_lock lock(mutex_);
  if (arrived_bytes_ > kMostArrivedBytes) return;
  arrived_bytes_ += datagram.size() + kBytesBesidePacket;
  arrived_.emplace_back(datagram.begin() + wire::kPacketHeaderBytes, datagram.end());
  lock.unlock();
  wakeup_.notify();
}

void FileReceiver::follow(std::optional<PresentAir> air) {
  std::unique_lock lock(mutex_);
  const bool is_news = air && (!status_.air || status_.air->offered != air->offered);
  status_.air = std::move(air);
  lock.unlock();
  if (is_news) wakeup_.notify();
}

void FileReceiver::check_again(const std::string& name) {
  std::unique_lock lock(mutex_);
  doubted_.insert(name);
  lock.unlock();
  wakeup_.notify();
}

void FileReceiver::start() {
  thread_ = std::jthread([this](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "kestrel-files");
    for (; !stop.stop_requested(); os::pause(stop, kPauseAfterFailure)) {
      try {
        receive(stop);
      } catch (const std::system_error& error) {
        const std::scoped_lock lock(mutex_);
        status_.problem = error.what();
      }
    }
  });
}

void FileReceiver::receive(const std::stop_token& stop) {
  Inbox inbox(settings_);
  for (bool is_last = false; !is_last; os::pause(stop, kGatheringOfPieces)) {
    is_last = stop.stop_requested();
    std::unique_lock lock(mutex_);
    const std::vector<Bytes> bodies = std::exchange(arrived_, {});
    arrived_bytes_ = 0;
    const std::set<std::string> doubted = std::exchange(doubted_, {});
    std::optional<PresentAir> air = status_.air;
    lock.unlock();
    inbox.follow(std::move(air));
    for (const std::string& name : doubted) inbox.check_again(name);
    for (const Bytes& body : bodies) inbox.take(body);
    std::vector<FileStatus> files = inbox.list();
    lock.lock();
    std::swap(status_.files, files);
    status_.problem.clear();
    lock.unlock();
    wakeup_.wait(stop, 1h);
  }
}

FileReceiver::Status FileReceiver::status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

}  // namespace kestrel::inbox
