#include "server/sequencer/batch_gate.h"

#include "base/record/time_spelling.h"
#include "server/resp/access.h"
#include "server/resp/resp_writer.h"
#include "server/sequencer/repeats.h"

namespace kestrel::sequencer {
namespace {

using Status = resp::Receipt::Status;

constexpr std::string_view kNotListed = "a majority of the servers do not list this credential";
constexpr std::string_view kRightsDiffer =
    "the publisher's rights have changed, or differ between the servers' settings";

resp::Receipt denial(std::string reason) { return refusal(Status::kRejected, std::move(reason), "NOPERM"); }
resp::Receipt postponement(std::string_view reason) {
  return refusal(Status::kTryAgain, std::string(reason));
}

}  // namespace

std::optional<resp::Receipt> BatchGate::check(Submission& submission) {
  std::optional<resp::Receipt> refused = check_this_try(submission);
  if (!refused || (refused->status != Status::kRejected && !submission.batch->spoilt)) return refused;
  std::optional<resp::Receipt> first = answer_to_refused_repeat(retries_, *submission.batch);
  return first ? first : refused;
}

std::optional<resp::Receipt> BatchGate::check_this_try(Submission& submission) {
  if (submission.batch->spoilt) return judge_spoilt(*submission.batch);
  if (std::optional<resp::Receipt> refused = check_publisher(submission)) return refused;
  if (submission.late) return postponement(resp::kOutOfTouch);
  const std::string& relied_on = submission.batch->utc_offset;
  if (relied_on.empty()) return std::nullopt;
  if (utc_offset_.empty()) utc_offset_ = utc_offset_of(schema_);
  if (relied_on != utc_offset_) return postponement(resp::kOffsetChanged);
  return std::nullopt;
}

resp::Receipt BatchGate::judge_spoilt(const Batch& batch) const {
  const auto known = roster_.find(batch.credential);
  // An earlier try may be on its way through a server that admits it.
  if (known == roster_.end() && batch.credential != 0) return postponement(kNotListed);
  if (known != roster_.end() && known->second.rights && digest_of(*known->second.rights) != batch.rights)
    return postponement(kRightsDiffer);
  return refusal(Status::kRejected, "the batch is spoilt");
}

std::optional<resp::Receipt> BatchGate::check_publisher(Submission& submission) {
  const Fingerprint credential = submission.batch->credential;
  if (credential == 0)
    return roster_.empty() ? std::nullopt : std::optional(denial("this feed needs a credential"));
  const auto known = roster_.find(credential);
  // A credential that the roster lacks could never be revoked.
  if (known == roster_.end()) return postponement(kNotListed);
  if (known->second.revoked) return denial("this credential has been revoked");
  const std::optional<Rights>& rights = known->second.rights;
  return rights ? check_rights(submission, *rights) : std::nullopt;
}

std::optional<resp::Receipt> BatchGate::check_rights(Submission& submission, const Rights& rights) {
  const auto [digest, added] = digests_.try_emplace(submission.batch->credential);
  if (added) digest->second = digest_of(rights);
  if (submission.batch->rights == digest->second || rights == Rights()) return std::nullopt;

  Batch batch = *submission.batch;
  const resp::PublisherAccount account{
      .name = batch.publisher, .key_prefixes = rights.key_prefixes, .fields = rights.fields};
  try {
    for (Command& command : batch.commands) resp::apply_rights(account, schema_, command);
  } catch (const resp::CodedError& error) {
    const std::string_view text = error.what();
    return denial(std::string(text.substr(text.find(' ') + 1)));
  }
  // A load's first and last keys come here cut short, so they cannot be checked again.
  if (!batch.load_steps.empty() || !batch.claims.empty()) return postponement(kRightsDiffer);
  submission.batch = std::make_shared<const Batch>(std::move(batch));
  return std::nullopt;
}

}  // namespace kestrel::sequencer
