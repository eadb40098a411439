// A guest's session with one run of one host.
#pragma once

#include "terminal/runtime/owning_process.h"
#include "terminal/runtime/standing.h"
#include "terminal/runtime/waiter.h"
#include "terminal/sharing/doors.h"
#include "terminal/sharing/shared_memory.h"

namespace kestrel::sharing {

Progress no_terminal(std::string reason);

/// Any thread may call it. Calls that overlap each have a connection.
class Link final : public Basis::Issuer, public std::enable_shared_from_this<Link> {
 public:
  /// The host has begun to answer on `first`, which was made at `knocked`. Throws Broken, and Refused if the
  /// host has another clock.
  Link(Door door, Connection first, Instant knocked);

  [[nodiscard]] const Bulletin& bulletin() const { return bulletin_->head<const Bulletin>(); }
  [[nodiscard]] bool is_to_daemon() const { return welcome_.is_daemon; }
  /// Whether the session has ended, with all its watches and snapshots.
  [[nodiscard]] bool is_lost() const { return anchor_.await(0s); }
  void close();
  [[nodiscard]] runtime::Standing standing(const Stamp& stamp) const override;

  /// Gives why there is no result if the deadline passes or the connection breaks. Past the deadline it still
  /// waits for a host that is alive. Throws Aborted, Refused and Cancelled.
  template <class Call>
  runtime::Attempt<typename Call::Result> call(const Call& asked, const Wait& wait,
                                               os::Descriptor* passed = nullptr) {
    process_.refuse_others();
    const std::vector<ObjectId> released = take_released();
    const auto now = Wait::Clock::now();
    const Duration timeout = std::max(wait.deadline, now) - now;
    runtime::Attempt<Bytes> reply =
        exchange(make_frame(Call::kKind, 0, released, timeout, asked), released, wait, passed);
    if (auto* progress = std::get_if<Progress>(&reply)) return std::move(*progress);
    Reader in(std::get<Bytes>(reply));
    return decode<typename Call::Result>(in);
  }

  ObjectId new_object() { return ++objects_; }
  /// It does not wait for the host.
  void release(ObjectId object);

 private:
  runtime::Attempt<Bytes> exchange(const Bytes& frame, const std::vector<ObjectId>& released,
                                   const Wait& wait, os::Descriptor* passed);
  runtime::Attempt<Bytes> await_reply(Connection connection, const Wait& wait, os::Descriptor* passed);
  [[nodiscard]] Patience patience_for(const Wait& wait) const;
  Welcome join(const Connection& connection, const Patience& patience, os::Descriptor* bulletin) const;
  Connection connect(const Patience& patience);
  std::optional<Connection> take_idle();
  void put_back(Connection connection);
  std::vector<ObjectId> take_released();
  void release_later(const std::vector<ObjectId>& objects);

  runtime::OwningProcess process_;
  Door door_;
  std::uint64_t secret_ = random_secret();
  Connection anchor_;  ///< It carries no call, and keeps the session while other connections come and go.
  Welcome welcome_;
  std::optional<Mapping> bulletin_;
  std::atomic<ObjectId> objects_ = 0;
  std::mutex mutex_;  ///< Guards the rest.
  bool closed_ = false;
  std::vector<Connection> idle_;
  std::vector<ObjectId> released_;
};

/// A watch or a snapshot at the host, for as long as this lives.
struct HostedObject {
  explicit HostedObject(std::shared_ptr<Link> to) : link(std::move(to)) {}
  HostedObject(const HostedObject&) = delete;
  HostedObject& operator=(const HostedObject&) = delete;
  ~HostedObject() { link->release(id); }

  std::shared_ptr<Link> link;
  ObjectId id = link->new_object();
};

}  // namespace kestrel::sharing
