// Codes pages and rows as frames, from snapshots, so that it can be done off the sending thread.
#pragma once

#include <map>

#include "server/broadcast/models.h"

namespace kestrel::broadcast {

/// One group's model and fields, as they were when the work was given out.
struct GroupCoder {
  GroupCoder(const store::Store& store, const Models& models, GroupIndex index)
      : group(index),
        fields(store.schema().groups[index]),
        codec(models.of(index).codec),
        model(models.of(index).id) {}

  GroupIndex group;
  std::vector<FieldIndex> fields;
  page_codec::PageCodec codec;
  wire::ModelId model;
};

/// Some slots of a page, or all.
struct Slice {
  PageNumber page = 0;
  std::uint16_t first_slot = 0;
  std::uint16_t end_slot = kSlotsPerPage;
};

struct CodedSlice {
  Slice slice;
  Bytes bytes;
};

/// A slice as its page stood when the work was given out.
struct SliceToWrite {
  GroupIndex group = 0;
  store::PagePointer page;
  Slice slice;
  std::vector<CodedSlice> known;  ///< Its coding, in one part or several, if that is at hand.
};

/// A frame for each in turn, or several for one that turns out to be too large. The slices of a group are
/// coded side by side, so the more there are, the less each costs.
std::vector<Bytes> write_slices(const std::map<GroupIndex, GroupCoder>& coders, Version version,
                                std::vector<SliceToWrite> slices);

/// Records of live pages, by ascending id, with those pages.
struct RowChoice {
  RowChoice(const store::Store& store, std::vector<RecordId> chosen);
  /// None yet.
  explicit RowChoice(Version at) : version(at) {}

  Version version;
  std::vector<RecordId> ids;
  std::vector<store::PagePointer> pages;  ///< One for each id.
};

std::vector<Bytes> write_rows(const RowChoice& rows, std::span<const GroupCoder> coders);

Bytes write_window(const store::Store& store, GroupIndex group, PageNumber first, PageNumber end);

}  // namespace kestrel::broadcast
