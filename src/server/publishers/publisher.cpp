#include "server/publishers/publisher.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <set>

#include "base/record/commit.h"
#include "base/record/limits.h"
#include "base/record/text.h"

namespace kestrel::publishers {
namespace {

/// These stand in place of a deadline's milliseconds.
constexpr std::int64_t kHasDefaultDeadline = 0;
constexpr std::int64_t kIsOccasional = 1;
/// The heirs follow it, and then the deadline.
constexpr std::int64_t kHasHeirs = kMostDeadlineMs + 1;

/// What both lists allow, if anything. An empty list allows everything.
template <typename Includes>
std::optional<std::vector<std::string>> common_names(const std::vector<std::string>& one,
                                                     const std::vector<std::string>& other,
                                                     Includes includes) {
  if (one.empty() || other.empty()) return one.empty() ? other : one;
  std::set<std::string> common;
  for (const std::string& first : one) {
    for (const std::string& second : other) {
      if (includes(first, second)) common.insert(second);
      if (includes(second, first)) common.insert(first);
    }
  }
  if (common.empty()) return std::nullopt;
  return std::vector(common.begin(), common.end());
}

std::vector<std::string> joint_names(const std::vector<std::string>& one,
                                     const std::vector<std::string>& other) {
  std::vector<std::string> joint;
  if (!one.empty() && !other.empty()) std::ranges::set_union(one, other, std::back_inserter(joint));
  return joint;
}

}  // namespace

Rights sorted(Rights rights) {
  std::ranges::sort(rights.key_prefixes);
  std::ranges::sort(rights.fields);
  return rights;
}

std::uint64_t digest_of(const Rights& rights) {
  Bytes bytes;
  Writer out(bytes);
  write_rights(out, rights);
  return short_digest(bytes);
}

Rights common_rights(const Rights& one, const Rights& other) {
  const auto keys =
      common_names(one.key_prefixes, other.key_prefixes,
                   [](const std::string& wide, const std::string& it) { return it.starts_with(wide); });
  const auto fields = common_names(one.fields, other.fields, std::equal_to());
  if (keys && fields) return {*keys, *fields, one.may_list && other.may_list};
  return {.key_prefixes = {std::string(kMaxKeyBytes + 1, '-')}};  // No key is that long.
}

Rights joint_rights(const Rights& one, const Rights& other) {
  return {joint_names(one.key_prefixes, other.key_prefixes), joint_names(one.fields, other.fields),
          one.may_list || other.may_list};
}

void check_fields(const std::string& publisher, const Rights& rights, const Schema& schema) {
  for (const std::string& field : rights.fields) {
    if (schema.find(field)) continue;
    throw InputError(fmt::format("publisher {} may write the field {}, which the schema does not have",
                                 in_quotes(publisher), in_quotes(field)));
  }
}

void write_rights(Writer& out, const Rights& rights) {
  write_names(out, rights.key_prefixes);
  write_names(out, rights.fields);
  out.varint(rights.may_list ? 1 : 0);
}

Rights read_rights(Reader& in) { return {read_names(in), read_names(in), in.bounded(1) == 1}; }

void write_publisher(Writer& out, const Publisher& publisher) {
  out.text(publisher.name);
  out.varint(publisher.credentials.size());
  for (const CredentialHash& hash : publisher.credentials) out.raw(hash);
  write_rights(out, publisher.rights);
  if (!publisher.heirs.empty()) {
    out.varint(kHasHeirs);
    out.varint(publisher.heirs.size());
    for (const PublisherId heir : publisher.heirs) out.fixed(heir);
  }
  if (publisher.silence_deadline) {
    out.varint(*publisher.silence_deadline / std::chrono::milliseconds(1));
  } else {
    out.varint(publisher.occasional ? kIsOccasional : kHasDefaultDeadline);
  }
}

Publisher read_publisher(Reader& in) {
  Publisher publisher{.name = std::string(in.text())};
  publisher.credentials.resize(in.bounded(in.remaining() / sizeof(CredentialHash)));
  for (CredentialHash& hash : publisher.credentials) std::ranges::copy(in.raw(hash.size()), hash.begin());
  publisher.rights = read_rights(in);
  auto deadline = static_cast<std::int64_t>(in.bounded(kHasHeirs));
  if (deadline == kHasHeirs) {
    publisher.heirs.resize(in.bounded(in.remaining() / sizeof(PublisherId)));
    for (PublisherId& heir : publisher.heirs) heir = in.fixed<PublisherId>();
    deadline = static_cast<std::int64_t>(in.bounded(kMostDeadlineMs));
  }
  publisher.occasional = deadline == kIsOccasional;
  if (deadline > kIsOccasional) publisher.silence_deadline = std::chrono::milliseconds(deadline);
  return publisher;
}

}  // namespace kestrel::publishers
