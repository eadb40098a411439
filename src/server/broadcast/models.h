// Each group's page model: trained in the background, at first perhaps borrowed from another channel, or
// adopted from the server that is sending.
#pragma once

#include <optional>

#include "base/record/executor.h"
#include "format/wire/frames.h"
#include "server/broadcast/model_shelf.h"
#include "server/store/store.h"

namespace kestrel::broadcast {

struct GroupModel {
  GroupModel(GroupIndex group, page_codec::PageCodec trained)
      : codec(std::move(trained)), bytes(codec.serialize()), id(wire::model_id(group, bytes)) {}

  page_codec::PageCodec codec;
  Bytes bytes;
  wire::ModelId id;
  double bytes_per_page = 0;  ///< Over the sample that it was last tried on.
  /// The same for a fresh model with full segments. Room to spare is judged by this, since short ones take
  /// some.
  double least_bytes_per_page = 0;
  double saving = 0;  ///< The share of those bytes that it saved beside the model that it replaced.
};

using Loans = std::map<GroupIndex, page_codec::PageCodec>;

class Models {
 public:
  Models(const store::Store& store, Executor executor, std::shared_ptr<ModelShelf> shelf = nullptr)
      : store_(store),
        executor_(std::move(executor)),
        shelf_(shelf ? std::move(shelf) : std::make_shared<ModelShelf>()) {}

  /// Starts training where it is due and collects what has finished. Returns whether a model changed. Only
  /// the sender replaces a model: a group's rough first one, and any when the `bytes` that its group takes on
  /// air have drifted up. On a feed with seats, it replaces all once a split has taken keys away.
  bool maintain(Instant now, bool sending, std::span<const double> bytes, std::size_t max_model_bytes,
                std::size_t terminal_cache_bytes);
  /// One that has yet to train its own takes the sender's once it has heard them all.
  void adopt(const wire::ModelFrame& frame);
  /// By group.
  [[nodiscard]] std::vector<Bytes> saved() const;
  /// Takes what an earlier process saved, if it has no models yet and those are all of them. Throws
  /// FormatError.
  void restore(std::span<const ByteView> saved);

  /// The groups that have a model. The rest cannot air yet.
  [[nodiscard]] std::size_t count() const { return models_.size(); }
  [[nodiscard]] const GroupModel& of(GroupIndex group) const { return models_[group]; }

 private:
  /// What a group has cost since it was last trained.
  struct Results {
    double least_record_bytes = 0;
    std::size_t records = 0;  ///< At that training.
    Instant trained;
    Duration patience{};         ///< How long after that it is trained again, whatever it costs.
    bool rough = false;          ///< It was learned from a few pages, to be soon on air.
    bool follows_rough = false;  ///< What it saves then says nothing of the data.
  };

  [[nodiscard]] bool may_hold_others_words() const { return splits_ < shelf_->splits_of(store_); }
  GroupSet due(Instant now, bool sending, std::span<const double> bytes);
  /// Whether it waits for another channel to learn a model that it lacks.
  [[nodiscard]] bool awaits_loan(std::size_t max_model_bytes) const;
  /// The shelf's, for the groups that have none.
  [[nodiscard]] Loans loans(std::size_t max_model_bytes) const;
  void start_training(GroupSet groups, std::size_t max_model_bytes, std::size_t terminal_cache_bytes);
  void end_training();
  void adopt_first(const wire::ModelFrame& frame);

  const store::Store& store_;
  Executor executor_;
  std::shared_ptr<ModelShelf> shelf_;
  std::vector<GroupModel> models_;
  std::vector<GroupModel> overheard_;  ///< Of the first groups, while it has no models.
  std::vector<Results> results_;
  /// How many splits the models are known to have been learned after. Nothing is known of another server's.
  std::size_t splits_ = 0;
  std::optional<Job<std::vector<GroupModel>>> training_;
  std::size_t splits_in_training_ = 0;
  bool* turn_ = nullptr;  ///< The shelf's flag that it has raised for that training, if any.
  Instant training_began_;
  Instant rested_;
};

}  // namespace kestrel::broadcast
