#include "server/sequencer/submission.h"

#include "base/record/limits.h"
#include "server/loads/load_state.h"
#include "server/sequencer/timing.h"

namespace kestrel::sequencer {
namespace {

void write_instant(Writer& out, Instant time) {
  out.varint(std::max(time.time_since_epoch(), Duration::zero()).count());
}
Instant read_instant(Reader& in) { return Instant(Duration(in.bounded(INT64_MAX / 4))); }

void write_opening(Writer& out, const Opening& opening) {
  write_instant(out, opening.accepted);
  write_instant(out, opening.likely_open);
  out.varint(std::clamp<std::int64_t>(opening.wall.time_since_epoch().count(), 0, INT64_MAX / 2));
}
Opening read_opening(Reader& in) {
  return {read_instant(in), read_instant(in), FeedTime(Duration(in.bounded(INT64_MAX / 2)))};
}

void write_batch(Writer& out, const Batch& batch) {
  out.text(batch.publisher);
  out.varint(batch.sequence ? 1 : 0);
  if (batch.sequence) {
    out.text(batch.sequence->first);
    out.varint(batch.sequence->second);
    out.fixed(batch.digest);
    out.fixed(batch.digest_before);
  }
  batch.commands.write(out);
  loads::write_load_steps(out, batch.load_steps);
  loads::write_claims(out, batch.claims);
  out.varint((batch.opens_run ? 1 : 0) + (batch.spoilt ? 2 : 0) + (batch.counts_from_start ? 4 : 0) +
             (batch.is_train ? 8 : 0));
  write_instant(out, batch.received);
  write_instant(out, batch.open_until);
  out.varint(batch.round_trip.count());
  out.varint(batch.transit.count());
  out.varint(batch.credential);
  out.varint(batch.rights);
  out.text(batch.utc_offset);
  out.varint(batch.publisher_id);
  out.varint((batch.alive ? 1 : 0) + (batch.reopens ? 2 : 0) + (batch.opening ? 4 : 0));
  if (batch.reopens) out.varint(batch.reopens->time_since_epoch().count());
  if (batch.opening) write_opening(out, *batch.opening);
}

Batch read_batch(Reader& in) {
  Batch batch;
  batch.publisher = in.text();
  if (in.bounded(1) == 1) {
    const std::string_view name = in.text();
    batch.sequence.emplace(name, in.varint());
    batch.digest = in.fixed<BatchDigest>();
    batch.digest_before = in.fixed<BatchDigest>();
  }
  batch.commands = CommandList::read(in);
  batch.load_steps = loads::read_load_steps(in);
  batch.claims = loads::read_claims(in);
  const std::uint64_t flags = in.bounded(15);
  batch.is_train = (flags & 8U) != 0;
  batch.opens_run = (flags & 1U) != 0;
  batch.spoilt = (flags & 2U) != 0;
  batch.counts_from_start = (flags & 4U) != 0;
  batch.received = read_instant(in);
  batch.open_until = read_instant(in);
  batch.round_trip = Duration(in.bounded(Duration(std::chrono::hours(1)).count()));
  batch.transit = Duration(in.bounded(INT64_MAX));
  batch.credential = in.varint();
  batch.rights = in.varint();
  batch.utc_offset = in.text();
  batch.publisher_id = in.varint();
  const std::uint64_t presence = in.bounded(7);
  batch.alive = (presence & 1U) != 0;
  if ((presence & 2U) != 0) batch.reopens = FeedTime(Duration(in.bounded(INT64_MAX)));
  if ((presence & 4U) != 0) batch.opening = read_opening(in);
  return batch;
}

}  // namespace

std::size_t weight_of(const Batch& batch) {
  constexpr std::size_t kBytesForEachPart = 4;
  constexpr std::size_t kBytesForReceipt = 16;
  // So that one version opens only a small part of the runs that the feed remembers.
  constexpr std::size_t kBytesForRun = 512;
  std::size_t weight = batch.opens_run ? kBytesForRun : kBytesForReceipt;
  weight += batch.commands.weight();
  for (const LoadStep& step : batch.load_steps) weight += sizeof step + kBytesForEachPart * step.turns.size();
  for (const SourceClaim& claim : batch.claims) {
    weight += claim.least_weight();
    weight += claim.source.size() + claim.text.size() + sizeof(SeriesId) * (1 + claim.adopted.size());
    for (const std::string& key : claim.keys) weight += sizeof(std::uint64_t) + key.size();
  }
  return weight;
}

std::vector<Submission> uncouple(const Submission& train) {
  Batch terms = *train.batch;
  terms.commands = {};
  terms.is_train = false;
  std::vector<Submission> writes;
  for (Ticket ticket = train.first_ticket(); const Command command : train.batch->commands) {
    const auto batch = std::make_shared<Batch>(terms);
    batch->commands.push_back(command);
    writes.push_back({train.origin, ticket++, train.stream, batch, weight_of(*batch), train.late});
  }
  return writes;
}

void mark_if_late(ForwardRequest& request, Duration missed) {
  Duration allowed = kMostLag;
  for (const Submission& submission : request.submissions)
    allowed += kForwardingForByte * static_cast<std::int64_t>(submission.weight);
  for (Submission& submission : request.submissions) submission.late = missed > allowed;
}

Bytes encode_forward_request(const ForwardRequest& request) {
  Bytes bytes;
  Writer out(bytes);
  out.varint(request.epoch);
  out.varint(request.seen);
  out.fixed(request.origin);
  write_instant(out, request.made);
  out.varint(request.follows_answer ? 1 : 0);
  out.varint(request.ended.size());
  for (const std::uint64_t stream : request.ended) out.varint(stream);
  out.varint(request.first_open);
  out.varint(request.since_answer.count());
  for (const Submission& submission : request.submissions) {
    out.varint(submission.ticket);
    out.varint(submission.stream);
    write_batch(out, *submission.batch);
  }
  return bytes;
}

ForwardRequest decode_forward_request(ByteView bytes) {
  Reader in(bytes);
  ForwardRequest request;
  request.epoch = in.bounded<Epoch>();
  request.seen = in.varint();
  request.origin = in.fixed<OriginId>();
  request.made = read_instant(in);
  request.follows_answer = in.bounded(1) == 1;
  for (auto left = in.bounded(in.remaining()); left > 0; --left) request.ended.push_back(in.varint());
  request.first_open = in.varint();
  request.since_answer = Duration(in.bounded(INT64_MAX / 4));
  while (!in.done()) {
    Submission& submission = request.submissions.emplace_back();
    submission.origin = request.origin;
    submission.ticket = in.varint();
    submission.stream = in.varint();
    submission.batch = std::make_shared<const Batch>(read_batch(in));
    submission.weight = weight_of(*submission.batch);
  }
  return request;
}

}  // namespace kestrel::sequencer
