#include "server/failover/survey.h"

#include <algorithm>

namespace kestrel::failover {
namespace {

using Milliseconds = std::chrono::duration<std::uint32_t, std::milli>;

void write_milliseconds(Writer& out, Duration span) {
  out.varint(duration_cast<Milliseconds>(std::clamp<Duration>(span, {}, Milliseconds::max())).count());
}
Duration read_milliseconds(Reader& in) { return Milliseconds(in.bounded<std::uint32_t>()); }

}  // namespace

const HeardUplink* Survey::find(std::uint32_t uplink) const {
  const auto found = std::ranges::find(uplinks, uplink, &HeardUplink::id);
  return found == uplinks.end() ? nullptr : &*found;
}

void write_survey(Writer& out, const Survey& survey) {
  out.fixed(survey.id);
  for (const bool flag : {survey.has_uplink, survey.may_probe, survey.asks, survey.asked, survey.complete})
    out.varint(flag ? 1 : 0);
  out.varint(survey.air_loss ? *survey.air_loss + 1 : 0);
  write_milliseconds(out, survey.silence);
  out.varint(survey.uplinks.size());
  for (const HeardUplink& uplink : survey.uplinks) {
    out.fixed(uplink.id);
    out.varint(uplink.loss);
    write_milliseconds(out, uplink.run);
    write_milliseconds(out, uplink.alone);
    out.varint(uplink.better ? 1 : 0);
    write_milliseconds(out, uplink.silence);
  }
}

Survey read_survey(Reader& in) {
  Survey survey{.id = in.fixed<std::uint32_t>()};
  for (bool* flag : {&survey.has_uplink, &survey.may_probe, &survey.asks, &survey.asked, &survey.complete})
    *flag = in.bounded(1) == 1;
  if (const auto above = in.bounded<Permille>(kAllLost + 1); above > 0) survey.air_loss = above - 1;
  survey.silence = read_milliseconds(in);
  for (auto left = in.bounded(kMostSurveyedUplinks); left > 0; --left) {
    survey.uplinks.push_back({in.fixed<std::uint32_t>(), in.bounded<Permille>(kAllLost),
                              read_milliseconds(in), read_milliseconds(in), in.bounded(1) == 1,
                              read_milliseconds(in)});
  }
  return survey;
}

}  // namespace kestrel::failover
