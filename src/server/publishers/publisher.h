// One publisher, as the log has it.
#pragma once

#include <optional>
#include <vector>

#include "base/record/publisher_id.h"
#include "base/record/schema.h"
#include "server/publishers/credential.h"

namespace kestrel::publishers {

inline constexpr Duration kDefaultDeadline = std::chrono::seconds(30);
inline constexpr std::int64_t kLeastDeadlineMs = 100;
inline constexpr std::int64_t kMostDeadlineMs = INT32_MAX;

/// What a publisher may change. Both lists are sorted, and an empty one allows everything.
struct Rights {
  std::vector<std::string> key_prefixes;
  std::vector<std::string> fields;
  bool may_list = true;  ///< Whether it may list new keys.

  bool operator==(const Rights&) const = default;
};
Rights sorted(Rights rights);
std::uint64_t digest_of(const Rights& rights);
/// What both allow, which may be nothing.
Rights common_rights(const Rights& one, const Rights& other);
/// The least rights that include both.
Rights joint_rights(const Rights& one, const Rights& other);

struct Publisher {
  std::string name;
  std::vector<CredentialHash> credentials;  ///< The newest is last. A removed publisher has none.
  Rights rights;
  /// At most one of these two is set. With neither it has kDefaultDeadline.
  std::optional<Duration> silence_deadline;
  bool occasional = false;
  /// Those that the operator says keep up what it once wrote and may no longer write.
  std::vector<PublisherId> heirs;

  [[nodiscard]] bool removed() const { return credentials.empty(); }
  bool operator==(const Publisher&) const = default;
};

/// Throws InputError if it may write a field that the schema lacks.
void check_fields(const std::string& publisher, const Rights& rights, const Schema& schema);

void write_rights(Writer& out, const Rights& rights);
void write_publisher(Writer& out, const Publisher& publisher);
/// These throw FormatError.
Rights read_rights(Reader& in);
Publisher read_publisher(Reader& in);

}  // namespace kestrel::publishers
