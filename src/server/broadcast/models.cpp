#include "server/broadcast/models.h"

#include "base/record/valued_fields.h"
#include "format/page_training/page_trainer.h"
#include "server/broadcast/long_job.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kTrialPages = 300;
/// No page of a group can air until it has a model, so its first is learned from only this many.
constexpr std::size_t kRoughSamplePages = 8;
/// A group is trained again once a record takes this much more than its least.
constexpr double kMostDrift = 1.005;
/// Data can also change in ways that a model could gain from, without costing more.
constexpr Duration kLongestBetweenTrainings = 15min;
/// A new model that saves this much shows that the data is being rewritten. It was learned from a mixture,
/// and costs may fall as that clears, so the group is tried again soon and then ever less often.
constexpr double kUpheavalSaving = 0.05;
constexpr Duration kShortestBetweenTrainings = 2s;
/// A terminal holds both models until it has replaced every page, so a new one has to be worth something.
constexpr double kWorthwhileSize = 0.997;
/// Where there is room to spare, it is also worth having if its segments are this much shorter.
constexpr double kWorthwhileLength = 0.6;

/// A smaller channel learns all that it can at once, and has nothing worth lending.
bool starts_rough(const store::Store& store) { return store.page_count() >= kRoughSamplePages; }

/// Up to `count` pages, evenly spread from `first` on.
std::vector<store::PagePointer> sample_pages(const store::Store& store, std::size_t count, PageNumber first) {
  std::vector<store::PagePointer> sample;
  const std::size_t stride = store.page_count() / count + 1;
  for (std::size_t number = first % stride; number < store.page_count(); number += stride) {
    if (store::PagePointer page = store.page(static_cast<PageNumber>(number)))
      sample.push_back(std::move(page));
  }
  return sample;
}

struct Training {
  Schema schema;
  GroupSet groups = 0;
  std::vector<store::PagePointer> sample;
  std::vector<store::PagePointer> trial;
  std::vector<GroupModel> current;
  std::size_t max_model_bytes = 0;
  std::size_t terminal_cache_bytes = 0;
  std::size_t page_count = 0;
  Loans loans;
  bool replaces_all = false;

  [[nodiscard]] GroupModel tried(GroupIndex group, GroupModel model) const {
    store::ColumnPool pool;
    std::vector<page_codec::PageToCode> pages;
    for (const store::PagePointer& page : trial)
      pages.push_back({pool.columns_of(*page, schema.groups[group]), pool.keys_of(*page)});
    std::size_t bytes = 0;
    for (const Bytes& coded : model.codec.encode_all(pages)) bytes += coded.size();
    model.bytes_per_page =
        static_cast<double>(bytes) / static_cast<double>(std::max<std::size_t>(1, trial.size()));
    return model;
  }

  [[nodiscard]] GroupModel trained(GroupIndex group) const {
    if (loans.contains(group)) return tried(group, {group, loans.at(group)});
    store::ColumnPool pool;
    std::vector<ColumnRefs> columns;
    ColumnRefs keys;
    for (const store::PagePointer& page : sample) {
      columns.push_back(pool.columns_of(*page, schema.groups[group]));
      keys.push_back(pool.keys_of(*page));
    }
    return tried(group, {group, page_training::train_page_codec(schema.fields_of(group), columns,
                                                                page_training::budget_of(group),
                                                                max_model_bytes, keys)});
  }

  [[nodiscard]] GroupModel best_for(GroupIndex group, GroupModel fresh, bool roomy) const {
    // A valuation decodes half a segment of each of its groups for each line.
    const bool in_short_segments =
        roomy || (group > kFirstGroup && (ValuedGroups(schema).all() & only(group)) != 0);
    if (in_short_segments && !loans.contains(group))
      fresh = tried(group, {group, page_training::shortened(fresh.codec, page_training::budget_of(group))});
    if (group >= current.size() || replaces_all) return fresh;
    GroupModel old = tried(group, current[group]);
    const bool quicker =
        in_short_segments && static_cast<double>(fresh.codec.segment_rows()) <
                                 kWorthwhileLength * static_cast<double>(old.codec.segment_rows());
    if (!quicker && fresh.bytes_per_page >= old.bytes_per_page * kWorthwhileSize) return old;
    fresh.saving = 1 - fresh.bytes_per_page / old.bytes_per_page;
    return fresh;
  }

