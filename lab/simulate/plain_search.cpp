#include "lab/simulate/plain_search.h"

#include <ranges>

namespace kestrel::lab::simulate {
namespace {

std::string as_words(const std::string& text) {
  std::string words = ' ' + text;
  for (char& letter : words)
    letter = letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter - 'A' + 'a') : letter;
  return words;
}

}  // namespace

Value PlainSearch::value_of(const std::string& key, const std::string& field) const {
  const Row& row = chronicle_.row(key, version_);
  const FieldIndex index = chronicle_.schema().find(field).value();
  return index < row.size() ? row[index] : Value();
}

bool PlainSearch::meets(const std::string& key, const Match& match) const {
  const Schema& schema = chronicle_.schema();
  for (const std::string& field : match.fields) {
    const std::string spelled = format_value(schema.fields[schema.find(field).value()], value_of(key, field));
    for (const std::string& wanted : match.values) {
      if (match.word_start ? as_words(spelled).find(as_words(wanted)) != std::string::npos
                           : spelled == wanted)
        return true;
    }
  }
  return false;
}

bool PlainSearch::matches(const std::string& key) const {
  return !chronicle_.row(key, version_).empty() &&
         std::ranges::all_of(query_.where, [&](const Match& match) { return meets(key, match); });
}

void PlainSearch::sort(std::vector<std::string>& keys) const {
  for (const std::string& name : std::views::reverse(query_.order_by)) {
    const bool descends = name.starts_with('-');
    std::vector<std::pair<Value, std::string>> rows;
    for (std::string& key : keys) {
      Value value = value_of(key, name.substr(descends ? 1 : 0));
      rows.emplace_back(std::move(value), std::move(key));
    }
    std::ranges::stable_sort(rows, [&](const auto& left, const auto& right) {
      if (!has_value(left.first) || !has_value(right.first)) return has_value(left.first);
      return descends ? right.first < left.first : left.first < right.first;
    });
    for (std::size_t at = 0; at < rows.size(); ++at) keys[at] = std::move(rows[at].second);
  }
}

}  // namespace kestrel::lab::simulate
