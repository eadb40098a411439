#include "lab/workload/updates.h"

#include <fmt/format.h>

#include "lab/parallel.h"
#include "lab/workload/large_file.h"

namespace kestrel::lab::workload {
namespace {

void fill_batch(Json line, UpdateBatch& batch) {
  batch.at = milliseconds_at(line, "at_ms");
  batch.deletions.clear();
  for (const Json key : list_at(line, "delete")) batch.deletions.emplace_back(key);
  std::size_t count = 0;
  if (const auto sets = member(line, "set")) {
    for (const auto [key, record] : sets->get_object()) {
      if (count == batch.sets.size()) batch.sets.emplace_back();
      UpdateBatch::Set& set = batch.sets[count++];
      const simdjson::dom::object fields = record;
      set.key = key;
      set.fields.clear();
      set.fields.reserve(fields.size());
      for (const auto [name, value] : fields) set.fields.emplace_back(name, value);
    }
  }
  batch.sets.resize(count);
}

class IndexedUpdates : public Updates {
 public:
  explicit IndexedUpdates(const std::filesystem::path& path) : file_(path) {
    find_line_starts();
    std::vector<std::optional<Line>> parsed(starts_.size() - 1);
    for_each_number(parsed.size(), [&](std::size_t row) {
      thread_local UpdateBuffer buffer;
      if (parse(row, buffer))
        parsed[row] = {buffer.batch.at, static_cast<std::uint32_t>(buffer.batch.records())};
    });
    for (std::size_t row = 0; const std::optional<Line>& line : parsed) {
      if (line) {
        lines_.push_back(*line);
        rows_.push_back(row);
      }
      ++row;
    }
  }

  const UpdateBatch& read(std::size_t line, UpdateBuffer& buffer) const override {
    parse(rows_.at(line), buffer);
    return buffer.batch;
  }

 private:
  void find_line_starts() {
    std::vector<std::vector<std::uint64_t>> by_slice(file_.slices());
    file_.for_each_slice([&](std::size_t slice, std::uint64_t offset, std::string_view text) {
      for (auto end = text.find('\n'); end != std::string_view::npos; end = text.find('\n', end + 1))
        by_slice[slice].push_back(offset + end + 1);
    });
    for (const auto& starts : by_slice) starts_.insert(starts_.end(), starts.begin(), starts.end());
    starts_.push_back(file_.size());
  }

  /// Gives false for a blank row.
  bool parse(std::size_t row, UpdateBuffer& buffer) const {
    buffer.text.reserve(starts_[row + 1] - starts_[row] + simdjson::SIMDJSON_PADDING);
    file_.read(starts_[row], starts_[row + 1], buffer.text);
    if (buffer.text.find_first_not_of(" \t\r\n") == std::string::npos) return false;
    try {
      fill_batch(buffer.parser.parse(buffer.text), buffer.batch);
    } catch (const std::exception& error) {
      throw InputError(fmt::format("{}, line {}: {}", file_.path().string(), row + 1, error.what()));
    }
    return true;
  }

  LargeFile file_;
  std::vector<std::uint64_t> starts_ = {0};  ///< Of each row of the file, and then its end.
  std::vector<std::size_t> rows_;            ///< Of each batch. Blank rows have none.
};

}  // namespace

const UpdateBatch* UpdateStream::next() {
  return lines_.next([this](Json line) { fill_batch(line, batch_); }) ? &batch_ : nullptr;
}

std::unique_ptr<Updates> index_updates(const std::filesystem::path& workload) {
  return std::make_unique<IndexedUpdates>(workload / "updates.jsonl");
}

}  // namespace kestrel::lab::workload