  /// It lets go of its pages as it ends, so that the store need not copy them to write.
  std::vector<GroupModel> operator()() {
    std::vector<GroupModel> models;
    const auto is_due = [&](std::size_t group) { return (groups & only(group)) != 0; };
    double bytes = 0;
    for (std::size_t group = 0; group < schema.groups.size(); ++group) {
      models.push_back(is_due(group) ? trained(static_cast<GroupIndex>(group)) : current[group]);
      if (is_due(group)) models.back().least_bytes_per_page = models.back().bytes_per_page;
      bytes += models.back().least_bytes_per_page * static_cast<double>(page_count);
    }
    const bool roomy = page_training::leaves_room(bytes, terminal_cache_bytes);
    for (std::size_t group = 0; group < models.size(); ++group) {
      if (!is_due(group)) continue;
      const double least = models[group].least_bytes_per_page;
      models[group] = best_for(static_cast<GroupIndex>(group), models[group], roomy);
      models[group].least_bytes_per_page = least;
    }
    *this = {};
    return models;
  }
};

}  // namespace

GroupSet Models::due(Instant now, bool sending, std::span<const double> bytes) {
  results_.resize(store_.schema().groups.size());
  const std::size_t records = store_.record_count();
  const bool lacking = models_.size() < results_.size();
  // All channels together then train for no more of the time than a lone one does.
  const Instant rested =
      training_began_ + (rested_ - training_began_) * static_cast<int>(store_.schema().channels.count());
  GroupSet groups = 0;
  for (std::size_t group = 0; group < results_.size(); ++group) {
    Results& results = results_[group];
    const double record_bytes = group < bytes.size() ? bytes[group] / static_cast<double>(records + 1) : 0;
    if (results.least_record_bytes == 0 || record_bytes < results.least_record_bytes)
      results.least_record_bytes = record_bytes;
    const bool changing = record_bytes > results.least_record_bytes * kMostDrift ||
                          records > 2 * results.records + kSlotsPerPage;
    const bool outdated = changing || now - results.trained > results.patience;
    const bool improvable =
        sending && !lacking && !shelf_->is_improving &&
        (results.rough || may_hold_others_words() || (outdated && now >= std::max(rested, shelf_->rested)));
    if (group < models_.size() && !improvable) continue;
    groups |= only(group);
    const Duration patience =
        group < models_.size() ? (changing ? 1 : 2) * results.patience : kLongestBetweenTrainings;
    results = {.records = records,
               .trained = now,
               .patience = std::min(patience, kLongestBetweenTrainings),
               .rough = lacking && starts_rough(store_),
               .follows_rough = results.rough};
  }
  return groups;
}

Loans Models::loans(std::size_t max_model_bytes) const {
  Loans loans;
  for (std::size_t index = models_.size(); starts_rough(store_) && index < store_.schema().groups.size();
       ++index) {
    const auto group = static_cast<GroupIndex>(index);
    if (auto codec = shelf_->borrow(group, max_model_bytes)) loans.emplace(group, *std::move(codec));
  }
  return loans;
}

bool Models::awaits_loan(std::size_t max_model_bytes) const {
  return shelf_->first_is_coming && shelf_->lends() && starts_rough(store_) &&
         models_.size() + loans(max_model_bytes).size() < store_.schema().groups.size();
}

