#include "server/broadcast/models.h"

#include "format/page_training/page_trainer.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kSamplePages = 300;
constexpr Duration kLongestBetweenTrainings = 15min;
// A new model makes every terminal replace its pages of that group, so it has to be worth something.
constexpr double kWorthwhileSize = 0.98;

std::vector<store::PagePointer> sample_pages(const store::Store& store, std::size_t offset) {
  std::vector<store::PagePointer> sample;
  const std::size_t stride = store.page_count() / kSamplePages + 1;
  for (std::size_t number = offset * stride / 2; number < store.page_count(); number += stride) {
    if (store::PagePointer page = store.page(static_cast<PageNumber>(number)))
      sample.push_back(std::move(page));
  }
  return sample;
}

struct Training {
  Schema schema;
  std::vector<store::PagePointer> sample;
  std::vector<store::PagePointer> held_out;
  std::vector<GroupModel> current;
  std::size_t max_model_bytes = 0;

  [[nodiscard]] GroupModel tried(GroupIndex group, GroupModel model) const {
    std::size_t bytes = 0;
    for (const store::PagePointer& page : held_out)
      bytes += model.codec.encode(columns_of(*page, schema.groups[group]), page->keys()).size();
    model.bytes_per_page =
        static_cast<double>(bytes) / static_cast<double>(std::max<std::size_t>(1, held_out.size()));
    return model;
  }

  [[nodiscard]] GroupModel best_for(GroupIndex group) const {
    std::vector<ColumnRefs> columns;
    ColumnRefs keys;
    for (const store::PagePointer& page : sample) {
      columns.push_back(columns_of(*page, schema.groups[group]));
      keys.push_back(page->keys());
    }
    const page_training::DecodeBudget budget =
        group <= kFirstGroup ? page_training::DecodeBudget::kInstant : page_training::DecodeBudget::kRelaxed;
    GroupModel fresh = tried(group, {group, page_training::train_page_codec(schema.fields_of(group), columns,
                                                                            budget, max_model_bytes, keys)});
    if (group >= current.size()) return fresh;
    GroupModel old = tried(group, current[group]);
    return fresh.bytes_per_page < old.bytes_per_page * kWorthwhileSize ? fresh : old;
  }

  std::vector<GroupModel> operator()() const {
    std::vector<GroupModel> models;
    for (std::size_t group = 0; group < schema.groups.size(); ++group) {
      models.push_back(best_for(static_cast<GroupIndex>(group)));
    }
    return models;
  }
};

}  // namespace

ColumnRefs columns_of(const store::Page& page, const std::vector<FieldIndex>& fields) {
  ColumnRefs columns;
  columns.reserve(fields.size());
  for (const FieldIndex field : fields) columns.push_back(page.columns[field].get());
  return columns;
}

bool Models::due(Instant now, bool sending) const {
  if (models_.size() < store_.schema().groups.size()) return true;
  const bool grown = store_.record_count() > 2 * trained_records_ + kSlotsPerPage;
  return sending && now - trained_at_ > (grown ? Duration(2s) : retrain_after_);
}

bool Models::maintain(Instant now, bool sending, std::size_t max_model_bytes) {
  if (!training_.valid() && due(now, sending)) {
    if (now - trained_at_ > retrain_after_ && !models_.empty()) {
      retrain_after_ = std::min(2 * retrain_after_, kLongestBetweenTrainings);
    }
    trained_at_ = now;
    trained_records_ = store_.record_count();
    auto job = std::make_shared<std::packaged_task<std::vector<GroupModel>()>>(Training{
        store_.schema(), sample_pages(store_, 0), sample_pages(store_, 1), models_, max_model_bytes});
    training_ = job->get_future();
    executor_([job] { (*job)(); });
  }
  if (!training_.valid() || training_.wait_for(0s) != std::future_status::ready) return false;
  std::vector<GroupModel> trained = training_.get();
  const bool changed = !std::ranges::equal(trained, models_, {}, &GroupModel::id, &GroupModel::id);
  models_ = std::move(trained);
  return changed;
}

void Models::adopt(const wire::ModelFrame& frame) {
  if (frame.group >= models_.size() || models_[frame.group].id == wire::model_id(frame.group, frame.model))
    return;
  GroupModel adopted(frame.group,
                     page_codec::PageCodec::parse(store_.schema().fields_of(frame.group), frame.model));
  adopted.bytes_per_page = models_[frame.group].bytes_per_page;
  models_[frame.group] = std::move(adopted);
}

}  // namespace kestrel::broadcast
