#include "terminal/forms/review_json.h"

namespace kestrel::forms {
namespace {

using nlohmann::ordered_json;

ordered_json text_or_null(const std::string& text) {
  return text.empty() ? ordered_json() : ordered_json(text);
}

template <class Number>
ordered_json number_or_null(const std::optional<Number>& number) {
  return number ? ordered_json(*number) : ordered_json();
}

ordered_json question_json(const valuation::Question& question) {
  constexpr auto kKinds = std::to_array<std::string_view>({"column", "value", "line", "alias", "file"});
  return {{"id", question.id},
          {"kind", kKinds.at(static_cast<std::size_t>(question.kind))},
          {"table", number_or_null(question.table)},
          {"column", number_or_null(question.column)},
          {"line", number_or_null(question.line)},
          {"text", question.text},
          {"why", question.why},
          {"lines", question.lines},
          {"share", number_or_null(question.share)},
          {"choices", question.choices},
          {"choice", text_or_null(question.open ? "" : question.assumed)},
          {"assumed", text_or_null(question.assumed)},
          {"blocks", question.blocks()},
          {"new", question.is_new}};
}

ordered_json review_json(const valuation::Review& review) {
  ordered_json rows = ordered_json::array();
  for (const auto& [row, table, use, alias_id] : review.rows) {
    // A list of pairs would be copied several times on its way into an object.
    ordered_json::object_t members;
    members.reserve(6);
    members.emplace("id", "line " + std::to_string(row.line));
    members.emplace("line", row.line);
    members.emplace("cells", row.cells);
    members.emplace("table", number_or_null(table));
    members.emplace("is", use);
    members.emplace("alias_id", text_or_null(alias_id));
    rows.emplace_back(std::move(members));
  }
  ordered_json questions = ordered_json::array();
  std::ranges::transform(review.questions, std::back_inserter(questions), question_json);
  ordered_json::object_t members;
  members.reserve(6);
  members.emplace("waiting", review.waiting);
  members.emplace("rows", std::move(rows));
  members.emplace("rows_left_out", review.rows_left_out);
  members.emplace("line_choices", review.line_choices);
  members.emplace("questions", std::move(questions));
  members.emplace("unused", review.unused);
  return members;
}

}  // namespace

void add_reading(ordered_json& json, const valuation::Valuation& valuation, bool with_review) {
  const valuation::Portfolio& portfolio = *valuation.portfolio;
  json["reading"] = valuation::kBasisNames.at(static_cast<std::size_t>(portfolio.basis));
  json["layout"] = text_or_null(portfolio.layout_name);
  json["confirm"] = text_or_null(portfolio.code);
  json["assumed"] = portfolio.assumed;
  json["saved"] = !valuation.saved_layout.empty();
  json["not_saved"] = text_or_null(valuation.not_saved);
  if (!with_review) return;
  json["proposed_layout"] =
      text_or_null(valuation.saved_layout.empty() && portfolio.review ? portfolio.review->layout_text
                                                                      : valuation.saved_layout);
  json["review"] = portfolio.review ? review_json(*portfolio.review) : ordered_json();
}

}  // namespace kestrel::forms
