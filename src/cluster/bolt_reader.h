// Reads the database of a stopped etcd member: a bbolt file, which is a B+ tree of named buckets.
#pragma once

#include <filesystem>

#include "log/transaction.h"

namespace kestrel {

struct AppliedPairs {
  std::uint64_t index = 0;  ///< Raft entries after this one have not changed the pairs.
  KeyValues pairs;
  std::vector<std::string> members;  ///< As JSON.
};

/// Throws FormatError if the file is damaged.
AppliedPairs read_database(const std::filesystem::path& file);

}  // namespace kestrel