void Models::start_training(GroupSet groups, std::size_t max_model_bytes, std::size_t terminal_cache_bytes) {
  const bool rough = models_.size() < results_.size();
  Training training{store_.schema(),
                    groups,
                    sample_pages(store_, rough ? kRoughSamplePages : page_training::kWantedSamplePages, 0),
                    sample_pages(store_, rough ? kRoughSamplePages : kTrialPages, 1),
                    models_,
                    max_model_bytes,
                    terminal_cache_bytes,
                    store_.page_count(),
                    loans(max_model_bytes),
                    may_hold_others_words()};
  splits_in_training_ = rough && !models_.empty() ? splits_ : shelf_->splits_of(store_);
  if (!rough) turn_ = &shelf_->is_improving;
  if (starts_rough(store_) && models_.size() + training.loans.size() < results_.size())
    turn_ = &shelf_->first_is_coming;
  if (turn_ != nullptr) *turn_ = true;
  training_.emplace([this](std::function<void()> job) { executor_(LongJob{std::move(job)}); },
                    std::move(training));
}

void Models::end_training() {
  training_.reset();
  if (turn_ != nullptr) *std::exchange(turn_, nullptr) = false;
}

bool Models::maintain(Instant now, bool sending, std::span<const double> bytes, std::size_t max_model_bytes,
                      std::size_t terminal_cache_bytes) {
  if (const GroupSet groups = training_ || awaits_loan(max_model_bytes) ? 0 : due(now, sending, bytes);
      groups != 0) {
    training_began_ = now;
    start_training(groups, max_model_bytes, terminal_cache_bytes);
  }
  if (!training_ || !training_->done()) return false;
  std::vector<GroupModel> trained = training_->take();
  splits_ = splits_in_training_;
  rested_ = now + 2s + 2 * (now - training_began_);
  if (turn_ == &shelf_->is_improving) shelf_->rested = rested_;
  for (std::size_t group = 0; turn_ != nullptr && starts_rough(store_) && group < trained.size(); ++group)
    shelf_->put(static_cast<GroupIndex>(group), trained[group].codec, trained[group].bytes.size());
  end_training();
  for (std::size_t group = 0; group < models_.size(); ++group) {
    if (trained[group].id != models_[group].id && trained[group].saving > kUpheavalSaving &&
        !results_[group].follows_rough)
      results_[group].patience = kShortestBetweenTrainings;
  }
  const bool changed = !std::ranges::equal(trained, models_, {}, &GroupModel::id, &GroupModel::id);
  models_ = std::move(trained);
  return changed;
}

void Models::adopt_first(const wire::ModelFrame& frame) {
  const Schema& schema = store_.schema();
  if (frame.group != overheard_.size()) return;
  const Training trial{.schema = schema, .trial = sample_pages(store_, 2, 0)};
  GroupModel& model = overheard_.emplace_back(trial.tried(
      frame.group, {frame.group, page_codec::PageCodec::parse(schema.fields_of(frame.group), frame.model)}));
  model.least_bytes_per_page = model.bytes_per_page;
  if (overheard_.size() < schema.groups.size()) return;
  models_ = std::exchange(overheard_, {});
  results_.resize(models_.size());
  std::ranges::fill(results_, Results());
  end_training();
}

std::vector<Bytes> Models::saved() const {
  std::vector<Bytes> all;
  std::ranges::transform(models_, std::back_inserter(all), &GroupModel::bytes);
  return all;
}

void Models::restore(std::span<const ByteView> saved) {
  if (!models_.empty() || saved.size() != store_.schema().groups.size()) return;
  overheard_.clear();
  for (std::size_t group = 0; group < saved.size(); ++group)
    adopt_first({static_cast<GroupIndex>(group), saved[group]});
}

void Models::adopt(const wire::ModelFrame& frame) {
  if (models_.empty()) return adopt_first(frame);
  if (frame.group >= models_.size() || models_[frame.group].id == wire::model_id(frame.group, frame.model))
    return;
  GroupModel adopted(frame.group,
                     page_codec::PageCodec::parse(store_.schema().fields_of(frame.group), frame.model));
  // A takeover is the worst time to learn again what the last sender had.
  if (adopted.bytes.size() > models_[frame.group].bytes.size() * 5 / 4) results_[frame.group].rough = false;
  adopted.bytes_per_page = models_[frame.group].bytes_per_page;
  adopted.least_bytes_per_page = models_[frame.group].least_bytes_per_page;
  models_[frame.group] = std::move(adopted);
  splits_ = 0;
}

}  // namespace kestrel::broadcast
