#include "server/sequencer/batch_gate.h"

#include <algorithm>

#include "base/record/time_spelling.h"
#include "server/publishers/access.h"
#include "server/sequencer/repeats.h"

namespace kestrel::sequencer {
namespace {

using Status = publishers::Receipt::Status;

constexpr std::string_view kPublisherChanged =
    "the publisher's rights or name changed while the write waited";

publishers::Receipt denial(std::string reason) {
  return refusal(Status::kRejected, std::move(reason), "NOPERM");
}
publishers::Receipt postponement(std::string_view reason) {
  return refusal(Status::kTryAgain, std::string(reason));
}

}  // namespace

std::optional<publishers::Receipt> BatchGate::check(Submission& submission) {
  std::optional<publishers::Receipt> refused = check_this_try(submission);
  if (!refused || (refused->status != Status::kRejected && !submission.batch->spoilt)) return refused;
  std::optional<publishers::Receipt> first = answer_to_refused_repeat(retries_, *submission.batch);
  return first ? first : refused;
}

std::optional<publishers::Receipt> BatchGate::check_this_try(Submission& submission) {
  if (std::optional<publishers::Receipt> refused = check_publisher(submission)) return refused;
  if (submission.batch->spoilt) return refusal(Status::kRejected, "the batch is spoilt");
  if (submission.late) return postponement(publishers::kOutOfTouch);
  if (time_ != FeedTime() && submission.batch->reopens > time_ + publishers::kLongestClosure)
    return refusal(Status::kRejected, "a session must reopen within 31 days");
  const std::string& relied_on = submission.batch->utc_offset;
  if (relied_on.empty()) return std::nullopt;
  if (utc_offset_.empty()) utc_offset_ = utc_offset_of(schema_);
  if (relied_on != utc_offset_) return postponement(publishers::kOffsetChanged);
  return std::nullopt;
}

bool BatchGate::has_other_rights(const Batch& batch) {
  const publishers::PublisherAccount* account = batch.credential == 0 ? nullptr : account_of(batch);
  return account != nullptr && batch.rights != account->rights_digest;
}

const publishers::PublisherAccount* BatchGate::account_of(const Batch& batch) {
  if (const auto met = accounts_.find(batch.credential); met != accounts_.end()) return &met->second;
  const auto row = table_.rows.find(batch.publisher_id);
  if (row == table_.rows.end()) return nullptr;
  const std::vector<publishers::CredentialHash>& good = row->second.credentials;
  const auto credential = std::ranges::find(good, batch.credential, publishers::fingerprint_of);
  if (credential == good.end()) return nullptr;
  return &(accounts_[batch.credential] = publishers::account_of(row->first, row->second, *credential));
}

std::optional<publishers::Receipt> BatchGate::check_publisher(Submission& submission) {
  const Batch& batch = *submission.batch;
  if (batch.credential == 0)
    return table_.is_open() ? std::nullopt : std::optional(denial("this feed needs a credential"));
  const publishers::PublisherAccount* account = account_of(batch);
  if (account == nullptr) return denial("this credential has been revoked");
  if (batch.publisher != account->name) return postponement(kPublisherChanged);
  if (batch.rights == account->rights_digest) return std::nullopt;
  // Another try may be on its way through a server that admits it.
  return batch.spoilt ? postponement(kPublisherChanged) : check_rights(submission, *account);
}

std::optional<publishers::Receipt> BatchGate::check_rights(Submission& submission,
                                                           const publishers::PublisherAccount& account) {
  Batch batch = *submission.batch;
  try {
    batch.commands.rewrite([&](Command& command) { apply_rights(account, schema_, command); });
  } catch (const publishers::CodedError& error) {
    const std::string_view text = error.what();
    return denial(std::string(text.substr(text.find(' ') + 1)));
  }
  // A load's first and last keys come here cut short, so they cannot be checked again.
  if (!batch.load_steps.empty() || !batch.claims.empty()) return postponement(kPublisherChanged);
  submission.batch = std::make_shared<const Batch>(std::move(batch));
  return std::nullopt;
}

}  // namespace kestrel::sequencer
