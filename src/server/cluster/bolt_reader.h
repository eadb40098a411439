// Reads the database of a stopped etcd member: a bbolt file, which is a B+ tree of named buckets.
#pragma once

#include <filesystem>

#include "server/etcd_log/transaction.h"

namespace kestrel::cluster {

struct AppliedPairs {
  std::uint64_t index = 0;  ///< Raft entries after this one have not changed the pairs.
  etcd_log::KeyValues pairs;
  std::vector<std::string> members;  ///< As JSON.
};

/// Throws FormatError if the file is damaged.
AppliedPairs read_database(const std::filesystem::path& file);

}  // namespace kestrel::cluster
