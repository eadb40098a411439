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
  std::vector<FieldIndex> fields;  ///< For HGET and HMGET.
  std::string spelled;             ///< The whole reply, for a command that needs no result.
};

struct Work {
  std::shared_ptr<const Schema> schema;
  Protocol protocol = Protocol::kResp2;
  bool transaction = false;
  bool writes = false;
  bool may_be_resent = false;  ///< An earlier try may have committed, unknown to the publisher.
  Batch batch;
  std::vector<ReplyShape> shapes;
  std::size_t bytes = 0;  ///< The memory that it and its results may come to hold.
};

/// Adds a read or a write. Throws InputError, after which the work is not to be submitted.
void add_command(Work& work, const CommandSpec& spec, Words words, const PublisherAccount& account);
void add_spelled_reply(Work& work, std::string spelled);

/// The reply to an outcome that is known.
void write_reply(const Work& work, const Receipt& receipt, std::string& text);

}  // namespace kestrel::resp
