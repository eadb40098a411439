// Each group's page model: trained in the background, or adopted from the server that is sending.
#pragma once

#include <functional>
#include <future>

#include "format/page_codec/page_codec.h"
#include "format/wire/frames.h"
#include "server/store/store.h"

namespace kestrel::broadcast {

struct GroupModel {
  GroupModel(GroupIndex group, page_codec::PageCodec trained)
      : codec(std::move(trained)), bytes(codec.serialize()), id(wire::model_id(group, bytes)) {}

  page_codec::PageCodec codec;
  Bytes bytes;
  wire::ModelId id;
  double bytes_per_page = 0;  ///< Over the sample that it was last tried on.
};

/// One group's columns of a page, good while the page is.
ColumnRefs columns_of(const store::Page& page, const std::vector<FieldIndex>& fields);

class Models {
 public:
  using Executor = std::function<void(std::function<void()>)>;
  Models(const store::Store& store, Executor executor) : store_(store), executor_(std::move(executor)) {}

  /// Starts training when it is due and collects what has finished. Returns whether a model changed.
  /// Only the sender replaces models that it already has.
  bool maintain(Instant now, bool sending, std::size_t max_model_bytes);
  void adopt(const wire::ModelFrame& frame);

  /// The groups that have a model. The rest cannot air yet.
  [[nodiscard]] std::size_t count() const { return models_.size(); }
  [[nodiscard]] const GroupModel& of(GroupIndex group) const { return models_[group]; }

 private:
  [[nodiscard]] bool due(Instant now, bool sending) const;

  const store::Store& store_;
  Executor executor_;
  std::vector<GroupModel> models_;
  std::future<std::vector<GroupModel>> training_;
  Instant trained_at_;
  Duration retrain_after_ = std::chrono::seconds(30);
  std::size_t trained_records_ = 0;
};

}  // namespace kestrel::broadcast
