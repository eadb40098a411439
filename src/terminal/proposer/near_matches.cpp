#include "terminal/proposer/near_matches.h"

#include <algorithm>

namespace kestrel::proposer {

std::vector<std::string> other_spellings(std::string_view symbol) {
  std::string whole(symbol);
  for (char& letter : whole)
    letter = letter >= 'a' && letter <= 'z' ? static_cast<char>(letter - 'a' + 'A') : letter;
  std::erase_if(whole, [](char letter) { return letter == '*' || letter == '$'; });
  std::vector<std::string> spellings;
  const auto add = [&](const std::string& spelling) {
    if (!spelling.empty() && spelling != symbol && std::ranges::count(spellings, spelling) == 0)
      spellings.push_back(spelling);
  };
  const std::string first_word = whole.substr(0, whole.find(' '));
  if (const std::size_t bracket = whole.rfind('('); bracket != std::string::npos && whole.ends_with(')'))
    add(whole.substr(bracket + 1, whole.size() - bracket - 2));
  add(whole);
  add(first_word.substr(first_word.find(':') + 1));
  for (const std::string& form : {first_word, whole}) {
    const std::size_t mark = form.find_first_of("./-_: ");
    if (form.size() < 2 || (mark == std::string::npos && form.size() > 5)) continue;
    const std::string stem = form.substr(0, std::min(mark, form.size() - 1));
    const std::string tail = form.substr(mark == std::string::npos ? stem.size() : mark + 1);
    for (const char* joint : {".", "-", "/", " ", ""}) add(std::string(stem).append(joint).append(tail));
    if (mark != std::string::npos) add(stem);
  }
  return spellings;
}

}  // namespace kestrel::proposer
