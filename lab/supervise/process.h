// One run of a server: the shipped SupervisorCore, and the steps by which Supervisor, MemberStarter and
// RollCall carry out what it decides. Each step makes at most one call, so a fault can come between any two.
#pragma once

#include "lab/supervise/etcd.h"

namespace kestrel::lab::supervise {

class Process {
 public:
  Process(World& world, Etcd& etcd, std::size_t self);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  /// Its member dies with it.
  ~Process();

  /// Takes the next step if that is due.
  void step();

 private:
  using Step = void (Process::*)();
  using Request = std::function<std::optional<Place>()>;

  [[nodiscard]] Machine& machine() const { return world_.machines[self_]; }
  [[nodiscard]] cluster::SupervisorCore& core() const { return *machine().core; }
  [[nodiscard]] cluster::Voters voters() const;
  void then(Step next, Duration wait = {});
  void describe(const std::string& words);
  void stop_member();
  void fail(const std::string& why);

  [[nodiscard]] std::optional<cluster::MemberStatus> ask(std::size_t server) const;
  [[nodiscard]] std::optional<cluster::MemberStatus> ask_through(std::size_t server,
                                                                 std::size_t absent) const;
  [[nodiscard]] cluster::MemberStatuses ask_all() const;
  /// Gives nothing if it is refused or unanswered. In that last case it may take effect, now or later.
  std::optional<Place> call(std::size_t from, std::size_t to, const Request& request);
  std::optional<Place> ask_for_change(std::size_t server, Entry change, std::size_t voters_to_leave = 0);
  /// Goes on with `next` once the sponsor has applied that change.
  void change_members(const Entry& change, Step next);
  void await_change();

  void begin_round();
  void await_probe();
  void after_probe();
  void call_roll();
  void warn_quorum();
  void remove_silent();
  void await_removal();
  void begin_asking();
  void ask_next();
  void act();

  void obtain_promise();
  void launch_seed();
  void finish_seed();
  void begin_joining();
  void clear_seats();
  void launch_learner();
  bool await_member(bool done, bool promoting);
  void catch_up();
  void await_promotion();
  void prepare_to_vote();
  void adopt();

  World& world_;
  Etcd& etcd_;
  std::size_t self_;
  Step next_ = &Process::begin_round;
  Step after_change_ = nullptr;
  Instant due_;
  Instant began_;  ///< The wait that is under way.
  Instant sponsored_at_;
  cluster::MemberStatuses statuses_;
  cluster::ServerSet known_silent_;
  std::size_t first_asked_ = 0;
  std::size_t turn_ = 0;  ///< Among those that are asked one by one.
  cluster::Decision decision_;
  std::optional<Place> awaited_;
  MemberId learner_ = 0;
  cluster::Warning warning_;
  std::size_t voters_to_leave_ = 0;
  Version held_ = 0;
};

}  // namespace kestrel::lab::supervise
