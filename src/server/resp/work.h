// One command, or one MULTI, on its way to the feed and back.
#pragma once

#include "server/resp/command_table.h"
#include "server/resp/feed_service.h"
#include "server/resp/resp_settings.h"

namespace kestrel::resp {

/// How one RESP command's reply is made from the results of the batch's commands.
struct ReplyShape {
  Verb verb = Verb::kPing;
  std::uint32_t commands = 0;      ///< How many of the batch's commands it stands for.
  std::uint32_t times = 1;         ///< How many RESP commands in a row have this shape.
  std::vector<FieldIndex> fields;  ///< For HGET, HMGET and HINCRBYFLOAT.
  std::string spelled;             ///< The whole reply, for a command that needs no result.
};

/// What a request does if it is sent twice. A MULTI has the greatest of its commands' effects.
enum class Effect : std::uint8_t {
  kNone,     ///< It only reads.
  kPlain,    ///< It may be applied twice.
  kNumbered  ///< It has a KESTREL.BATCH, so it is applied once, or it only opens another run.
};

Effect effect_of(const CommandSpec& spec);

struct Work {
  std::shared_ptr<const Schema> schema;
  Protocol protocol = Protocol::kResp2;
  bool transaction = false;
  Effect effect = Effect::kNone;
  Batch batch;
  std::vector<ReplyShape> shapes;
  std::size_t bytes = 0;           ///< The memory that it and its results may come to hold.
  std::size_t unpacked_bytes = 0;  ///< How much more it counts towards a batch's limits, for its planning.
  std::string refusal;             ///< The reply to a spoilt batch whose number has not committed.

  [[nodiscard]] std::size_t counted_bytes() const { return bytes + unpacked_bytes; }
  [[nodiscard]] bool writes() const { return effect != Effect::kNone; }
  /// Refuses a numbered batch for good, unless the broadcaster says that an earlier try committed.
  void spoil(std::string error);
};

/// A later schema may have the field. The work that was being added to is as it was before.
class UnknownField : public InputError {
 public:
  using InputError::InputError;
};

/// The same for a write that later rights may allow.
class Forbidden : public CodedError {
 public:
  using CodedError::CodedError;
};

/// Adds a read or a write. Throws InputError, after which the work is not to be submitted.
void add_command(Work& work, const CommandSpec& spec, Words words, const PublisherAccount& account);
/// Throws UnknownField.
FieldIndex field_named(const Schema& schema, std::string_view name);
void add_spelled_reply(Work& work, std::string spelled);

/// The error for a request that may succeed later. Client libraries resend plain writes by themselves and
/// report only the last reply, and nothing tells a resend from a first try, so those never get TRYAGAIN.
std::string temporary_refusal(Effect effect, std::string_view cause);

/// The reply to an outcome that is known.
void write_reply(const Work& work, const Receipt& receipt, std::string& text);

}  // namespace kestrel::resp
