// The checkpoint that --resume-from names.
#pragma once

#include <filesystem>
#include <string>

#include "checkpoint/checkpoint_directory.h"

namespace halograph {

// Like locate_stored_checkpoint, with only the pieces that a job can restore. Throws kCorruption without the
// model's file, and kConflict for a RUN_DIR whose checkpoint is not that of its results. In an archive of
// several jobs, `model_checksum` selects the one whose latest checkpoint has it.
StoredCheckpoint find_checkpoint_to_resume(const std::filesystem::path& directory,
                                           const std::string& model_checksum);

std::string get_model_checksum(const StoredCheckpoint& checkpoint);

}  // namespace halograph
