// Every version of every lineage, kept in the plainest way. It knows nothing of pages, ids or coding.
#pragma once

#include <map>

#include "base/record/batch.h"
#include "base/record/schema.h"
#include "lab/simulate/world.h"

namespace kestrel::lab::simulate {

class Chronicle {
 public:
  Chronicle(Schema schema, const std::vector<Row>& rows);

  /// Takes sets and deletes.
  void commit(const Batch& batch, FeedTime time);
  void extend_schema(Schema schema) { schema_ = std::move(schema); }
  /// Forgets all that came after `version`.
  void rewind(Version version, Schema schema);

  [[nodiscard]] const Schema& schema() const { return schema_; }
  [[nodiscard]] Version head() const { return times_.size() - 1; }
  [[nodiscard]] FeedTime time(Version version) const { return times_.at(version); }
  /// Empty if the key is absent.
  [[nodiscard]] const Row& row(const std::string& key, Version version) const;
  [[nodiscard]] std::vector<std::string> keys_with(const std::string& prefix, const std::string& after,
                                                   std::size_t limit, Version version) const;

 private:
  Schema schema_;
  std::vector<FeedTime> times_;
  std::map<std::string, std::map<Version, Row>> rows_;
};

using Truth = std::map<Lineage, Chronicle>;

}  // namespace kestrel::lab::simulate
