// From a receipt to the replies that Redis would give.
#include <fmt/format.h>

#include <algorithm>

#include "base/record/tape.h"
#include "server/resp/work.h"

namespace kestrel::resp {
namespace {

using Results = std::span<const CommandResult>;

void write_field(const Schema& schema, const Row& row, std::size_t index, RespWriter& out) {
  if (index >= row.size() || !has_value(row[index])) return out.null();
  out.bulk(format_value(schema.fields[index], row[index]));
}

/// The key is not one of the hash's fields.
void write_record(const Schema& schema, const Row& row, RespWriter& out) {
  const std::size_t end = std::min(row.size(), schema.fields.size());
  std::size_t count = 0;
  for (std::size_t index = kKeyField + 1; index < end; ++index) count += has_value(row[index]) ? 1U : 0U;
  out.map(count);
  for (std::size_t index = kKeyField + 1; index < end; ++index) {
    if (!has_value(row[index])) continue;
    out.bulk(schema.fields[index].name);
    write_field(schema, row, index, out);
  }
}

std::uint64_t total_count(Results results) {
  std::uint64_t total = 0;
  for (const CommandResult& result : results) total += result.count;
  return total;
}

std::int64_t number_at(const Row& row, std::size_t index) {
  const auto* number = std::get_if<std::int64_t>(&row[index]);
  return number == nullptr ? 0 : *number;
}

void write_shape(const Work& work, const ReplyShape& shape, const Receipt& receipt, Results results,
                 RespWriter& out) {
  const Row absent;
  const Row& row = results.empty() ? absent : results.front().row;
  switch (shape.verb) {
    case Verb::kHset:
    case Verb::kHdel:
    case Verb::kDel:
    case Verb::kExists:
      return out.integer(total_count(results));
    case Verb::kHmset:
    case Verb::kLoad:
    case Verb::kSession:
      return out.status("OK");
    case Verb::kHmget:
      out.array(shape.fields.size());
      [[fallthrough]];
    case Verb::kHget:
      for (const FieldIndex index : shape.fields) write_field(*work.schema, row, index, out);
      return;
    case Verb::kHgetall:
      return write_record(*work.schema, row, out);
    case Verb::kHincrby:
      return row.empty() ? out.null() : out.integer(number_at(row, 0));
    case Verb::kHincrbyfloat:
      if (row.empty()) return out.null();
      return out.bulk(format_value(work.schema->fields[shape.fields.front()], number_at(row, 0)));
    case Verb::kXadd:
      if (row.size() < 2) return out.null();
      return out.bulk(
          TapeId{static_cast<Lineage>(number_at(row, 0)), static_cast<std::uint64_t>(number_at(row, 1))}
              .text());
    case Verb::kOpen:
      return out.bulk(receipt.run);
    case Verb::kBatch:
      out.array(2);
      out.integer(receipt.version);
      return out.integer(receipt.position);
    default:
      return out.raw(shape.spelled);
  }
}

/// For a train that was uncoupled, or refused whole.
void write_replies_apart(const Work& train, const Receipt& receipt, std::string& text) {
  std::size_t at = 0;
  for (const ReplyShape& shape : train.shapes) {
    const Work write{.schema = train.schema,
                     .protocol = train.protocol,
                     .effect = train.effect,
                     .shapes = {{.verb = shape.verb, .commands = 1, .fields = shape.fields}}};
    for (const std::size_t end = at + shape.times; at < end; ++at)
      write_reply(write, receipt.apart.empty() ? receipt : receipt.apart.at(at), text);
  }
}

}  // namespace

std::string temporary_refusal(Effect effect, std::string_view cause) {
  if (effect != Effect::kPlain) return fmt::format("TRYAGAIN {}", cause);
  return fmt::format("REFUSED {}. This try changed nothing, but an earlier one may have committed", cause);
}

void Work::spoil(std::string error) {
  if (refusal.empty()) refusal = std::move(error);
  effect = Effect::kNumbered;
  batch.spoilt = true;
}

void write_reply(const Work& work, const Receipt& receipt, std::string& text) {
  if (work.batch.is_train && receipt.results.empty()) return write_replies_apart(work, receipt, text);
  RespWriter out(text, work.protocol);
  if (receipt.status == Receipt::Status::kTryAgain)
    return out.error(temporary_refusal(work.effect, receipt.reason));
  const bool number_is_used = receipt.code == publishers::kCommittedCode ||
                              receipt.code == publishers::kConflictCode ||
                              receipt.code == publishers::kNoRunCode;
  if (!work.refusal.empty() && receipt.status == Receipt::Status::kRejected && !number_is_used)
    return out.error(work.refusal);
  if (receipt.status == Receipt::Status::kRejected)
    return out.error(fmt::format("{} {}", receipt.code.empty() ? "ERR" : receipt.code, receipt.reason));
  std::size_t replies = 0;
  for (const ReplyShape& shape : work.shapes) replies += shape.times;
  if (work.transaction) out.array(replies);
  // A repeated sequence brings the first batch's results, which may be fewer.
  Results left = receipt.results;
  for (const ReplyShape& shape : work.shapes) {
    for (std::uint32_t time = 0; time < shape.times; ++time) {
      const std::size_t count = std::min<std::size_t>(shape.commands, left.size());
      write_shape(work, shape, receipt, left.first(count), out);
      left = left.subspan(count);
    }
  }
}

}  // namespace kestrel::resp
