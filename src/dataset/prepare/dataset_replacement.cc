#include "dataset/prepare/dataset_replacement.h"

#include "common/files.h"
#include "dataset/format.h"

namespace halograph {
namespace {

// The checksum does not cover the names, which a resumed job compares too.
bool has_equal_contents(const DatasetInfo& earlier, const DatasetInfo& info) {
  return earlier.checksum == info.checksum &&
         !earlier.feature_name_hashes.differs_from(info.feature_name_hashes) &&
         !earlier.edge_feature_name_hashes.differs_from(info.edge_feature_name_hashes);
}

}  // namespace

void check_dataset_may_be_replaced(const PrepareOptions& options, const DatasetInfo& info) {
  const std::filesystem::path path = options.output_directory / kManifestFileName;
  if (options.overwrites || !std::filesystem::exists(path)) {
    return;
  }
  try {
    if (has_equal_contents(parse_dataset_manifest(read_file(path), options.output_directory).info, info)) {
      return;
    }
  } catch (const Error& error) {
    // No job can read a damaged manifest, whereas a later release may read another format version.
    if (error.get_code() == ErrorCode::kCorruption) {
      return;
    }
  }
  throw_error(
      ErrorCode::kConflict,
      "{} holds another dataset, which its jobs need to resume and to export; choose another --output, "
      "or pass --overwrite to replace it",
      options.output_directory.native());
}

}  // namespace halograph
