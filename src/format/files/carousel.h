// Gives the bodies of the packets that air some files, without end.
#pragma once

#include "format/files/pieces.h"

namespace kestrel::files {

/// All that it takes to air one file.
struct SignedFile {
  Bytes signed_manifest;
  wire::KeySeed piece_seed{};
  Bytes content;
};

/// `draft` gives the name, the time, the size of a piece and any release. The same arguments give the same
/// result. Throws InputError.
SignedFile sign_file(Manifest draft, Bytes content, FeedId feed, const wire::KeySeed& root);

/// Throws InputError if that is not the root's, or not of this content.
Manifest checked_manifest(const SignedFile& file, const Trust& trust);

/// Each round has one more piece of every block of every file, so that no loss falls on one block alone.
class Carousel {
 public:
  /// A sender that starts again should not begin with the same round.
  explicit Carousel(std::uint8_t first_round) : round_(first_round) {}

  /// It takes the place of any file of its name. Throws as checked_manifest does.
  void add(SignedFile file, const Trust& trust);
  void remove(const std::string& name);
  /// It must have a file.
  Bytes next();
  /// The air in which a terminal that loses nothing gets every file.
  [[nodiscard]] std::uint64_t turn_bytes() const;

 private:
  struct Aired {
    std::string name;
    Bytes manifest_body;
    FileId id;
    Cut cut;
    wire::Signer piece_key;
    Bytes blocks;
  };

  std::vector<Aired> files_;
  std::uint8_t round_;
  std::size_t file_ = 0;
  std::uint32_t block_ = 0;
  bool has_given_manifest_ = false;  ///< Just before this block.
};

}  // namespace kestrel::files
