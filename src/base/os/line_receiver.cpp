#include "base/os/line_receiver.h"

#include <fmt/format.h>

#include <utility>

#include "base/os/clock.h"

namespace kestrel::os {
namespace {

/// Longer than the slowest link leaves between two reports.
constexpr Duration kSharedFor = std::chrono::seconds(30);
/// A switch may stop the group for a moment when a port leaves it, so that is done only in a long silence.
constexpr Duration kBetweenReminders = std::chrono::seconds(3);
/// No feed sends this many datagrams to one port and none to the other.
constexpr std::uint64_t kOneSidedDatagrams = 1000;

}  // namespace

LineReceiver::LineReceiver(const ListenSettings& settings, IsReport is_report)
    : is_report_(is_report), main_(settings), reminder_due_(local_now() + kBetweenReminders) {
  if (!settings.address.is_multicast()) return;
  ListenSettings second = settings;
  second.address = main_.address().for_reports();
  second.buffer_bytes *= 2;  // The system may allow it, and then a longer pause loses no report.
  reports_.emplace(second);
}

bool LineReceiver::reports_are_apart() const {
  return reports_ && (!shared_at_ || local_now() - *shared_at_ >= kSharedFor);
}

void LineReceiver::drain_until(const UdpReceiver::Handler& handler, const std::function<bool()>& stop) {
  if (reports_) on_report_port_ += reports_->drain(handler);
  const auto take = [&](ByteView datagram, Instant arrival) {
    if (is_report_(datagram)) shared_at_ = arrival;
    handler(datagram, arrival);
  };
  on_main_port_ += main_.drain(take, [&] { return stop && reports_are_apart() && stop(); });
  remind_switch_in_silence();
}

// A switch that has lost its table would otherwise learn of this listener only at its next query.
void LineReceiver::remind_switch_in_silence() {
  const Instant now = local_now();
  if (!reports_ || now < reminder_due_) return;
  reminder_due_ = now + kBetweenReminders;
  const std::uint64_t heard = on_main_port_ + on_report_port_;
  if (std::exchange(heard_before_, heard) == heard) main_.rejoin_with(*reports_);
}

void LineReceiver::drain_reports(const UdpReceiver::Handler& handler) {
  if (!reports_are_apart()) return drain(handler);
  on_report_port_ += reports_->drain(handler);
}

std::vector<int> LineReceiver::descriptors() const {
  if (!reports_) return {main_.descriptor()};
  return {main_.descriptor(), reports_->descriptor()};
}

std::optional<std::string> LineReceiver::silence_warning() const {
  const bool lacks_main = on_main_port_ == 0 && on_report_port_ >= kOneSidedDatagrams;
  const bool lacks_reports = on_report_port_ == 0 && on_main_port_ >= kOneSidedDatagrams && !shared_at_;
  if (!reports_ || (!lacks_main && !lacks_reports)) return main_.silence_warning();
  return fmt::format(
      "the air needs both {} and {}, and nothing has arrived on the {}: let both ports through",
      address().text(), reports_->address().text(), lacks_main ? "first" : "second");
}

SocketCounters LineReceiver::counters() const {
  const SocketCounters main = main_.counters();
  const SocketCounters reports = reports_ ? reports_->counters() : SocketCounters{};
  return {main.datagrams + reports.datagrams, main.kernel_drops + reports.kernel_drops,
          main.untimed + reports.untimed};
}

}  // namespace kestrel::os
