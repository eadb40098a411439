// The commands that the RESP server knows.
#pragma once

#include "server/resp/request_parser.h"
#include "server/resp/resp_writer.h"

namespace kestrel::resp {

enum class Verb : std::uint8_t {
  kHset,
  kHmset,
  kHdel,
  kDel,
  kHincrby,
  kHincrbyfloat,
  kXadd,
  kHget,
  kHmget,
  kHgetall,
  kExists,
  kScan,
  kDbsize,
  kOpen,
  kBatch,
  kLoad,
  kLoads,
  kLedger,
  kSchema,
  kSession,
  kMulti,
  kExec,
  kDiscard,
  kHello,
  kAuth,
  kQuit,
  kPing,
  kEcho,
  kSelect,
  kInfo,
  kClient,
  kCommand,
};

struct CommandSpec {
  enum class Role : std::uint8_t {
    kWrite,        ///< Changes records, or numbers the batches that do.
    kRead,         ///< Reads records by key.
    kSurvey,       ///< Reads the store as a whole.
    kTransaction,  ///< Starts or ends a MULTI.
    kLogin,        ///< May come before authentication.
    kLocal,        ///< Is answered without the store.
  };
  std::string_view name;
  Verb verb;
  Role role;
  int arity;     ///< Words, the name included. Negative means at least that many.
  int last_key;  ///< The last word that is a key: 0 for none, and -1 for the last of all.
  std::string_view summary;
};

/// Null for an unknown command.
const CommandSpec* spec_named(std::string_view word);
/// Throws InputError for an unknown command or the wrong number of words.
const CommandSpec& find_command(Words words);
[[noreturn]] void refuse_arity(std::string_view name);

/// Answers COMMAND. Throws InputError before it writes anything.
void describe_commands(Words words, RespWriter& out);

}  // namespace kestrel::resp
