#include "server/answers.h"

#include <algorithm>

#include "os/clock.h"
#include "record/text.h"
#include "server/timing.h"

namespace kestrel::server {
namespace {

bool take_parcel(Station& station, const Parcel& parcel) {
  if (!station.intake.offer(parcel)) return false;
  // The pulse that tells of a batch can come later than the batch's acknowledgement.
  for (const Submission& submission : parcel.submissions)
    station.publishers.heard_from(submission.batch->publisher, local_now());
  return true;
}

void take_pulse(Station& station, Pulse pulse) {
  const std::vector<std::string> others = servers_after(station.config, station.config.name);
  if (std::ranges::find(others, pulse.name) == others.end()) {
    throw InputError("it knows no other server named " + in_quotes(pulse.name));
  }
  const Instant now = local_now();
  station.highest_air.raise(pulse.highest_air);
  station.learn(pulse.lineage, pulse.hearing);
  station.publishers.take(pulse, station.standing.get().feed_time(now), now);
  station.peers.receive(std::move(pulse), now);
}

/// A server that has only just become ready has yet to say so in a pulse, so this waits for a few.
bool becomes_ready(const Station& station, const std::string& successor) {
  const auto suits = [&](const Pulse& pulse) {
    return pulse.ready && (successor.empty() ? pulse.name != station.config.name : pulse.name == successor);
  };
  const Instant deadline = local_now() + kPulseLifetime / 2;
  while (std::ranges::none_of(station.pulses(), suits)) {
    if (local_now() > deadline) return false;
    sleep_until(local_now() + kPulseInterval / 10);
  }
  return true;
}

void hand_over(Station& station, const std::string& successor) {
  if (!becomes_ready(station, successor)) {
    throw InputError(successor.empty() ? "no other server is ready"
                                       : "no server named " + in_quotes(successor) + " is ready");
  }
  if (!station.intake.ask_to_hand_over(successor)) throw InputError("it is not the broadcaster");
}

/// A later schema may only append fields and groups, or data coded under the earlier one would be misread.
void extend_schema(Station& station, Reader arguments) {
  Schema later = read_schema(arguments);
  const std::shared_ptr<const Schema> present = station.replica.schema();
  const auto begins_with = [](const auto& whole, const auto& start) {
    return whole.size() > start.size() && std::equal(start.begin(), start.end(), whole.begin());
  };
  if (!present || later.version != present->version + 1 || !begins_with(later.fields, present->fields) ||
      !begins_with(later.groups, present->groups)) {
    throw InputError("the schema has changed meanwhile");
  }
  if (!station.intake.propose(std::move(later))) throw InputError("it is not the broadcaster");
}

void checkpoint_now(Station& station) {
  if (!station.catch_up()) throw InputError("it is not caught up");
  const Version wanted = station.standing.get().version;
  station.checkpoints.request();
  const Instant deadline = local_now() + std::chrono::minutes(5);
  while (station.own_pulse().checkpoint < wanted) {
    if (local_now() > deadline || !station.standing.get().ready()) throw InputError("it wrote no checkpoint");
    sleep_until(local_now() + std::chrono::milliseconds(20));
  }
}

Bytes present_schema(const Station& station) {
  const std::shared_ptr<const Schema> schema = station.replica.schema();
  if (!schema) throw InputError("it is starting");
  Bytes bytes;
  Writer out(bytes);
  write_schema(out, *schema);
  return bytes;
}

}  // namespace

PeerServer::Handlers answers_of(Station& station, std::function<std::string()> status) {
  const auto answer = [&station, status = std::move(status)](Question question, ByteView arguments) -> Bytes {
    switch (question) {
      case Question::kPulse:
        take_pulse(station, decode_pulse(arguments));
        return {};
      case Question::kParcel:
        return {static_cast<std::uint8_t>(take_parcel(station, decode_parcel(arguments)))};
      case Question::kStatus: {
        const std::string text = status();
        return {text.begin(), text.end()};
      }
      case Question::kHandOver:
        hand_over(station, std::string(as_text(arguments)));
        return {};
      case Question::kCheckpointNow:
        checkpoint_now(station);
        return {};
      case Question::kSchema:
        return present_schema(station);
      case Question::kExtendSchema:
        extend_schema(station, Reader(arguments));
        return {};
    }
    throw InputError("this release does not know that request");
  };
  return {answer, [&station] { return station.checkpoints.held(); }};
}

}  // namespace kestrel::server
