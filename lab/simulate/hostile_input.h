// Seeded schemas, records, batches and publishers that are within every stated limit, and chosen to be
// awkward.
#pragma once

#include "base/record/batch.h"
#include "base/record/schema.h"
#include "lab/simulate/world.h"
#include "server/settings/server_config.h"

namespace kestrel::lab::simulate {

class HostileInput {
 public:
  explicit HostileInput(Dice dice);

  /// Fills the first schema with as many fields as it may have.
  HostileInput& widened();

  [[nodiscard]] const broadcast::AirSettings& air() const { return air_; }
  [[nodiscard]] const Schema& first_schema() const { return first_schema_; }
  std::vector<Row> records();
  /// Each has a silence deadline.
  std::vector<settings::PublisherConfig> publishers();

  /// The next version of a schema, with more fields if there is room for any.
  Schema grown(Schema schema);
  /// It may be larger than the link allows, and is then rightly rejected.
  Batch large_batch(const Schema& schema);
  /// Lists, delists or reads so many whole records, in few bytes, that it may pass the limits of effort.
  Batch laborious_batch(const Schema& schema);
  /// Sets one number of a key that may be listed or not.
  Batch tick();
  /// Lists one new key. All such keys are neighbours, so their page fills.
  Batch new_key();

 private:
  void add_fields(Schema& schema, std::size_t count);
  [[nodiscard]] std::string key(std::size_t number) const;
  std::string noise(std::size_t bytes);
  Value value_for(const Field& field, std::size_t bytes);
  /// What the link carries in this span.
  [[nodiscard]] std::size_t link_bytes(Duration span) const;

  Dice dice_;
  broadcast::AirSettings air_;
  Schema first_schema_;
  std::string key_prefix_;
  std::size_t records_ = 0;
  std::size_t most_note_bytes_ = 0;
  std::size_t new_keys_ = 0;
};

}  // namespace kestrel::lab::simulate
