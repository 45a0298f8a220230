// The arrays in a .npz file, which is a ZIP or ZIP64 archive.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "dataset/import/import.h"

struct zip;

namespace halograph {

class NpzFile {
 public:
  // Throws kInvalidArgument if the file is not a complete archive.
  explicit NpzFile(std::filesystem::path path);

  const std::filesystem::path& get_path() const { return path_; }
  bool has_member(const std::string& name) const;

  // The names of the members, such as "edge_index.npy".
  std::vector<std::string> list_members() const;

  // Streams a member to `output_name` in context.output_directory, verifying its CRC. Returns the new file's
  // path.
  std::filesystem::path extract_member(const std::string& name, const std::string& output_name,
                                       const ImportContext& context) const;

 private:
  std::filesystem::path path_;
  std::unique_ptr<zip, void (*)(zip*)> archive_;
};

}  // namespace halograph
