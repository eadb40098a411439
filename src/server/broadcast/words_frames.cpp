#include "server/broadcast/words_frames.h"

#include "format/page_codec/words.h"
#include "format/wire/frames.h"

namespace kestrel::broadcast {

std::vector<Bytes> frames_of_words(const Schema& schema) {
  // Small parts add up over their airings, even in more loss than the sums bear.
  constexpr std::size_t kPartBytes = 1000;
  std::vector<Bytes> frames;
  for (std::size_t field = 0; field < schema.fields.size(); ++field) {
    if (!schema.fields[field].words.exist) continue;
    const Bytes whole = page_codec::write_field_words(schema.fields[field].words.known());
    wire::SchemaPart part{wire::model_id(kKeyGroup, whole), static_cast<std::uint32_t>(whole.size())};
    for (; part.at < whole.size(); part.at += kPartBytes) {
      const ByteView bytes = ByteView(whole).subspan(part.at, std::min(kPartBytes, whole.size() - part.at));
      part.bytes.assign(bytes.begin(), bytes.end());
      wire::write_frame(frames.emplace_back(), wire::WordsFrame{static_cast<FieldIndex>(field), part});
    }
  }
  return frames;
}

}  // namespace kestrel::broadcast
