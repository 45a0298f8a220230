// Makes a dataset with other labels, splits or features that shares the rest with an existing one.
#pragma once

#include <filesystem>

#include "dataset/prepare/prepare.h"
#include "dataset/staging_directory.h"

namespace halograph {

// prepare_dataset for an options.input_path that is a dataset. Tables are converted into `import_directory`,
// which is empty.
PrepareResult derive_dataset(const PrepareOptions& options, const std::filesystem::path& import_directory,
                             StagingDirectory& staging);

}  // namespace halograph
