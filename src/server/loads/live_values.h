// What a load's batch leaves as it is. The loader has compared its file with the feed, but a stream may have
// begun to write a value since, so the same rule is applied again at the commit.
#pragma once

#include "base/record/batch.h"
#include "base/record/schema.h"
#include "base/record/write_scope.h"
#include "server/loads/origin_draft.h"

namespace kestrel::loads {

/// The `source` of a claim to keep values that an occasional publisher has written, as well as a stream's.
inline constexpr std::string_view kAnyWriter = "any";

class LiveValues {
 public:
  /// So that a batch costs about as much as its writes.
  static constexpr std::size_t kMostKeepsOfField = 64;

  /// The last two are what the version's earlier batches add to `streams`. All must outlive it. Throws
  /// InputError for a bad claim.
  LiveValues(const Batch& batch, const Schema& schema, const Streams& streams,
             const WrittenFields& new_fields, const OriginDraft& origins);

  /// Whether this command of the batch sets a value that would be live, if its key were listed and in use.
  [[nodiscard]] bool may_keep(const CommandView& command) const;
  /// The batch without the live values of these records. Throws InputError if it would change one of which
  /// that is not known, so that the loader compares again and asks.
  [[nodiscard]] Batch lessened(const std::vector<CommandResult>& records) const;

 private:
  enum class Liveness : std::uint8_t { kNone, kUnknown, kLive };
  /// A field, and whether an occasional publisher's writes of it count.
  using Writers = std::pair<FieldIndex, bool>;
  struct Keep {
    std::string_view prefix;
    Writers writers;
  };

  [[nodiscard]] Liveness liveness_of(std::string_view key, const KeyOrigins& origins, FieldIndex field) const;

  const Batch& batch_;
  const WrittenKeys& keys_;
  const OriginDraft& origins_;
  std::map<std::string_view, FieldSet> taken_;  ///< The values that the batch sets though they be live.
  std::vector<std::vector<Keep>> keeps_;        ///< By field. Empty if the batch claims none.
  std::vector<WriteScope> scopes_;              ///< Of the streams.
  std::map<Writers, std::vector<std::size_t>> streams_;  ///< Those of each field that a claim asks about.
};

}  // namespace kestrel::loads
