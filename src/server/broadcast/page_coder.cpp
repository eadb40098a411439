#include "server/broadcast/page_coder.h"

#include <atomic>

namespace kestrel::broadcast {
namespace {

// Larger pages are mostly noise, which is quick to code and costly to keep.
constexpr std::size_t kMostRememberedBytes = 8192;
constexpr std::size_t kMostJobs = 64;

}  // namespace

CodedPage blank_page(const store::Store& store, const Models& models, PagePlace place) {
  return {store.version(),
          models.of(place.group).id,
          {},
          place.group == kKeyGroup ? store.peek(place.page)->range : KeyRange{}};
}

Bytes code_page(const store::Store& store, const Models& models, PagePlace place) {
  const store::Page& page = *store.peek(place.page);
  return models.of(place.group)
      .codec.encode(columns_of(page, store.schema().groups[place.group]), page.keys());
}

struct PageCoder::Job {
  struct Item {
    store::PagePointer page;
    ColumnRefs columns;
    page_codec::PageCodec codec;
    CodedPage coded;
  };
  Version version = 0;
  std::map<PagePlace, Item> items;  ///< The worker's alone until it has finished.
  std::atomic<bool> finished = false;

  void run() {
    for (auto& [place, item] : items) item.coded.bytes = item.codec.encode(item.columns, item.page->keys());
    finished = true;
  }
};

PageCoder::Remembered& PageCoder::remembered(PagePlace place) {
  remembered_.resize(store_.schema().groups.size());
  remembered_[place.group].resize(store_.page_count());
  return remembered_[place.group][place.page];
}

bool PageCoder::can_reuse(PagePlace place) {
  const Remembered& last = remembered(place);
  return !last.bytes.empty() && last.model == models_.of(place.group).id &&
         store_.peek(place.page)->changed_at[place.group] <= last.version;
}

void PageCoder::code_ahead(const std::vector<PagePlace>& places) {
  auto job = std::make_shared<Job>();
  job->version = store_.version();
  for (const PagePlace place : places) {
    if (can_reuse(place)) continue;
    store::PagePointer page = store_.page(place.page);
    ColumnRefs columns = columns_of(*page, store_.schema().groups[place.group]);
    job->items.emplace(place, Job::Item{std::move(page), std::move(columns), models_.of(place.group).codec,
                                        blank_page(store_, models_, place)});
  }
  if (job->items.empty()) return;
  if (jobs_.size() == kMostJobs) jobs_.pop_front();
  jobs_.push_back(job);
  // A job that is forgotten before its turn, behind a slow one, is not run at all.
  executor_([waiting = std::weak_ptr(job)] {
    if (const std::shared_ptr<Job> wanted = waiting.lock()) wanted->run();
  });
}

std::optional<CodedPage> PageCoder::take_finished(PagePlace place) {
  std::erase_if(jobs_, [&](const std::shared_ptr<Job>& job) {
    return store_.version() - job->version > kMostVersionsAhead || (job->finished && job->items.empty());
  });
  for (const std::shared_ptr<Job>& job : jobs_) {
    if (!job->finished) continue;
    auto item = job->items.extract(place);
    if (item && item.mapped().coded.model == models_.of(place.group).id)
      return std::move(item.mapped().coded);
  }
  return std::nullopt;
}

CodedPage PageCoder::code(PagePlace place) {
  Remembered& last = remembered(place);
  std::optional<CodedPage> coded = take_finished(place);
  const store::Page& page = *store_.peek(place.page);
  if (!coded) {
    coded = blank_page(store_, models_, place);
    coded->bytes = can_reuse(place) ? last.bytes : code_page(store_, models_, place);
  }
  const bool steady =
      page.changed_at[place.group] <= last.version && coded->bytes.size() <= kMostRememberedBytes;
  last = {coded->version, coded->model, steady ? coded->bytes : Bytes()};
  return std::move(*coded);
}

}  // namespace kestrel::broadcast
