// A section of a report, a part of one group's old values or a report from an earlier release's log, as the
// first byte chooses.
#include "format/report_codec/section_codec.h"
#include "format/report_codec/stored_samples.h"
#include "format/report_codec/undo_codec.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/fuzz/sample_feed.h"

namespace kestrel::fuzz {
namespace {

constexpr std::uint8_t kStored = UINT8_MAX;

void try_section(Section section, ByteView body, const report_codec::RecordFilter& filter) {
  report_codec::SectionReader reader(section, body);
  if (section == kFirstSection) static_cast<void>(reader.heading());
  Changes all;
  for (report_codec::Piece piece; reader.next(piece);) {
    const report_codec::CodedChanges coded(sample_store().schema(), piece.coded);
    Changes some;
    coded.read_range_changes(some.range_changes);
    coded.read_removals(some.removals, filter);
    coded.read_listings(some.listings, filter);
    coded.read_edits(some.edits, filter);
    report_codec::decode_changes(sample_store().schema(), piece.coded, all);
    std::erase_if(all.removals, std::not_fn(filter.wants));
    std::erase_if(all.listings, [&](const Listing& listing) { return !filter.wants(listing.id); });
    std::erase_if(all.edits, [&](const Edit& edit) { return !filter.wants(edit.id); });
    insist(some == all, "a filter changes what it lets through");
    report_codec::decode_changes(sample_store().schema(), piece.coded, all);
    report_codec::decode_changes(sample_store().schema(),
                                 report_codec::encode_changes(sample_store().schema(), all), some);
    insist(some == all, "changes differ when coded and decoded");
  }
}

void try_undo(GroupIndex group, ByteView part, const report_codec::RecordFilter& filter) {
  const Schema& schema = sample_store().schema();
  const report_codec::Undo undo = report_codec::decode_undo(schema, group, part, filter);
  report_codec::Undo again;
  for (const Bytes& coded : report_codec::encode_undo(schema, group, undo)) {
    const report_codec::Undo some = report_codec::decode_undo(schema, group, coded);
    std::ranges::copy(some.keys, std::back_inserter(again.keys));
    std::ranges::copy(some.edits, std::back_inserter(again.edits));
  }
  insist(again.keys == undo.keys && again.edits == undo.edits, "old values change when coded and decoded");
}

}  // namespace

std::vector<Bytes> seeds() {
  store::Store store = sample_store();
  const Layout layout(store.schema());
  std::vector<Bytes> inputs;
  const auto add = [&](std::size_t kind, ByteView bytes) {
    Writer(inputs.emplace_back(Bytes{static_cast<std::uint8_t>(kind), 0xB5})).raw(bytes);
  };
  add(kStored, report_codec::stored::plain());
  add(kStored, report_codec::stored::in_sections());
  for (std::size_t step = 0; step < 8; ++step) {
    store::Planner planner(store);
    planner.add({.commands = sample_commands(step)});
    const Changes changes = planner.plan().changes;
    const Replaced replaced = store.apply(changes);
    const BySection<Bytes> bodies = report_codec::encode_sections(
        store.schema(), layout, {.version = store.version(), .silent_publishers = {"desk"}}, changes,
        replaced);
    for (const Section section : kSections) add(section, bodies[section]);
    for (GroupIndex group = 0;
         const auto& undo : report_codec::undo_of(layout, {changes, replaced}, layout.all_groups())) {
      for (const Bytes& part : report_codec::encode_undo(store.schema(), group, undo))
        add(kSections.size() + group, part);
      ++group;
    }
  }
  return inputs;
}

void try_input(ByteView input) {
  Reader in(input);
  const std::size_t kind =
      in.fixed<std::uint8_t>() % (kSections.size() + sample_store().schema().groups.size());
  // The second byte picks some ids of the first few pages, from all of them to one in 64.
  const unsigned picks = in.fixed<std::uint8_t>();
  const auto wants = [picks](RecordId id) { return id < picks * 8 && id % (1 + picks % 8 * 9) == 0; };
  report_codec::IdFilter ids;
  for (RecordId id = 0; id < picks * 8; ++id) {
    if (wants(id)) ids.add(id);
  }
  const report_codec::RecordFilter filter{&ids, wants};
  if (input.front() == kStored) {
    Changes changes;
    report_codec::decode_report(report_codec::stored::schema(), in.rest(), changes);
  } else if (kind < kSections.size()) {
    try_section(kSections[kind], in.rest(), filter);
  } else {
    try_undo(static_cast<GroupIndex>(kind - kSections.size()), in.rest(), filter);
  }
}

}  // namespace kestrel::fuzz
