// Writes an auxiliary file of a dataset in blocks, and enters it in the manifest.
#pragma once

#include <fcntl.h>

#include <filesystem>
#include <string>
#include <vector>

#include "common/checksum.h"
#include "common/files.h"
#include "dataset/format.h"

namespace halograph {

class AuxiliaryFileWriter {
 public:
  AuxiliaryFileWriter(const std::filesystem::path& directory, const std::string& name,
                      DatasetManifest& manifest)
      : file_(directory / name, O_WRONLY | O_CREAT | O_EXCL), entry_(manifest.auxiliary_files[name] = {}) {}

  void append_bytes(ByteView bytes) {
    while (block_.size() + bytes.size() >= kAuxiliaryBlockBytes) {
      const size_t byte_count = kAuxiliaryBlockBytes - block_.size();
      block_ += bytes.substr(0, byte_count);
      bytes.remove_prefix(byte_count);
      write_block();
    }
    block_ += bytes;
  }

  void finish_file(ByteView last_bytes = {}) {
    append_bytes(last_bytes);
    if (!block_.empty()) {
      write_block();
    }
  }

 private:
  void write_block() {
    file_.write_at(entry_.byte_count, block_);
    entry_.byte_count += block_.size();
    entry_.block_hashes.push_back(compute_hash(block_));
    block_.clear();
  }

  File file_;
  AuxiliaryFile& entry_;
  Bytes block_;
};

inline void write_shard_table(const std::vector<ShardEntry>& shard_table,
                              const std::filesystem::path& directory, DatasetManifest& manifest) {
  Bytes bytes;
  ByteWriter(bytes).write_sized(shard_table);
  AuxiliaryFileWriter(directory, kShardTableFileName, manifest).finish_file(bytes);
}

}  // namespace halograph
