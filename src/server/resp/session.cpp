#include "server/resp/session.h"

#include <fmt/format.h>

#include "base/record/time_spelling.h"
#include "server/publishers/access.h"
#include "server/resp/load_commands.h"

namespace kestrel::resp {
namespace {

using Role = CommandSpec::Role;

constexpr std::string_view kOk = "+OK\r\n";
constexpr std::string_view kQueued = "+QUEUED\r\n";
constexpr std::string_view kAborted = "EXECABORT Transaction discarded because of previous errors.";
constexpr std::string_view kNoMemory = "publishers' requests fill the memory set aside for them";
constexpr std::string_view kClosedMeanwhile = "the connection was closed while the write waited";
constexpr std::string_view kOverloaded = "the feed is overloaded: publish more slowly";
/// More than the sockets at both ends hold. A publisher that never pauses is believed again after this.
constexpr std::size_t kMostPiledUpBytes = std::size_t{16} << 20U;

std::size_t largest_reply_to(Verb survey) {
  if (survey == Verb::kLedger) return loads::Sources::kMostBytes;
  return survey == Verb::kScan ? kMaxScanCount * kMaxKeyBytes : kAssuredBytes;
}

Pipeline::Survey survey_for(Verb verb, Words words, const ListenerState& shared,
                            const PublisherAccount& account) {
  if (verb == Verb::kLoads || verb == Verb::kLedger) {
    return [&feed = shared.feed, survey = load_survey(verb, words, account)](const store::ChannelStores&) {
      return survey(feed.loads());
    };
  }
  if (verb == Verb::kDbsize)
    return [](const store::ChannelStores& store) { return fmt::format(":{}\r\n", store.record_count()); };
  return [scanner = shared.scanner, request = parse_scan(words)](const store::ChannelStores& store) {
    std::string text;
    RespWriter out(text);
    try {
      const ScanResult found = scanner->scan(store, request);
      out.array(2);
      out.bulk(std::to_string(found.cursor));
      out.array(found.keys.size());
      for (const std::string& key : found.keys) out.bulk(key);
    } catch (const InputError& error) {
      out.error(fmt::format("ERR {}", error.what()));
    }
    return text;
  };
}

}  // namespace

Session::Session(ListenerState& shared, std::function<void()> wake, std::string host, ClosedTest closed)
    : shared_(shared),
      client_(shared, std::move(host)),
      catch_up_(shared.feed, wake),
      pipeline_(shared.feed, std::move(wake), std::move(closed)),
      lapses_(shared.feed.lapses()) {}

Session::~Session() { charge(0, 0); }

void Session::receive(std::string_view bytes, Arrival arrival) {
  review_lapses();
  transit_ = transit_of(arrival);
  arrival_ = arrival;
  if (outdated_ == 0) outdated_.reset();
  if (outdated_) *outdated_ -= std::min(*outdated_, bytes.size());
  if (arrival.last < shared_.feed.last_lapse()) outdated_ = kMostPiledUpBytes;
  overdue_ = shared_.waiting_connections > (charged_waiting_ > 0 ? 1U : 0U) &&
             std::max(arrival.received, shared_.feed.pace().steady_since) < arrival.read - kUnreadLimit;
  catch_up_.forget();
  parser_.append(bytes);
  starved_ = false;
}

Duration Session::transit_of(const Arrival& arrival) const {
  const Duration unproven = std::max(arrival.received - arrival.open_until, Duration::zero());
  if (!transit_) return unproven;
  // Nothing shows that a connection is open while its input waits here, but that wait is this server's doing.
  const Duration pause = arrival_.more_waits ? Duration::zero() : arrival.received - arrival_.received;
  return std::min(unproven, *transit_ + std::max(pause, Duration::zero()));
}

void Session::advance(std::size_t unsent) {
  const auto output_room = [&] { return room() - std::min(room(), unsent); };
  review_lapses();
  schema_state_ = catch_up_.state();
  if (client_.refresh_account(schema_state_)) review_rights();
  pipeline_.advance(output_room());
  if (!starved_ && !pipeline_.broken()) {
    schema_ = shared_.feed.schema();
    try {
      run_commands(unsent);
    } catch (const FormatError& error) {
      hang_up(fmt::format("ERR Protocol error: {}", error.what()));
    }
    pipeline_.advance(0);
  }
  if (starved_ && !arrival_.more_waits) outdated_.reset();
  if (ended_ || pipeline_.broken()) pipeline_.hurry();
  const std::size_t queued = transaction_ ? transaction_->work.counted_bytes() : 0;
  charge(parser_.held_bytes() + queued + pipeline_.waiting_bytes() + pipeline_.output_bytes() + unsent,
         pipeline_.waiting_load());
}

std::size_t Session::room() const {
  return shared_.short_of_memory() || !logged_in() ? kAssuredBytes : kPipelineBytes;
}

void Session::review_lapses() {
  const std::uint64_t lapses = shared_.feed.lapses();
  if (std::exchange(lapses_, lapses) == lapses) return;
  refuse_unsent(publishers::kOutOfTouch);
  if (!starved_ || arrival_.more_waits) outdated_ = kMostPiledUpBytes;
}

void Session::give_up_writes() {
  if (!std::exchange(given_up_, true)) refuse_unsent(kClosedMeanwhile);
}

void Session::refuse_unsent(std::string_view cause) {
  pipeline_.review_unsent([&](Work& work) { throw CodedError(temporary_refusal(work.effect, cause)); });
  if (transaction_) transaction_->postponed = cause;
}

void Session::review_rights() {
  const auto check = [account = client_.account()](Work& work) {
    if (account == nullptr) throw CodedError("NOPERM this credential has been revoked");
    // A connection may log in again under another name while its earlier writes wait.
    if (work.batch.publisher != account->name) throw CodedError("NOPERM the publishers' rights have changed");
    work.batch.rights = account->rights_digest;
    work.batch.commands.rewrite([&](Command& command) { apply_rights(*account, *work.schema, command); });
    apply_rights_to_loads(work, *account);
  };
  pipeline_.review_unsent([&](Work& work) {
    try {
      check(work);
    } catch (const CodedError& error) {
      if (!work.batch.sequence) throw;
      work.spoil(error.what());
    }
  });
  if (client_.must_leave()) return hang_up({});
  try {
    if (transaction_) check(transaction_->work);
  } catch (const CodedError& error) {
    if (transaction_->refusal.empty()) transaction_->refusal = error.what();
  }
}

void Session::run_commands(std::size_t unsent) {
  const std::size_t most = room();
  const std::size_t window = std::min(most, shared_.window());
  std::uint64_t count = 0;
  while (!starved_ && schema_state_ != CatchUp::State::kWaiting && pipeline_.waiting_load() < window &&
         pipeline_.output_bytes() + unsent < most) {
    Words words = std::exchange(awaiting_schema_, {});
    if (words.empty()) words = parser_.next(logged_in() ? kMaxRequestBytes : kMaxLoginRequestBytes);
    starved_ = words.empty();
    if (starved_) break;
    run_or_refuse(words);
    if (awaiting_schema_.empty()) {
      ++count;
      if (transaction_) transaction_->digest.add(words);
    }
    if (client_.must_leave()) hang_up({});
  }
  send_train();
  shared_.commands += count;
  if (starved_ && parser_.held_bytes() > kAssuredBytes && shared_.short_of_memory()) {
    // The unfinished command may be a write.
    const Effect effect = transaction_ ? std::max(transaction_->effect, Effect::kPlain) : Effect::kPlain;
    hang_up(temporary_refusal(effect, kNoMemory));
  }
}

void Session::hang_up(std::string_view error) {
  if (!error.empty()) reply_error(error);
  awaiting_schema_ = {};
  parser_ = {};
  transaction_.reset();
  starved_ = true;
  ended_ = true;
}

void Session::run_or_refuse(Words words) {
  try {
    return run(words);
  } catch (const UnknownField& error) {
    if (schema_state_ != CatchUp::State::kCurrent) return await_schema(words);
    reply_error(fmt::format("ERR {}", error.what()));
  } catch (const Forbidden& error) {
    if (schema_state_ != CatchUp::State::kCurrent) return await_schema(words);
    reply_error(error.what());
  } catch (const CodedError& error) {
    reply_error(error.what());
  } catch (const InputError& error) {
    reply_error(fmt::format("ERR {}", error.what()));
  }
  if (!transaction_) return;
  keep_only_number(transaction_->work);
  transaction_->refusal = kAborted;
}

void Session::await_schema(Words words) {
  if (schema_state_ == CatchUp::State::kUnasked) {
    awaiting_schema_ = words;
    schema_state_ = CatchUp::State::kWaiting;
    catch_up_.ask();
  } else if (transaction_) {
    transaction_->postponed = kCannotVouch;
    pipeline_.add_reply(kQueued);
  } else {
    reply_error(temporary_refusal(effect_of(find_command(words)), kCannotVouch));
  }
}

void Session::run(Words words) {
  const CommandSpec& spec = find_command(words);
  if (!logged_in() && spec.role != Role::kLogin) {
    const std::string_view cause = client_.postponed_login();
    if (cause.empty()) throw CodedError(std::string(kNoAuth));
    return hang_up(temporary_refusal(effect_of(spec), cause));  // A client logs in again only as it connects.
  }
  if (board_train(spec, words)) return;
  send_train();
  // Client libraries send a bare PING by themselves, whatever has become of the publisher's source.
  if (spec.verb == Verb::kPing && words.size() == 2 && is_named(words[1], "alive")) {
    if (transaction_) {
      transaction_->work.batch.alive = true;
    } else {
      show_life();
    }
  }
  if (spec.verb == Verb::kSchema && schema_ && schema_state_ != CatchUp::State::kCurrent)
    return await_schema(words);
  if (spec.role == Role::kTransaction) return control_transaction(spec.verb);
  if (transaction_ && spec.verb != Verb::kQuit) return queue(spec, words);
  if (spec.role == Role::kLogin || spec.role == Role::kLocal) {
    return pipeline_.add_reply(client_.answer(spec.verb, words));
  }
  run_alone(spec, words);
}

bool Session::board_train(const CommandSpec& spec, Words words) {
  const bool writes_one_key =
      spec.role == Role::kWrite && (spec.last_key == 1 || (spec.last_key < 0 && words.size() == 2));
  if (transaction_ || !writes_one_key) return false;
  if (!train_) {
    // One that had to wait here might have to be judged again, write by write.
    if (!schema_ || !objection().empty() || shared_.short_of_memory() ||
        !pipeline_.is_clear_for(client_.account()->name))
      return false;
    train_ = new_work(false);
  }
  add_command(*train_, spec, words, *client_.account());
  if (train_->counted_bytes() > kAssuredBytes) send_train();
  return true;
}

void Session::send_train() {
  if (!train_) return;
  train_->batch.is_train = train_->batch.commands.size() > 1;
  if (train_->writes()) pipeline_.add(dated(std::move(*train_)));
  train_.reset();
}

void Session::show_life() {
  // One that has waited too long says nothing of the present.
  if (client_.account()->id == kAnonymous || !objection().empty()) return;
  Batch ping = new_work(false).batch;
  ping.alive = true;
  ping.received = arrival_.received;
  ping.open_until = arrival_.open_until;
  ping.transit = transit_.value();
  shared_.feed.show_life(std::move(ping));
}

void Session::run_alone(const CommandSpec& spec, Words words) {
  const auto refuse = [&](std::string_view cause) { reply_error(temporary_refusal(effect_of(spec), cause)); };
  if (!schema_) return refuse(kStarting);
  Work work = new_work(false);
  if (spec.role == Role::kSurvey) {
    work.bytes = largest_reply_to(spec.verb);
    if (work.bytes > kAssuredBytes && shared_.short_of_memory()) return refuse(kNoMemory);
    return pipeline_.add(std::move(work), survey_for(spec.verb, words, shared_, *client_.account()));
  }
  add_command(work, spec, words, *client_.account());
  if (work.counted_bytes() > kAssuredBytes && shared_.short_of_memory()) return refuse(kNoMemory);
  add(std::move(work));
}

std::string_view Session::objection() const {
  if (given_up_) return kClosedMeanwhile;
  if (outdated_) return publishers::kOutOfTouch;
  return overdue_ ? kOverloaded : "";
}

void Session::add(Work work) {
  if (work.writes() && !objection().empty()) return reply_error(temporary_refusal(work.effect, objection()));
  pipeline_.add(dated(std::move(work)));
}

Work Session::dated(Work work) const {
  work.batch.received = arrival_.received;
  work.batch.open_until = arrival_.open_until;
  work.batch.round_trip = arrival_.round_trip;
  work.batch.transit = transit_.value();
  if (!pipeline_.has_answered_write()) work.batch.opening = arrival_.opening;
  return work;
}

void Session::queue(const CommandSpec& spec, Words words) {
  if (spec.role == Role::kLogin || spec.role == Role::kSurvey || spec.verb == Verb::kClient ||
      spec.verb == Verb::kOpen) {
    throw InputError(fmt::format("'{}' is not allowed inside MULTI", spec.name));
  }
  Transaction& open = transaction_.value();
  open.effect = std::max(open.effect, effect_of(spec));
  follow_schema(open);
  if (open.work.counted_bytes() > kAssuredBytes && shared_.short_of_memory()) {
    open.work = new_work(true);
    open.postponed = kNoMemory;
  }
  if (open.postponed.empty()) {
    spec.role == Role::kLocal ? add_spelled_reply(open.work, client_.answer(spec.verb, words))
                              : add_command(open.work, spec, words, *client_.account());
  }
  pipeline_.add_reply(kQueued);
}

void Session::follow_schema(Transaction& open) const {
  if (!schema_) open.postponed = kStarting;
  if (!open.postponed.empty() || open.work.schema == schema_) return;
  open.work.schema = schema_;
  const std::string& relied_on = open.work.batch.utc_offset;
  if (!relied_on.empty() && relied_on != utc_offset_of(*schema_)) open.postponed = publishers::kOffsetChanged;
}

void Session::control_transaction(Verb verb) {
  if (verb == Verb::kMulti) {
    if (transaction_) throw InputError("MULTI calls can not be nested");
    transaction_ = Transaction{.work = new_work(true)};
    return pipeline_.add_reply(kOk);
  }
  if (!transaction_)
    return reply_error(verb == Verb::kExec ? "ERR EXEC without MULTI" : "ERR DISCARD without MULTI");
  Transaction closed = std::move(*transaction_);
  transaction_.reset();
  if (verb == Verb::kDiscard) return pipeline_.add_reply(kOk);
  // A postponed transaction's number may not have been read.
  const bool numbered =
      closed.postponed.empty() ? closed.work.batch.sequence.has_value() : closed.effect == Effect::kNumbered;
  if (!closed.refusal.empty() && !numbered) return reply_error(closed.refusal);
  // No client takes a first reply after the error of a queued command.
  if (closed.refusal == kAborted) keep_only_number(closed.work);
  if (Batch& batch = closed.work.batch; batch.sequence) {
    batch.digest = closed.digest.value();
    latest_tries_.follow_with(batch);
  }
  if (!closed.postponed.empty()) return reply_error(temporary_refusal(closed.effect, closed.postponed));
  if (!closed.refusal.empty()) closed.work.spoil(std::move(closed.refusal));
  // One that only reads may never reach the log.
  if (closed.work.batch.alive && !closed.work.writes()) show_life();
  add(std::move(closed.work));
}

Work Session::new_work(bool transaction) const {
  const PublisherAccount& account = *client_.account();
  return {.schema = schema_,
          .protocol = client_.protocol(),
          .transaction = transaction,
          .batch = {.publisher = account.name,
                    .credential = account.fingerprint,
                    .rights = account.rights_digest,
                    .publisher_id = account.id}};
}

void Session::keep_only_number(Work& work) const {
  auto sequence = std::move(work.batch.sequence);
  work = new_work(true);
  work.batch.sequence = std::move(sequence);
}

void Session::reply_error(std::string_view error) {
  send_train();
  std::string text;
  RespWriter(text).error(error);
  pipeline_.add_reply(text);
  ++shared_.error_replies;
}

void Session::charge(std::size_t held, std::size_t waiting) {
  if (waiting > 0 && charged_waiting_ == 0) ++shared_.waiting_connections;
  if (waiting == 0 && charged_waiting_ > 0) --shared_.waiting_connections;
  shared_.waiting_bytes += waiting - std::exchange(charged_waiting_, waiting);
  shared_.buffered_bytes += held - std::exchange(charged_, held);
}

}  // namespace kestrel::resp
