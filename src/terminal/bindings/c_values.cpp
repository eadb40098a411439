#include "terminal/bindings/c_values.h"

namespace kestrel::bindings {
namespace {

static_assert(static_cast<int>(KeyStatus::kPresent) == KESTREL_PRESENT &&
              static_cast<int>(KeyStatus::kNotHeard) == KESTREL_NOT_HEARD &&
              static_cast<int>(KeyStatus::kNotEntitled) == KESTREL_NOT_ENTITLED);
static_assert(static_cast<int>(FieldInfo::Type::kDecimal) == KESTREL_DECIMAL &&
              static_cast<int>(FieldInfo::Type::kText) == KESTREL_TEXT &&
              static_cast<int>(FieldInfo::Type::kBytes) == KESTREL_BYTES);

const Answer& behind(const kestrel_answer* answer) { return static_cast<const CAnswer*>(answer)->answer; }

bool has_cell(const kestrel_answer* answer, std::size_t row, std::size_t column) {
  return row < answer->row_count && column < answer->column_count;
}

const char* with_length(std::string_view text, std::size_t* length) {
  *length = text.size();
  return text.data();
}

}  // namespace

CStamp::CStamp(const Stamp& stamp)
    : kestrel_stamp{stamp.lineage,        stamp.version,         stamp.time.time_since_epoch().count(),
                    stamp.age.count(),    stamp.max_age.count(), nullptr,
                    stamp.unfinished_load} {
  for (const std::string& name : stamp.silent_publishers) names.push_back(name.c_str());
  names.push_back(nullptr);
  silent_publishers = names.data();
}

CAnswer::CAnswer(Answer flat, bool has_only_changes) : kestrel_answer{}, answer(std::move(flat)) {
  const RecordTable& table = answer.table;
  for (std::size_t column = 0; const FieldInfo& field : answer.fields) {
    const bool has_numbers = field.type < FieldInfo::Type::kText;
    own_columns.add({field.name.c_str(), table.kinds(column).data(),
                     has_numbers ? table.numbers(column).data() : nullptr,
                     static_cast<std::int32_t>(field.type), field.scale});
    ++column;
  }
  for (const Omission& omission : answer.left_out)
    omissions.add({omission.channel.c_str(), omission.start.c_str(), omission.end.c_str(),
                   static_cast<std::int32_t>(omission.status)});
  kestrel_answer::operator=({&own_stamp, table.rows(), answer.fields.size(), table.statuses().data(),
                             own_columns.get(), omissions.get(), answer.more, has_only_changes});
}

CValuation::CValuation(PortfolioValue made) : kestrel_valuation{}, value(std::move(made)) {
  for (const PortfolioValue::Total& total : value.totals)
    own_totals.add({total.currency.c_str(), total.value.c_str()});
  kestrel_valuation::operator=({&own_stamp, own_totals.get(), value.json.c_str(), value.partial});
}

extern "C" {

const char* kestrel_answer_key(const kestrel_answer* answer, size_t row, size_t* length) {
  return with_length(row < answer->row_count ? behind(answer).table.key(row) : std::string_view(), length);
}

const char* kestrel_answer_text(const kestrel_answer* answer, size_t row, size_t column, size_t* length) {
  return with_length(
      has_cell(answer, row, column) ? behind(answer).table.text(row, column) : std::string_view(), length);
}

size_t kestrel_answer_spell(const kestrel_answer* answer, size_t row, size_t column, char* buffer,
                            size_t size) {
  const std::string text = has_cell(answer, row, column) ? to_text(behind(answer).cell(row, column)) : "";
  if (size > 0) buffer[text.copy(buffer, size - 1)] = '\0';
  return text.size();
}

void kestrel_answer_free(kestrel_answer* answer) { delete static_cast<CAnswer*>(answer); }

void kestrel_valuation_free(kestrel_valuation* valuation) { delete static_cast<CValuation*>(valuation); }

}  // extern "C"

}  // namespace kestrel::bindings
