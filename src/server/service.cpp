#include "server/service.h"

#include "os/clock.h"
#include "server/timing.h"

namespace kestrel::server {
namespace {

class Stream final : public PublishStream {
 public:
  Stream(Station& station, std::uint64_t number) : station_(station), number_(number) {}

  void submit(Batch batch, std::function<void(Receipt)> done) override {
    if (!batch.publisher.empty()) {
      station_.publishers.heard_from(batch.publisher, local_now());
      station_.publishers.count_writes(batch);
    }
    station_.desk.submit(number_, std::move(batch), std::move(done));
  }

 private:
  Station& station_;
  std::uint64_t number_;
};

}  // namespace

Service::Service(Station& station)
    : station_(station), thread_([this](const std::stop_token& stop) { serve_reads(stop); }) {}

std::shared_ptr<const Schema> Service::schema() const {
  // An old checkpoint's schema may lack a field that the feed has by now.
  return station_.standing.role() >= Role::kStandby ? station_.replica.schema() : nullptr;
}

std::uint64_t Service::air_bits_per_second() const { return station_.transmitter.rate_bits_per_second(); }

std::unique_ptr<PublishStream> Service::open_stream() {
  return std::make_unique<Stream>(station_, ++streams_);
}

void Service::heard_from(const std::string& publisher) {
  station_.publishers.heard_from(publisher, local_now());
}

void Service::read(std::function<void(const Store*)> reader) {
  std::unique_lock lock(mutex_);
  if (readers_.size() >= kMostWaitingReads) {
    lock.unlock();
    return reader(nullptr);
  }
  readers_.push_back(std::move(reader));
  bell_.ring();
}

void Service::serve_reads(const std::stop_token& stop) {
  for (bool last = false; !last;) {
    bell_.wait(stop, kPulseLifetime);
    last = stop.stop_requested();
    Readers readers;
    {
      const std::scoped_lock lock(mutex_);
      readers.swap(readers_);
    }
    const bool current = !readers.empty() && !last && station_.catch_up();
    for (const auto& reader : readers) current ? station_.replica.read(reader) : reader(nullptr);
  }
}

}  // namespace kestrel::server
