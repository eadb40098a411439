// For tests: changes, and the bytes that the coding by column gave for them.
#pragma once

#include "base/record/changes.h"
#include "base/record/schema.h"
#include "base/record/text.h"

namespace kestrel::report_codec::stored {

inline Schema schema() {
  return {.fields = {{"key", FieldType::kText},
                     {"bid", FieldType::kInt},
                     {"name", FieldType::kText},
                     {"ask", FieldType::kInt}},
          .groups = {{kKeyField}, {1, 3}, {2}}};
}

/// Every kind of change, with enough close and far records for two column sets.
inline Changes changes() {
  Changes changes{.range_changes = {{3, RangeChange::Kind::kResized, {"A", "M"}},
                                    {4, RangeChange::Kind::kOpened, {"M", {}}}},
                  .removals = {0, 771},
                  .listings = {{1024, {"MSFT", std::int64_t{-5}, "Microsoft"}},
                               {1025, {"MSFU", Value(), Value(), INT64_MAX}}}};
  for (std::int64_t step = 0; step < 30; ++step) {
    const RecordId id = step % 2 == 0 ? static_cast<RecordId>(2000 + step * step / 4 * 9 + step * 20)
                                      : changes.edits.back().id + 1;
    changes.edits.push_back({id, 1, step % 7 == 0, step * step * 500});
    if (step % 5 == 0)
      changes.edits.push_back(
          {id, 2, false, step == 10 ? Value() : Value("Name " + std::to_string(step % 4))});
    changes.edits.push_back({id, 3, false, step * step * 500 + step % 3});
  }
  return changes;
}

inline Bytes bytes_of(std::string_view digits) {
  const std::string bytes = from_hex(digits);
  return {bytes.begin(), bytes.end()};
}

/// As 0.1.0 and 0.2.0 logged them.
inline Bytes plain() {
  return bytes_of(
      "899e353ea34f3ef96c829a0880019f4900fcffacbf53b2edc5859fd0333ff9ead134654455a5248989a6b431b9b7b937"
      "333a41c0ffffffffffffff0ffa4ed4116aced67801484224b21192b4c4965f901215ad8c852d75b63c5b2a1241841378"
      "0402e0f32f5b2088416a43492d1e00c067bfe7207e6622e414d656060203db29feb10cefd5c6a0a048507059b6373900"
      "034020102080f32fe20470f0703b79dd7ec7d3eff99d00e0e77f3fee3322cffce4eb159cc2daca406266203b457bbbf0"
      "5e6d2c1828e81404");
}

/// In sections of coding 1, with every edit absolute.
inline Bytes in_sections() {
  return bytes_of(
      "0001800100e521037b899e353ea34f3ef96c829a0880019f4900fcff2c5ff399fc2dfc849ef9c9578fa62923aa2a2582"
      "80ffffffffffffff1ff49da823d49cadf10290844864232469892dbf20252a5a190b5bea3aa1570880cf3fb6208c72d2"
      "ea8fb3debcd1a730c6187742af10c0f997bf80c3e3f239bdeefff8bc7ecf6ff4a918638c00c11d053f899e353ea34f3e"
      "f96c829a10d8472f704b40fc0934c598f1ad01f88596e66855f3b5fbe700c0449ef1275f022c80a6b431b9b7b937333a"
      "a7b0b63210989819");
}

}  // namespace kestrel::report_codec::stored
