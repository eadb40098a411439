// A feed's publishers, for people and for scripts.
#pragma once

#include "server/publishers/publisher_table.h"

namespace kestrel::cli {

std::string publisher_line(const publishers::Publisher& publisher, const publishers::PublisherTable& table);
/// Both are in the order of the names.
std::string publishers_lines(const publishers::PublisherTable& table);
std::string publishers_json(const publishers::PublisherTable& table);

}  // namespace kestrel::cli
