#include "tools/admin/word_lists.h"

#include <algorithm>

namespace kestrel::admin {

bool would_leak_words(const Schema& schema) {
  return schema.channels.count() > 1 &&
         std::ranges::any_of(schema.fields, [](const Field& field) { return field.words.exist; });
}

void require_no_shared_words(const Schema& schema) {
  if (!would_leak_words(schema)) return;
  throw InputError(
      "the feed has lists of words from all its records, which would show a seat words of channels that it "
      "was not sold. First drop them with `kestrel rebuild`, which can take the schema as it is");
}

Schema without_word_lists(Schema schema) {
  for (Field& field : schema.fields) field.words = {};
  return schema;
}

}  // namespace kestrel::admin
