#include "terminal/reception/followed_feed.h"

#include "format/page_codec/words.h"

namespace kestrel::core {

FollowedFeed::FollowedFeed(CoreSettings settings, const Remembered& remembered, Instant now, FeedTime wall,
                           FeedListener& listener)
    : settings_(std::move(settings)),
      started_(now),
      listener_(listener),
      clock_(settings_, remembered, now, wall),
      lineage_({remembered.origin, remembered.lineage}, remembered.name) {}

bool FollowedFeed::follow(Lineage origin, const Ancestor& source, Instant now) {
  const LineageRank rank{origin, source.lineage};
  const FollowedLineage::Standing standing = lineage_.standing_of(rank, source.name);
  if (standing == FollowedLineage::Standing::kIgnored) return false;
  if (standing == FollowedLineage::Standing::kLater) {
    lineage_.move_to(rank, source.name, schema_ != nullptr);
    listener_.on_new_lineage();
    if (!lineage_.cache_in_doubt()) begin_afresh(now);
  }
  lineage_.note(source.last, source.epoch);
  return true;
}

void FollowedFeed::take_ancestors(const std::vector<Ancestor>& ancestors, Instant now) {
  last_inherited_ = ancestors.empty() ? 0 : ancestors.back().last;
  if (!lineage_.cache_in_doubt()) return;
  if (!lineage_.inherits(ancestors)) return begin_afresh(now);
  // The floor may have been saved later than the cache, with a set-back that was not inherited.
  if (!clock_.heard()) clock_.begin_lineage();
}

void FollowedFeed::take_schema(Schema schema) {
  if (schema_ && schema.version <= schema_->version) return;
  for (std::size_t field = 0; schema_ && field < std::min(schema.fields.size(), schema_->fields.size());
       ++field) {
    FieldWords& words = schema.fields[field].words;
    if (words.exist && !words.list) words.list = schema_->fields[field].words.list;
  }
  schema_ = std::make_shared<const Schema>(std::move(schema));
  routers_.clear();
  listener_.on_schema(*schema_);
}

bool FollowedFeed::take_words(const wire::WordsFrame& frame,
                              std::map<FieldIndex, wire::PartCollector>& parts) {
  if (!schema_ || frame.field >= schema_->fields.size()) return false;
  if (const FieldWords& words = schema_->fields[frame.field].words; !words.exist || words.list) return false;
  const std::optional<Bytes> whole = parts[frame.field].take(frame.part);
  if (!whole) return false;
  Schema schema = *schema_;
  schema.fields[frame.field].words.list =
      std::make_shared<const WordList>(page_codec::read_field_words(*whole));
  schema_ = std::make_shared<const Schema>(std::move(schema));
  listener_.on_schema(*schema_);
  return true;
}

std::shared_ptr<const KeyRouter> FollowedFeed::router(std::uint32_t schema_version) const {
  std::shared_ptr<const KeyRouter>& router = routers_[schema_version];
  if (!router)
    router = std::make_shared<KeyRouter>(schema_ ? schema_->channels : ChannelTable(), schema_version);
  return router;
}

void FollowedFeed::begin_afresh(Instant now) {
  reset(now);
  clock_.begin_lineage();
}

void FollowedFeed::reset(Instant now) {
  listener_.on_reset();
  routers_.clear();
  if (std::exchange(schema_, nullptr) != nullptr) gaps_.cache_dropped(now);
}

void FollowedFeed::start_again(Instant now) {
  ++contradictions_;
  if (lineage_.cache_in_doubt()) return take_ancestors({}, now);
  reset(now);
}

}  // namespace kestrel::core
